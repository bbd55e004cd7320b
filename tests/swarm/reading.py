"""Adds jobs that read other jobs' products to any seed's workload, if its fleet has `[ground]`."""

import math
from collections.abc import Mapping, Sequence
from pathlib import Path
from random import Random
from typing import Any

from overfly.ground.records.schema import HEAD, LIVE, NEEDED, TOMBSTONE, decode_live, head_of
from overfly.model.timeouts import SILENT_WALL_S
from overfly.workloads.workload import Submission
from tests.swarm.fleets import fleet_of
from tests.swarm.jobs import LONGEST_DEADLINE_S, OPS, Json
from tests.swarm.trial import Event, Outcome, Trial

LATER_S = (0, 20, 20, 300, 1500, 4000, 7000)
"""How long after the last of its sources a reader is submitted."""
_READERS = "reader", "order"
_OPS = tuple("orthorectify" if op == "change" else op for op in OPS)
"""`change` cannot read a product."""


def with_readers(rng: Random, workload: Sequence[Submission]) -> list[Submission]:
    """Return `workload` with readers, of which some read other readers, and some name a job that does not exist."""
    lines = [line for line in workload if isinstance(line.job, dict)]
    readers: list[Submission] = []
    for number in range(rng.choice((3, 8, 20))):
        sources = rng.choices(lines + readers, k=rng.choice((1, 1, 2, 2, 3, 5)))
        keys = [line.job["key"] if rng.random() < 0.98 else "nobody" for line in sources]
        at_s = max(line.at_s for line in sources) + rng.choice(LATER_S)
        captures = [step for step in rng.choice(lines).job["steps"] if step["op"] == "capture"]
        job = _reader(rng, f"reader-{number}", keys, captures[:1] if rng.random() < 0.2 else [])
        readers.append(
            Submission(at_s, job, at_s + rng.choice((0, 60, 1500)) if rng.random() < 0.12 else None)
        )
    return sorted([*workload, *readers], key=lambda line: line.at_s)


def _reader(rng: Random, key: str, sources: list[str], captures: list[Json]) -> Json:
    steps = [{"id": f"in{i}", "op": "product", "job": source} for i, source in enumerate(sources)]
    plain = ("lat", "lon", "size_mb")
    steps += [{"id": "cap", "op": "capture", **{name: step[name] for name in plain}} for step in captures]
    ends = [step["id"] for step in steps]
    for i in (i for i in range(len(ends)) if rng.random() < 0.3):
        steps.append({"id": f"own{i}", "op": rng.choice(_OPS), "inputs": [ends[i]]})
        ends[i] = f"own{i}"
    for i in range(rng.choice((0, 1, 1, 2)) or len(ends) > 1):
        steps.append({"id": f"all{i}", "op": rng.choice(_OPS) if i else "mosaic", "inputs": ends})
        ends = [f"all{i}"]
    return {
        "key": key,
        "steps": [*steps, {"id": "out", "op": "downlink", "inputs": ends}],
        "deadline_s": rng.choice((1800, 4500, 10_800, 21_600, LONGEST_DEADLINE_S)),
        "priority": rng.choice(("routine", "routine", "routine", "urgent")),
        "start": rng.choice(("now", "now", "when_possible")),
        "not_before_s": rng.choice((0, 0, 0, 0, 2000)),
        "preview": rng.random() < 0.3,
    }


def reading(seed: int, base: type[Trial]) -> type[Trial]:
    rng = Random(f"{seed} readers")

    class ReadingTrial(watching_sources(base)):
        def __init__(
            self, folder: Path, shape: str, workload: Sequence[Submission], *given: Any, **more: Any
        ) -> None:
            has_ground = fleet_of(shape).ground is not None
            super().__init__(
                folder, shape, with_readers(rng, workload) if has_ground else workload, *given, **more
            )

    return ReadingTrial


def watching_sources(base: type[Trial]) -> type[Trial]:
    """Return a kind of trial that holds every job with a `product` step to the rules for readers."""
    if hasattr(base, "_watch_sources"):
        return base

    class WatchingTrial(base):
        def __init__(self, *given: Any, **more: Any) -> None:
            super().__init__(*given, **more)
            self._taken_away: dict[str, str] = {}
            self._untrue: list[str] = []
            self.sources: dict[str, list[str]] = {}
            self._inner_commit, self.world.cluster.commit = self.world.cluster.commit, self._watch_sources
            self.listeners.append(self._note_store_down)

        def _note_store_down(self, event: Event) -> None:
            """An outage of the object store counts as one fault once it holds a reader up.

            The check takes a site's word for such an outage, so that word is held to the truth here.
            """
            if event.get("kind") != "input_unreadable":
                return
            since_s = event["t"] - SILENT_WALL_S * self.world.timeline.speed
            begun_s = [
                from_s
                for from_s, until_s in self.store_outages
                if from_s <= event["t"] and since_s <= until_s
            ]
            if not begun_s:
                self._untrue.append(f"sources: the object store was up at {event}")
            self.other_faults_s += [at_s for at_s in begun_s if at_s not in self.other_faults_s]

        def _watch_sources(
            self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str]
        ) -> int | None:
            """Check at every write that each reader under way has its sources, and that those are held."""
            revision, cluster = self._inner_commit(expect, put, delete), self.world.cluster
            horizon = head_of(cluster.get(HEAD)).horizon
            for reader in (it for it in self.records() if it.key.startswith(_READERS) and not it.ended):
                if reader.key not in self.sources:
                    steps = decode_live(cluster.get(LIVE + reader.key).value).job.product_steps
                    self.sources[reader.key] = [step.job for step in steps]
                for source in map(self.record, self.sources[reader.key]):
                    is_removed = cluster.get(TOMBSTONE + source.key) or horizon.covers_product(source)
                    if (source.delivery and is_removed) or cluster.get(NEEDED + source.key) is None:
                        self._taken_away.setdefault(
                            reader.key, f"sources: at {self.now_s:.1f} s, {reader.key} may lose {source.key}"
                        )
            return revision

        def own_events(self) -> list[Event]:
            """Leave out what befalls a reader once a source is cancelled, or has had an event that is judged itself."""
            own, upset = [], {it.key: it.ended_s for it in self.records() if it.status == "cancelled"}
            for event in self.events:
                keys = event["jobs"] if event["event"] == "failure" else [event.get("job")]
                sources = [source for key in keys for source in self.sources.get(key, ())]
                if not any(upset.get(source, math.inf) <= event["t"] for source in sources):
                    own.append(event)
                if event["event"] in ("failure", "failed"):
                    upset = dict.fromkeys(keys, event["t"]) | upset
            return own

        def judge(self) -> Outcome:
            outcome, cluster = super().judge(), self.world.cluster
            held = [
                f"sources: {it.key} is held for nobody"
                for it in self.records()
                if cluster.get(NEEDED + it.key)
            ]
            read = sum(it.key.startswith("reader") and it.status == "delivered" for it in self.records())
            problems = [*outcome.problems, *self._taken_away.values(), *self._untrue, *held]
            return Outcome(problems, outcome.figures | {"readers_delivered": read})

    return WatchingTrial
