"""Checks that no satellite holds more than its store can, and that the stores are empty when a run ends."""

from array import array
from collections import defaultdict

import numpy as np

from overfly.audit.context import Audit
from overfly.audit.custody import EXPIRY_S
from overfly.audit.holdings import Traces
from overfly.audit.job_log import JobLog
from overfly.audit.outages import NO_CONTACT
from overfly.audit.tolerance import SIZE_MB
from overfly.audit.verdict import Rule


class Stores:
    """Checks storage use. `add` collects what satellites held for one job, and `finish` sums it for each satellite."""

    def __init__(self, audit: Audit) -> None:
        self._audit = audit
        self.held: defaultdict[str, array[float]] = defaultdict(lambda: array("d"))
        """Each satellite's holdings, as a flat array of triples: start, end and size."""
        self.peak_mb = 0.0
        self.left_mb = 0.0

    def add(self, log: JobLog, traces: Traces) -> None:
        for output, trace in traces.items():
            left_mb: defaultdict[str, float] = defaultdict(float)
            for part in trace.parts:
                for holding in (*part.holdings, *part.aside):
                    if holding.node not in self._audit.stations:
                        self.held[holding.node].extend((holding.from_s, holding.until_s, part.size_mb))
                        if holding.end == "held":
                            left_mb[holding.node] += part.size_mb
            for node, size_mb in left_mb.items():
                self.left_mb += size_mb
                if not self._may_remain(log, node):
                    self._audit.flag(
                        Rule.STORES_EMPTY,
                        f"job {log.key}: {size_mb:.1f} MB of {output} are still on {node} when the record "
                        f"ends at {self._audit.record.end_s:.1f} s",
                    )

    def finish(self) -> None:
        for node, held in self.held.items():
            limit_mb = self._audit.fleet.capabilities[node].storage_mb
            from_s, until_s, size_mb = np.frombuffer(held).reshape(-1, 3).T
            time_s, change_mb = np.concatenate([until_s, from_s]), np.concatenate([-size_mb, size_mb])
            order = np.argsort(time_s, kind="stable")
            level_mb = np.cumsum(change_mb[order])
            peak = level_mb.argmax()
            self.peak_mb = max(self.peak_mb, float(level_mb[peak]))
            if level_mb[peak] > limit_mb + SIZE_MB:
                self._audit.flag(
                    Rule.STORAGE,
                    f"{node} holds {level_mb[peak]:.1f} MB at {time_s[order[peak]]:.1f} s, over {limit_mb:g}",
                )

    def _may_remain(self, log: JobLog, node: str) -> bool:
        audit, end_s = self._audit, self._audit.record.end_s
        away = audit.outages.during(node, end_s - audit.tolerance.act_s, end_s + 1, NO_CONTACT)
        if any(outage.for_good for outage in away):
            return True
        return audit.ran_out and (bool(away) or end_s < log.due_s + EXPIRY_S + audit.tolerance.act_s)
