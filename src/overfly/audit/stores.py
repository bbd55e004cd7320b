"""Checks that no satellite holds more than its store can, and that the stores are empty when a run ends."""

from array import array
from collections import defaultdict

import numpy as np

from overfly.audit.context import Audit
from overfly.audit.custody import EXPIRY_S
from overfly.audit.holdings import Traces
from overfly.audit.job_log import JobLog
from overfly.audit.outages import NO_CONTACT
from overfly.audit.service import came_back_in_retirement, check_holding_in_service, was_given_up
from overfly.audit.tolerance import SIZE_MB
from overfly.audit.verdict import Rule


class Stores:
    """Checks storage use. `add` collects what satellites held for one job, and `finish` sums it for each satellite."""

    def __init__(self, audit: Audit) -> None:
        self._audit, self._changing = audit, {*audit.fleet.joined, *audit.fleet.retired}
        self.held: defaultdict[str, array[float]] = defaultdict(lambda: array("d"))
        """Each satellite's holdings, as a flat array of triples: start, end and size."""
        self.peak_mb = 0.0
        self.left_mb = 0.0

    def add(self, log: JobLog, traces: Traces) -> None:
        for output, trace in traces.items():
            left_mb: defaultdict[str, float] = defaultdict(float)
            for part in trace.parts:
                for holding in (*part.holdings, *part.aside):
                    if holding.node in self._changing:
                        if came_back_in_retirement(self._audit, holding):
                            continue
                        check_holding_in_service(self._audit, log.key, holding)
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
        refits_s = sorted(version.from_s for version in self._audit.record.versions if version.nodes)
        for node, held in self.held.items():
            from_s, until_s, size_mb = np.frombuffer(held).reshape(-1, 3).T
            time_s = np.concatenate([until_s, from_s, refits_s])
            change_mb = np.concatenate([-size_mb, size_mb, np.zeros(len(refits_s))])
            order = np.argsort(time_s, kind="stable")
            time_s, level_mb = time_s[order], np.cumsum(change_mb[order])
            limits_mb = np.array(
                [self._audit.hardware(node, since_s).storage_mb for since_s in (-1, *refits_s)]
            )
            limit_mb = limits_mb[np.searchsorted(refits_s, time_s, "right")]
            worst = (level_mb - limit_mb).argmax()
            self.peak_mb = max(self.peak_mb, float(level_mb.max()))
            if level_mb[worst] > limit_mb[worst] + SIZE_MB:
                self._audit.flag(
                    Rule.STORAGE,
                    f"{node} holds {level_mb[worst]:.1f} MB at {time_s[worst]:.1f} s, over {limit_mb[worst]:g}",
                )

    def _may_remain(self, log: JobLog, node: str) -> bool:
        audit, end_s = self._audit, self._audit.record.end_s
        away = audit.outages.during(node, end_s - audit.tolerance.act_s, end_s + 1, NO_CONTACT)
        if any(outage.for_good for outage in away) or was_given_up(audit, node):
            return True
        return audit.ran_out and (bool(away) or end_s < log.due_s + EXPIRY_S + audit.tolerance.act_s)
