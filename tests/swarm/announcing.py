"""Plays any trial while outages are announced for nodes that plans need. Nothing is taken down for them.

So in a seed without faults, jobs may get new plans, but none may be set back or be late.
"""

from functools import partial
from random import Random
from typing import Any

from overfly.ground.records.schema import LIVE, decode_live
from overfly.model.operations.outage import PlannedOutage
from tests.swarm.trial import Event, Outcome, Trial


def announcing(seed: int, base: type[Trial]) -> type[Trial]:
    rng = Random(f"{seed} announcements")

    class AnnouncingTrial(base):
        def __init__(self, *given: Any, **more: Any) -> None:
            super().__init__(*given, **more)
            self._announcements = rng.choice((2, 4, 10))
            self.listeners.append(self._aim_announcement)

        def _aim_announcement(self, event: Event) -> None:
            """Most are aimed at a job whose product another has just come to need."""
            entry = event["event"] == "booked" and self.world.cluster.get(LIVE + event["job"])
            if entry and self._announcements:
                sources = decode_live(entry.value).job.source_keys
                if rng.random() < (0.7 if sources else 0.05):
                    self._announcements -= 1
                    announce = partial(self._announce, rng.choice(sources or [event["job"]]))
                    self.world.timeline.after(rng.choice((0, 5, 100)), announce)

        def _announce(self, key: str) -> None:
            tasks = self.plan(key).tasks if self.world.cluster.get(LIVE + key) else ()
            if ahead := [task for task in tasks if task.start_s > self.now_s + 60]:
                task = rng.choice((ahead[0], rng.choice(ahead)))
                outage = PlannedOutage(task.node, task.start_s - 1, rng.choice((300, 1500, 7200)))
                self.announced_s.append(self.now_s)
                site = rng.choice(self.world.fleet.sites)
                self.world._ask(site, lambda core, *_: core.operators.announce(outage))

        def judge(self) -> Outcome:
            outcome = super().judge()
            moves = (it for it in self.events if it["event"] == "replanned" and it["cause"] == "outage")
            return Outcome(outcome.problems, outcome.figures | {"moved_for_outages": len(list(moves))})

    return AnnouncingTrial
