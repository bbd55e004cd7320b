"""The failure log that operators see: what the leader has concluded, and what has been reported to it.

It holds the latest entries of the current leader's term, and is for display only.
"""

from collections import deque
from collections.abc import Iterable

from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.model.messages import Report, Telemetry
from overfly.model.overview import Failure
from overfly.model.ports import Host

KEPT = 300


class FailureLog:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._serial = 0
        self.entries: deque[Failure] = deque(maxlen=KEPT)
        self.damage_reports = 0
        self._damaged_s: dict[str, float] = {}

    def log(self, kind: str, about: list[str], jobs: list[str]) -> None:
        """Add a failure that the leader itself has detected, and also write it to the event log."""
        self._host.log("failure", kind=kind, about=about, jobs=jobs)
        self.add(kind, about, jobs, self._host.name, self._host.now())

    def add(self, kind: str, about: Iterable[str], jobs: list[str], witness: str, noticed_s: float) -> None:
        """Add a failure that the node `witness` noticed. No event is written, since the witness has written its own."""
        self._serial += 1
        self.damage_reports += kind == "damaged"
        self.entries.append(
            Failure(self._serial, kind, tuple(about), tuple(jobs), witness, noticed_s, self._host.now())
        )

    def add_damage(self, satellite: str, found_s: float) -> None:
        """Add an entry for damage on a satellite's disk, unless it repeats an earlier report of that damage."""
        if found_s > self._damaged_s.get(satellite, -1.0):
            self._damaged_s[satellite] = found_s
            self.add("damaged", [satellite], [], satellite, found_s)

    def add_report(self, telemetry: Telemetry, report: Report, known: JobTelemetry) -> None:
        """Add the detours and dropped steps in a report that are not known already."""
        node, jobs = telemetry.node, [report.job]
        if report.on_plan or (node in known.satellites and known.satellites[node].at_s >= telemetry.at_s):
            return
        for about, at_s in {
            detour.about: detour.at_s for detour in filter(known.is_new, report.detours)
        }.items():
            self.add("detour", [name for name in about if name != node] or [node], jobs, node, at_s)
        if not known.dropped.issuperset(report.dropped):
            self.add("step_dropped", [node], jobs, node, telemetry.at_s)
