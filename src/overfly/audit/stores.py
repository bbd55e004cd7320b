"""A satellite never holds more than fits, and a run goes on until the stores are empty."""

from array import array
from collections import defaultdict

import numpy as np

from overfly.audit.case import Case
from overfly.audit.custody import EXPIRY_S
from overfly.audit.holdings import Traces
from overfly.audit.job_log import JobLog
from overfly.audit.outages import SILENCES
from overfly.audit.tolerance import SIZE_MB
from overfly.audit.verdict import Rule


class Stores:
    """Takes jobs one by one. `finish` then adds up each store."""

    def __init__(self, case: Case) -> None:
        self._case = case
        self._held: defaultdict[str, array[float]] = defaultdict(lambda: array("d"))
        """By node, flat: from when, until when, how much."""
        self.peak_mb = 0.0
        self.left_mb = 0.0

    def add(self, log: JobLog, traces: Traces) -> None:
        for output, trace in traces.items():
            left_mb: defaultdict[str, float] = defaultdict(float)
            for part in trace.parts:
                for holding in part.holdings:
                    if holding.node not in self._case.stations:
                        self._held[holding.node].extend((holding.from_s, holding.until_s, part.size_mb))
                        if holding.end == "held":
                            left_mb[holding.node] += part.size_mb
            for node, size_mb in left_mb.items():
                self.left_mb += size_mb
                if not self._may_remain(log, node):
                    self._case.flag(
                        Rule.STORES_EMPTY,
                        f"job {log.key}: {size_mb:.1f} MB of {output} are still on {node} when the record "
                        f"ends at {self._case.record.end_s:.1f} s",
                    )

    def finish(self) -> None:
        limit_mb = self._case.fleet.satellite.storage_mb
        for node, held in self._held.items():
            from_s, until_s, size_mb = np.frombuffer(held).reshape(-1, 3).T
            time_s, change_mb = np.concatenate([until_s, from_s]), np.concatenate([-size_mb, size_mb])
            order = np.argsort(time_s, kind="stable")
            level_mb = np.cumsum(change_mb[order])
            peak = level_mb.argmax()
            self.peak_mb = max(self.peak_mb, float(level_mb[peak]))
            if level_mb[peak] > limit_mb + SIZE_MB:
                self._case.flag(
                    Rule.STORAGE,
                    f"{node} holds {level_mb[peak]:.1f} MB at {time_s[order[peak]]:.1f} s, over {limit_mb:g}",
                )

    def _may_remain(self, log: JobLog, node: str) -> bool:
        case, end_s = self._case, self._case.record.end_s
        away = case.outages.during(node, end_s - case.tolerance.act_s, end_s + 1, SILENCES)
        if any(outage.for_good for outage in away):
            return True
        return case.ran_out and (bool(away) or end_s < log.due_s + EXPIRY_S + case.tolerance.act_s)
