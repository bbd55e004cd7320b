"""Every radio of a fleet in its own process, on the standing plan: `python -m benchmarks.radio [SPEED]`.

In place of a core, each end sends a control bundle every half minute. A satellite adds a data bundle, which is answered.
"""

import asyncio
import gc
import multiprocessing
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from overfly.model.bundles import Bundle, ControlBundle, CustodySignal, DataBundle, SourceRoute
from overfly.model.contact import Contact
from overfly.model.fleet_file import load_fleet
from overfly.model.plan import Hop
from overfly.orbits.contacts import ContactPlan
from overfly.runtime.clock import MissionClock
from overfly.runtime.layout import LOOPBACK, lay_out_locally
from overfly.runtime.radio.ether import Ether
from overfly.runtime.radio.radio import Radio
from overfly.runtime.security.identity import Identity
from overfly.runtime.security.rejections import Rejections
from overfly.runtime.security.trust import issue_credentials
from tests.dtn.samples import data_bundle

FLEET = load_fleet(Path("examples/kestrel.toml"))
MISSION_S = 3600


class Chatter:
    def __init__(self, name: str, folder: Path, plan: ContactPlan, addresses: dict[str, tuple[str, int]]):
        self.name, self.clock = name, MissionClock.open(folder / "clock")
        ether = Ether(folder / "ether", FLEET)
        identity = Identity(folder / "credentials", name, Rejections(print))
        self.radio = Radio(
            FLEET, name, plan, self.clock, ether, addresses, print, folder / name, identity, b"key"
        )
        self.up: set[Contact] = set()
        self.counts: Counter[str] = Counter()
        self.up_after_s: list[float] = []
        self.control_bundle_s: list[float] = []

    def link_up(self, contact: Contact) -> None:
        self.up.add(contact)
        if contact.start_s > 0:
            self.up_after_s.append(self.clock.now() - contact.start_s)
        self.chat(contact)

    def chat(self, contact: Contact) -> None:
        now_s, peer = self.clock.now(), contact.peer
        if contact in self.up and now_s < contact.end_s - 20:
            self.radio.transmit(peer, ControlBundle(self.name, peer, now_s, bytes(300)))
            if not FLEET.is_station(self.name):
                source_route = SourceRoute(
                    self.name, peer, (Hop(peer, contact.start_s, now_s, now_s + 9),), 0.0, now_s
                )
                self.radio.transmit(
                    peer, replace(data_bundle(int(now_s), size_mb=10.0), source_route=source_route)
                )
            self.clock.at(now_s + 30, lambda: self.chat(contact))

    def link_down(
        self, contact: Contact, unsent: Sequence[ControlBundle | DataBundle], *, broken: bool
    ) -> None:
        self.up.discard(contact)
        self.counts.update({"contact ends": 1, "broken": broken, "unsent": len(unsent)})

    def receive(self, peer: str, bundle: Bundle) -> None:
        self.counts["bundles"] += 1
        if isinstance(bundle, DataBundle):
            self.radio.transmit(peer, CustodySignal((bundle.sequence,)))
        elif isinstance(bundle, ControlBundle):
            self.control_bundle_s.append(self.clock.now() - bundle.expires_s)


def main(speed: float, folder: Path, held: ExitStack) -> None:
    plan, clock = ContactPlan(FLEET), MissionClock.create(folder / "clock", speed, 0)
    plan.prepare(0, 2 * MISSION_S)
    issue_credentials(FLEET, dict.fromkeys(FLEET.names, LOOPBACK), folder / "credentials")
    addresses = {
        name: (LOOPBACK, ports["radio"]) for name, ports in lay_out_locally(FLEET, held).ports.items()
    }
    context = multiprocessing.get_context("fork")
    ready, results = context.Semaphore(0), context.SimpleQueue()

    async def node(name: str) -> None:
        core, over = Chatter(name, folder, plan, addresses), asyncio.Event()
        await core.radio.start(core)
        ready.release()
        cpu_s = time.process_time()
        core.clock.at(MISSION_S, over.set)
        await over.wait()
        results.put((core.counts.copy(), core.up_after_s, core.control_bundle_s, time.process_time() - cpu_s))
        await asyncio.sleep(2)

    gc.freeze()
    for name in FLEET.names:
        context.Process(target=lambda name=name: uvloop.run(node(name))).start()
    for _ in FLEET.names:
        ready.acquire()
    clock.run()
    counts, up_after_s, control_bundle_s, cpu_s = zip(*(results.get() for _ in FLEET.names), strict=True)
    print(dict(sum(counts, Counter())), f"on {sum(cpu_s) * speed / MISSION_S:.1f} cores")
    for label, delays_s in (("up after", up_after_s), ("a control bundle takes", control_bundle_s)):
        print(label, np.percentile(np.concatenate(delays_s), [50, 99, 100]).round(2), "s at p50, p99, most")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        main(float(sys.argv[1]) if sys.argv[1:] else 120, Path(scratch), stack)
