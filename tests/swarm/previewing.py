"""Plays any trial with previews for most jobs, which clients ask for at any site, and strikes the sites that keep them.

It holds that a preview can be fetched once it is logged, that only its owner gets it, that it never comes back once it
is gone, and that in the end no site keeps one that is gone.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

from msgspec.structs import replace

from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.jobs.job import Answer
from overfly.model.messaging.previews import Picture, Previews
from overfly.model.timeouts import FROZEN_WALL_S
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission
from tests.swarm.trial import Event, Outcome, Trial

STRANGERS = Principal("stranger", "analyst"), Principal("watcher", "observer")
ASKED_AFTER_S = (1, 100, 1000, 3000)


def previewing(seed: int, base: type[Trial]) -> type[Trial]:
    rng = Random(f"{seed} previews")

    def asking(line: Submission) -> Submission:
        asks = isinstance(line.job, dict) and Random(f"{seed} {line.job.get('key')}").random() < 0.8
        return replace(line, job=line.job | {"preview": True}) if asks else line

    class PreviewingTrial(base):
        def __init__(
            self, folder: Path, shape: str, workload: Sequence[Submission], *given: Any, **more: Any
        ) -> None:
            super().__init__(folder, shape, [asking(line) for line in workload], *given, **more)
            self._previews = PreviewWatch(self)
            self._keepers_to_strike = rng.choice((0, 1, 3))
            self.listeners.append(self._hear_of_preview)

        def _hear_of_preview(self, event: Event) -> None:
            if event["event"] != "previewed":
                return
            later = partial(self._previews.fetch, rng.choice(self.world.fleet.sites), event)
            self.world.timeline.after(rng.choice(ASKED_AFTER_S), later)
            if self.offer and self._keepers_to_strike and rng.random() < 0.2 and self.is_free(event["node"]):
                self._keepers_to_strike -= 1
                kind, for_s = rng.choice(("reboot", "pause")), rng.choice((20, 600))
                self.offer(Fault(self.now_s + rng.choice((0, 2)), kind, event["node"], for_s=for_s))

        def judge(self) -> Outcome:
            outcome = super().judge()
            problems = [*outcome.problems, *self._previews.problems, *self._previews.leftovers()]
            return Outcome(problems, outcome.figures | {"previews_fetched": self._previews.fetched})

    return PreviewingTrial


class PreviewWatch:
    def __init__(self, trial: Trial) -> None:
        self._trial, self._world = trial, trial.world
        self.problems: list[str] = []
        self.fetched = 0
        self._gone_s: dict[str, float] = {}
        """By when each job's previews were surely gone."""
        self._is_removing = False
        trial.listeners.append(self._hear)

    def _hear(self, event: Event) -> None:
        if event["event"] == "previewed":
            self._world.timeline.after(0, partial(self.fetch, event["node"], event, is_kept_there=True))
        elif event["event"] == "removal_asked":
            self._is_removing = True
        elif event["event"] == "product_deleted":
            self._gone_s.setdefault(event["job"], event["t"])
        elif event["event"] == "expired":
            for record in self._trial.records():
                if record.ended and record.ended_s < event["products_s"]:
                    self._gone_s.setdefault(record.key, event["t"])

    def fetch(self, site: str, event: Event, *, is_kept_there: bool = False) -> None:
        key, step, core = event["job"], event["step"], self._world.machines[site].core
        was_gone = key in self._gone_s or self._trial.record(key).status == "cancelled"

        def is_right(answer: Previews | Picture | Answer) -> bool:
            may_be_lost = not is_kept_there or self._world.machines[site].core is not core
            if isinstance(answer, Answer) and answer.code == 410:
                return self._is_removing or self._trial.record(key).status == "cancelled"
            if was_gone:
                return False
            if isinstance(answer, Previews):
                return may_be_lost or any(
                    it.step == step and it.attempt >= event["attempt"] for it in answer.previews
                )
            self.fetched += isinstance(answer, Picture)
            return isinstance(answer, Picture) or (answer.code == 404 and may_be_lost)

        def is_refusal(answer: object) -> bool:
            return isinstance(answer, Answer) and (answer.code, answer.record) == (403, None)

        self._ask(site, key, is_right, lambda it: it.listed(key, FIRST_OPERATOR))
        self._ask(site, key, is_right, lambda it: it.picture(key, step, FIRST_OPERATOR))
        for who in () if is_kept_there else STRANGERS:
            self._ask(site, key, is_refusal, lambda it, who=who: it.picture(key, step, who))

    def _ask(self, site: str, key: str, is_right: Callable[[Any], bool], call: Callable[[Any], Any]) -> None:
        answer = self._world._ask(site, lambda core, *_: call(core.previews))

        def judge() -> None:
            is_unsure = (found := answer.result()) is None or (
                isinstance(found, Answer) and found.code == 503
            )
            if not (is_unsure or is_right(found)):
                self.problems.append(
                    f"preview: at {self._trial.now_s:.1f} s, {site} says of {key}: {found!r:.200}"
                )

        answer.when_done(judge)

    def leftovers(self) -> Iterator[str]:
        long_ago_s = self._trial.now_s - 2 * FROZEN_WALL_S * self._world.timeline.speed
        if any(fault.at + (fault.for_s or 0) >= long_ago_s for fault in self._trial.faults):
            return
        gone_s = {
            it.key: it.ended_s for it in self._trial.records() if it.status == "cancelled"
        } | self._gone_s
        for site in self._world.fleet.sites:
            machine = self._world.machines[site]
            for job in machine.core.preview_keeper.shelf.jobs if machine.running else ():
                if gone_s.get(job.key, long_ago_s) < long_ago_s:
                    yield f"preview: {site} still keeps those of {job.key}"
