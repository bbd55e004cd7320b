"""Reads what a run of the stage has left, and sums it over a span of mission time."""

import json
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from overfly.model.fleets.fleet_file import load_fleet
from overfly.runs.events import read_event_file
from overfly.workloads.workload import read_workload

Line = dict[str, Any]
_EVENTS = ("admitted", "refused", "delivered", "replanned", "elected", "failure", "failed")


class Span(NamedTuple):
    from_s: float
    until_s: float
    wall_s: float
    held: float
    """The share of the wall time in which the clock stood for the sky."""
    came: int
    answer_waits_wall_s: list[float]
    events: Counter[str]
    counts: Counter[str]
    bytes: Counter[str]
    sequencer_cpu_s: float
    duties_cpu_s: Counter[str]
    processes_cpu_s: Counter[str]
    gauges: dict[str, float]
    """The means of the leader's gauges."""


class Measures:
    def __init__(self, out: Path) -> None:
        self._samples = _lines(out / "stage/samples.jsonl")
        self._totals = [_lines(path) for path in out.glob("stage/counts-*.jsonl")]
        self._kills = [kill for path in out.glob("stage/kills.jsonl") for kill in _lines(path)]
        self._came_s = {line.job["key"]: line.at_s for line in read_workload(out / "stage/jobs.jsonl")}
        self._sites = load_fleet(out / "record/fleet.toml").sites
        logs = (out / f"record/events/{site}.jsonl" for site in self._sites)
        self.events = sorted(
            (it for log in logs for it in read_event_file(log, _EVENTS)), key=lambda it: it["t"]
        )
        self._answered_s: dict[str, float] = {}
        for event in self.events:
            if event["event"] in ("admitted", "refused"):
                self._answered_s.setdefault(event["job"], event["t"])
        self.end_s = self._samples[-1]["t"]

    def between(self, from_s: float, until_s: float) -> Span:
        def is_within(at_s: float) -> bool:
            return from_s <= at_s < until_s

        def gained(series: list[list[Line]], field: str) -> Counter[str]:
            total = Counter[str]()
            for old, new in (pair for lines in series for pair in pairwise(lines)):
                if field in new and is_within(new["t"]) and new.get("gauges", True):
                    total.update({kind: n - old[field].get(kind, 0) for kind, n in new[field].items()})
            return total

        processes = Counter[str]()
        for process, cpu_s in gained([self._samples], "cpu_s").items():
            name = process.partition("#")[0]
            processes["the sites' main processes" if name in self._sites else name] += cpu_s
        gauges = [
            it["gauges"] for lines in self._totals for it in lines if it.get("gauges") and is_within(it["t"])
        ]
        answered = [(self._came_s[key], at_s) for key, at_s in self._answered_s.items() if is_within(at_s)]
        wall_s = self._passed("wall_s", from_s, until_s)
        return Span(
            from_s,
            until_s,
            wall_s,
            self._passed("held_wall_s", from_s, until_s) / wall_s,
            sum(map(is_within, self._came_s.values())),
            [self._passed("wall_s", *times_s) for times_s in answered],
            Counter(event["event"] for event in self.events if is_within(event["t"])),
            gained(self._totals, "counts"),
            gained(self._totals, "bytes"),
            gained(self._totals, "cpu_s")[""],
            gained(self._totals, "duties"),
            processes,
            {name: float(np.mean([it[name] for it in gauges])) for name in (gauges[0] if gauges else ())},
        )

    def pauses_wall_s(self) -> list[float]:
        """Return for how long no job was answered after each kill of the leader."""
        answers_s = [*sorted(self._answered_s.values()), self.end_s]
        kills_s = (kill["t"] for kill in self._kills)
        return [self._passed("wall_s", at_s, next(t for t in answers_s if t > at_s)) for at_s in kills_s]

    def _passed(self, field: str, from_s: float, until_s: float) -> float:
        times_s, values = zip(*((sample["t"], sample[field]) for sample in self._samples), strict=True)
        return float(np.diff(np.interp([from_s, until_s], times_s, values))[0])


def _lines(path: Path) -> list[Line]:
    """Return the whole lines of a file. A process that was killed may have left a torn one."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]
