"""A test bench for one satellite core: a fake host, fixed contacts, and a transcript of what the core does.

The satellite, B, is in permanent contact with its neighbours A and C and with one station.
"""

import heapq
import math
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from itertools import count
from types import SimpleNamespace
from typing import Any

import numpy as np
from msgspec.structs import replace

from overfly.contacts.plan import SearchTable
from overfly.contacts.table import ContactTable, tabulate
from overfly.imaging.computer import OnBoardComputer
from overfly.model.events.event import Event
from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import GROUND, Fleet, OpCost
from overfly.model.fleets.variation import EXACT, Variation
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Bundle, ControlBundle, CustodySignal, DataBundle
from overfly.model.messaging.messages import (
    Command,
    Execute,
    Poll,
    Report,
    Telecommand,
    decode_telemetry,
    encode,
)
from overfly.satellite.core import SatelliteCore
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.gauge import MemoryGauge
from tests.dtn import samples
from tests.dtn.samples import STATION, A, B, C
from tests.pieces import WARRANTOR

STORE_MB = 1000
FLEET = replace(
    samples.FLEET,
    satellite=replace(samples.FLEET.satellite, storage_mb=STORE_MB),
    ops={"cloud_mask": OpCost(mb_per_s=10, output_ratio=0.5)},
)
CONTACTS = [Contact(peer, 0, 86_400, 100) for peer in (A, C, STATION)]


class FixedContacts:
    """Stands in for the contact plan."""

    def __init__(self) -> None:
        self.bookable_antennas: dict[str, int] = {}
        self.longest_s = 600
        self.almanac = Almanac()

    def blocks(self, *_: object) -> list[ContactTable]:
        return [self.near(0).contacts]

    def of(self, *_: object) -> list[Contact]:
        return CONTACTS

    def near(self, at_s: float) -> SearchTable:
        rows = np.array([(FLEET.index[c.peer], c.start_s, c.end_s, c.out_mbps, 0) for c in CONTACTS])
        table = tabulate(len(FLEET.names), np.full(len(rows), FLEET.index[B]), list(rows.T), 86_400)
        return SearchTable(table, 0, math.inf, math.inf)


class Bench:
    name, speed, signing_key, frozen_s = B, 1.0, None, 0.0
    maker_keys = WARRANTOR.keys_for(B)
    true_orbits = Almanac()
    witness = SimpleNamespace(sealed=b"")
    seals = SimpleNamespace(seal=lambda body: body, open=lambda _, sealed: sealed)

    def __init__(
        self,
        disk: MemoryDisk | None = None,
        boot_s: float = 0,
        fleet: Fleet = FLEET,
        variation: Variation = EXACT,
        gauge: MemoryGauge | None = None,
    ) -> None:
        self._fleet, self.gauge = fleet, gauge or MemoryGauge()
        self.disk, self._now_s = disk or MemoryDisk(), boot_s
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._serial = count()
        self._transcript: list[str] = []
        self.events: list[tuple[float, str, dict[str, Any]]] = []
        self.reports: list[Report] = []
        self._unanswered: list[tuple[str, int]] = []
        self.is_in_cluster = False
        self.computer = OnBoardComputer(self, fleet, variation, self.true_orbits)
        self.core = SatelliteCore(self, fleet, FixedContacts())
        self.core.start()
        for contact in CONTACTS:
            self.core.link_up(contact)
        self.on_starting = self.until(boot_s + 5)

    # What happens to the satellite. Each call returns what it did in answer.

    def until(self, time_s: float) -> list[str]:
        while self._timers and self._timers[0][0] <= time_s:
            due_s, _, callback = heapq.heappop(self._timers)
            self._now_s = max(self._now_s, due_s)
            callback()
        self._now_s = time_s
        transcript, self._transcript = self._transcript, []
        return transcript

    def receives(self, peer: str, bundle: Bundle) -> list[str]:
        """Deliver a bundle, and wait long enough for any telemetry that it causes."""
        self.core.receive(peer, bundle)
        return self.until(self._now_s + 3)

    def is_told(self, order: Telecommand | Command | None = None) -> list[str]:
        body = encode(
            Execute(WARRANTOR.warranted(B, order)) if isinstance(order, Command) else order or Poll()
        )
        return self.receives(STATION, ControlBundle(GROUND, B, math.inf, body))

    def is_confirmed_by(self, peer: str) -> list[str]:
        sequences = tuple(sequence for to, sequence in self._unanswered if to == peer)
        return self.receives(peer, CustodySignal(accepted=sequences))

    def is_frozen_for(self, seconds: float) -> list[str]:
        self._now_s += seconds
        self.frozen_s += seconds
        return self.until(self._now_s + 3)

    def restarted(self, disk: MemoryDisk | None = None) -> "Bench":
        """Crash, and start again on the same disk unless another is given."""
        return Bench(disk or self.disk.after_crash(), self._now_s, self._fleet, gauge=self.gauge)

    # What the core asks of its host.

    def now(self) -> float:
        return self._now_s

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        heapq.heappush(self._timers, (time_s, next(self._serial), callback))

    def store_deadline_s(self, closes_s: float) -> float:
        return math.inf

    def log(self, logged: Event) -> None:
        event, fields = logged.line()
        self.events.append((self._now_s, event, fields))
        what = fields.get("kind") or fields.get("step") or fields.get("job")
        self._transcript.append(f"{event} {what}" if what else event)

    def logging_together(self) -> AbstractContextManager[None]:
        return nullcontext()

    def transmit(self, peer: str, bundle: Bundle) -> None:
        if isinstance(bundle, DataBundle):
            self._unanswered.append((peer, bundle.sequence))
            self._transcript.append(f"sent {bundle.piece.output.step} to {peer}")
        elif isinstance(bundle, ControlBundle) and bundle.destination in (A, C):
            self._transcript.append(f"asked {bundle.destination}")
        elif isinstance(bundle, ControlBundle):
            assert (peer, bundle.destination) == (STATION, GROUND)
            telemetry = decode_telemetry(bundle.body)
            self.charge_wh = telemetry.charge_wh
            self._transcript += map(_described, reports := telemetry.reports)
            self.reports += reports
            self._transcript += [] if reports else ["telemetry with no report"]
        elif bundle.accepted:
            assert self.disk.after_crash().holds_pieces(), "confirmed before it was durable"
            self._transcript.append(f"confirmed to {peer}")
        else:
            self._transcript.append(f"refused {peer}")


def _described(report: Report) -> str:
    lists: dict[str, list[Output]] = {
        "ran": [run.output for run in report.runs],
        "holds": [holding.output for holding in report.held],
        "saved": list(report.saved),
        "dropped": list(report.dropped),
    }
    parts = [f"{verb} {' '.join(o.step for o in outputs)}" for verb, outputs in lists.items() if outputs]
    state = "on plan" if report.on_plan else "off plan"
    return ", ".join([f"reported {report.job} at revision {report.revision}: {state}", *parts])
