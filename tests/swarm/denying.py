"""Plays any trial while passes that jobs have booked are denied, and another system follows the schedules.

Besides every promise, it holds that the feed of changes misses nothing.
"""

from functools import partial
from random import Random
from typing import Any

import msgspec

from overfly.model.future import spawn
from overfly.model.operations.schedule import Activity, DeniedPass, Schedules, date_at
from overfly.workloads.faults import Fault
from tests.swarm.trial import Event, Outcome, Trial

SPAN_S = 3 * 3600


def denying(seed: int, base: type[Trial]) -> type[Trial]:
    rng = Random(f"{seed} denials")

    class DenyingTrial(base):
        def __init__(self, *given: Any, **more: Any) -> None:
            super().__init__(*given, **more)
            self._denials, self._denial_strikes = rng.choice((1, 3, 8)), rng.choice((0, 0, 2))
            self._followed: dict[str, list[Activity]] = {}
            self._cursor: str | None = None
            self._missed: list[str] = []
            self.listeners.append(self._hear_of_plans)
            self._follow_later()

        def _hear_of_plans(self, event: Event) -> None:
            if event["event"] == "booked" and self._denials and rng.random() < 0.5:
                self._denials -= 1
                self.world.timeline.after(rng.choice((0, 5, 100, 900)), partial(self._deny, event["job"]))
            elif event["event"] == "passes_denied" and self._denial_strikes and self.is_free(event["node"]):
                self._denial_strikes -= 1
                kind, for_s = rng.choice(("reboot", "pause")), rng.choice((20, 600))
                (self.offer or self.inject)(
                    Fault(self.now_s + rng.choice((0, 0.05, 2)), kind, event["node"], for_s=for_s)
                )

        def _deny(self, key: str) -> None:
            fleet = self.world.fleet
            hops = self.plan(key).hops() if self.world.cluster.get(f"live/{key}") else ()
            if passes := [(a, hop) for a, hop in hops if fleet.is_station(a) != fleet.is_station(hop.to)]:
                sender, hop = rng.choice(passes)
                satellite, station = sorted((sender, hop.to), key=fleet.is_station)
                times = (date_at(fleet.epoch, hop.start_s + for_s) for for_s in (0, rng.choice((1, 1, 1800))))
                denied = DeniedPass(station, *times, rng.choice((satellite, None)))
                self.world._ask(rng.choice(fleet.sites), lambda core, *_: core.operators.deny(denied))

        def _follow_later(self) -> None:
            if self.now_s < SPAN_S:
                self.world.timeline.after(rng.uniform(0, 900), lambda: spawn(self._follow()))

        async def _follow(self) -> None:
            """Between two reads of the feed, a full read may differ only for nodes that the second has."""
            whole, before = await self._read(None), self._followed
            if whole and (changed := await self._read(self._cursor)):
                self._followed, self._cursor = before | changed.nodes, changed.cursor
                for node in whole.nodes.keys() - changed.nodes.keys():
                    known, true = (
                        {one for one in some[node] if one.end > changed.now} for some in (before, whole.nodes)
                    )
                    self._missed += [f"schedules: the feed has missed {one}" for one in known ^ true]
            self._follow_later()

        async def _read(self, since: str | None) -> Schedules | None:
            nodes, after = {}, None
            while True:
                site = rng.choice(self.world.fleet.sites)
                said = await self.world._ask(
                    site, lambda core, *_, at=after: core.operators.schedules((), 2, since, at)
                )
                if not (said and said.body):
                    return None
                nodes |= (page := msgspec.json.decode(said.body, type=Schedules)).nodes
                if (after := page.next) is None:
                    return msgspec.structs.replace(page, nodes=nodes)

        def judge(self) -> Outcome:
            outcome = super().judge()
            lost = sum(
                event.get("kind") == "pass_denied" and event["event"] == "failure" for event in self.events
            )
            return Outcome(outcome.problems + self._missed, outcome.figures | {"denied": lost})

    return DenyingTrial
