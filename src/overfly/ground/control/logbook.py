"""The failure log as the leader knows it: what it has concluded, and what has been reported to it.

It is for operators' eyes, and nothing is decided by it. It holds the latest entries of one term.
"""

from collections import deque
from collections.abc import Iterable

from overfly.ground.control.news import News
from overfly.ground.network.notes import Finding
from overfly.model.messages import Bulletin, Report, Silence
from overfly.model.overview import Failure
from overfly.model.ports import Host

KEPT = 300


class Logbook:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._serial = 0
        self.entries: deque[Failure] = deque(maxlen=KEPT)
        self.damage_reports = 0
        self._damaged_s: dict[str, float] = {}

    def conclude(self, kind: str, about: list[str], jobs: list[str]) -> None:
        """A finding of the leader's own, which also goes into its events."""
        self._host.log("failure", kind=kind, about=about, jobs=jobs)
        self._add(kind, about, jobs, self._host.name, self._host.now())

    def silence(self, witness: str, silence: Silence) -> None:
        self._add("missed_contact", [silence.peer], [], witness, silence.at_s)

    def finding(self, finding: Finding) -> None:
        self.damage_reports += finding.kind == "damaged"
        self._add(finding.kind, finding.about, finding.jobs, finding.station, finding.at_s)

    def damage(self, satellite: str, found_s: float) -> None:
        """A satellite repeats this in every letter for some hours."""
        if found_s > self._damaged_s.get(satellite, -1.0):
            self._damaged_s[satellite] = found_s
            self.finding(Finding(satellite, "damaged", [satellite], [], found_s))

    def restart(self, node: str, boot_s: float) -> None:
        self._add("restarted", [node], [], node, boot_s)

    def report(self, bulletin: Bulletin, report: Report, known: News) -> None:
        """A report is a whole state, so most of it is known already."""
        node, jobs = bulletin.node, [report.job]
        if report.on_plan or (node in known.heard and known.heard[node].at_s >= bulletin.at_s):
            return
        fresh = (
            d for d in report.detours if d.key not in known.detours or known.detours[d.key].at_s < d.at_s
        )
        for about, at_s in {detour.about: detour.at_s for detour in fresh}.items():
            self._add("detour", [name for name in about if name != node] or [node], jobs, node, at_s)
        if not known.dropped.issuperset(report.dropped):
            self._add("step_dropped", [node], jobs, node, bulletin.at_s)

    def _add(self, kind: str, about: Iterable[str], jobs: list[str], witness: str, noticed_s: float) -> None:
        self._serial += 1
        self.entries.append(
            Failure(self._serial, kind, tuple(about), tuple(jobs), witness, noticed_s, self._host.now())
        )
