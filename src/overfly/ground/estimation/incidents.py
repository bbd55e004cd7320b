"""Gathers the failures that the leader hears of into incidents, one for each fault. They are for operators only.

One satellite that is down is missed by dozens of neighbours, and breaks several plans. So only three things open an
incident at once: a node that is down, a restart, and an alarm. Any other failure is evidence for an incident that
explains it: one that is about its nodes, at its time. If none turns up within `unexplained_s`, and its nodes have been
heard from, it becomes an incident itself. An outage that is found later still may take that over.

The leader keeps the latest incidents of its term in memory, and logs an `incident` event when one opens, ends or sets
more jobs back. That has only the evidence and the jobs that are new.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import asdict

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.host_incidents import explains, host_incident, is_an_incident
from overfly.model.events.fleet import IncidentChanged
from overfly.model.messaging.messages import MissedContact
from overfly.model.operations.incident import Failure, Incident, Incidents, State
from overfly.model.operations.status import HostSilence
from overfly.model.ports import Host

KEPT = 1000
EVIDENCE_PER_KIND = 4
JOBS_LISTED = 200
PER_WITNESS = 500
"""No more of another node's failures wait, or are weighed between two ticks. A liar could report any number."""
SLACK_S = 60
"""A failure that is noticed this long before or after an incident still belongs to it."""
MAX_DOUBT_S = 3 * 3600
"""How long a missed contact waits to become an incident while one of its ends has not been heard from since."""

OUTAGE, LOST_CONTACT, UNEXPLAINED = "outage", "lost_contact", "unexplained"
_SIGNS_OF_A_HOST = OUTAGE, LOST_CONTACT, UNEXPLAINED
_MISSED = "missed_contact"
_OWN_CAUSE = frozenset({"plug_in_failed", "orbit_changed", "pass_denied"})
"""The setbacks that are no sign of any other fault."""


class _Sign(NamedTuple):
    """A failure, the jobs that it set back, and the earliest time at which its cause can have struck."""

    failure: Failure
    jobs: tuple[str, ...]
    from_s: float


@dataclass(eq=False)
class _Case:
    """An incident while evidence is added to it."""

    kind: str
    about: tuple[str, ...]
    since_s: float
    until_s: float
    state: State = "over"
    earliest_s: float = math.inf
    """For an outage: it may turn out to have begun as early as this, since its node had not been heard from since."""
    id: str = field(init=False)
    failures: Counter[str] = field(default_factory=Counter)
    signs: list[_Sign] = field(default_factory=list)
    jobs: dict[str, _Sign] = field(default_factory=dict)
    """The jobs that it has set back, each with the latest sign of that."""
    logged_jobs: int = 0
    """How many of `jobs` earlier events have named. Each event names only the jobs that are new."""
    logged_signs: int = 0
    is_new: bool = True

    def __post_init__(self) -> None:
        self.id = f"{self.kind}/{'+'.join(self.about[:2])}/{self.since_s:.0f}"

    def spans(self, from_s: float, to_s: float) -> bool:
        return self.since_s - SLACK_S <= to_s and from_s <= self.until_s + SLACK_S

    def explains(self, sign: _Sign) -> bool:
        failure = sign.failure
        if failure.kind == _MISSED and self.kind not in (OUTAGE, LOST_CONTACT):
            return False
        is_early_miss = failure.kind == _MISSED and self.earliest_s < failure.noticed_s < self.since_s
        if is_early_miss and failure.about[:1] == self.about:
            return True
        return self.spans(sign.from_s, failure.noticed_s) and set(self.about).issubset(failure.about)

    def add(self, sign: _Sign) -> None:
        if sign.failure.kind == _MISSED:
            self.since_s = min(self.since_s, sign.failure.noticed_s)
        self.failures[sign.failure.kind] += 1
        if self.failures[sign.failure.kind] <= EVIDENCE_PER_KIND:
            self.signs.append(sign)
        self.jobs.update(dict.fromkeys(sign.jobs, sign))

    def take_over(self, other: "_Case") -> None:
        failures = self.failures + other.failures
        for sign in other.signs:
            self.add(sign)
        self.failures, self.jobs = failures, self.jobs | other.jobs

    def incident(self) -> Incident:
        return Incident(
            self.id,
            self.kind,
            self.about,
            self.state,
            round(self.since_s, 1),
            None if self.state == "open" else round(self.until_s, 1),
            dict(self.failures),
            tuple(sorted((sign.failure for sign in self.signs), key=lambda failure: failure.noticed_s)),
            len(self.jobs),
            tuple(self.jobs)[:JOBS_LISTED],
        )


def _order(incident: _Case | Incident) -> tuple[bool, float]:
    return incident.state != "open", -incident.since_s


class IncidentLog:
    """The incidents of one leader's term."""

    def __init__(self, host: Host, state: FleetState, led_s: float = math.inf) -> None:
        """No site is known to have led from `led_s` until this term."""
        self._host, self._state, self._led_s = host, state, led_s
        self._cases: dict[_Case, None] = {}
        """Oldest first."""
        self._of: dict[str, list[_Case]] = {}
        self._unexplained: list[_Sign] = []
        self._taken = Counter[str]()
        """How many failures of each witness the last tick has left waiting, or have come since."""
        self._unlogged: dict[_Case, None] = {}
        self._damaged_s: dict[str, float] = {}
        self._first_boot_s: dict[str, float] = {}
        """When the nodes of a new cluster first started, which is no restart."""
        self.damage_reports = 0

    def listed(
        self,
        limit: int,
        node: str | None = None,
        job: str | None = None,
        silences: Iterable[HostSilence] = (),
    ) -> Incidents:
        """Return up to `limit` incidents, or only those that are about `node` and that set back `job`.

        What a host's silence explains is listed as one incident.
        """
        now_s, since_s, folded, of_hosts = self._host.now(), self._state.term.since_s, set[_Case](), []
        for silence in silences:
            about_it = dict.fromkeys(case for own in silence.nodes for case in self._of.get(own, ()))
            parts = [
                case
                for case in about_it
                if case.kind in _SIGNS_OF_A_HOST and case not in folded and explains(silence, case, now_s)
            ]
            if is_an_incident(silence, [case for case in parts if case.kind == OUTAGE]):
                folded.update(parts)
                if node in (None, *silence.nodes) and (job is None or any(job in it.jobs for it in parts)):
                    of_hosts.append(host_incident(silence, parts, now_s, JOBS_LISTED))
        cases = self._cases if node is None else self._of.get(node, ())
        wanted = (case for case in cases if case not in folded and (job is None or job in case.jobs))
        first = [case.incident() for case in sorted(wanted, key=_order)[:limit]]
        listed = tuple(sorted((*of_hosts, *first), key=_order)[:limit])
        return Incidents(now_s, since_s, listed, self._state.without_contacts())

    # What opens an incident

    def first_start(self, node: str, boot_s: float) -> None:
        self._first_boot_s[node] = boot_s

    def review(self, node: str, heard_s: float = math.inf) -> None:
        """Open or end the node's outage, to match what the leader now believes of it.

        `heard_s` is when it was last heard from, before the news that has changed that belief.
        """
        state = self._state
        # Outages are not always found in the order in which they happened.
        outages = (case for case in reversed(self._of.get(node, ())) if case.kind == OUTAGE)
        case = max(outages, key=lambda case: case.until_s, default=None)
        outage, is_station = state.detector.latest_outage(node), state.fleet.is_station(node)
        first_boot_s = self._first_boot_s.get(node, -math.inf)
        if (since_s := state.down_since_s(node)) is not None:
            if case is None or not case.spans(since_s, math.inf):
                case = self._open_outage(node, since_s, heard_s)
            case.since_s = min(case.since_s, since_s)
            self._set(case, "open", math.inf)
        elif outage and (case is None or outage.until_s >= case.since_s):
            if case is None or not case.spans(*outage):
                # Of an earlier restart, the last leader has told. But a station's may be why there is a new leader.
                told_s = min(state.term.since_s, self._led_s) - self._unexplained_s
                if outage.until_s < (told_s if is_station else state.term.since_s):
                    return
                if outage.until_s <= first_boot_s:
                    return
                case = self._open_outage(node, outage.since_s, heard_s)
            has_restarted = first_boot_s < state.detector.boot_s(node) >= case.since_s
            self._set(case, "restarted" if has_restarted else "over", outage.until_s)
        elif case and case.state == "open":
            self._set(case, "over" if is_station else "withdrawn", self._host.now())
            if not is_station:  # Its evidence must have had another cause.
                signs = dict.fromkeys((*case.signs, *case.jobs.values()))
                self._unexplained += (
                    sign
                    for sign in signs
                    if all(other.kind == UNEXPLAINED for other in self._explaining(sign))
                )

    def alarm(
        self, kind: str, about: Iterable[str], jobs: Iterable[str], witness: str, noticed_s: float
    ) -> None:
        """Add a failure that is its own cause, such as a damaged disk. Repeats in quick succession are one incident."""
        self.damage_reports += kind == "damaged"
        sign = _Sign(
            Failure(kind, tuple(about), witness, noticed_s, self._host.now()), tuple(jobs), noticed_s
        )
        about = sign.failure.about
        alike = (case for case in reversed(self._cases) if (case.kind, case.about) == (kind, about))
        case = next(alike, None)
        if case is None or noticed_s > case.until_s + self._unexplained_s:
            case = self._open(_Case(kind, about, noticed_s, noticed_s))
        case.until_s = max(case.until_s, noticed_s)
        self._add(case, sign)

    def damage(self, satellite: str, found_s: float) -> None:
        """Add the damage on a satellite's disk, unless this repeats an earlier report of it."""
        if found_s > self._damaged_s.get(satellite, -1.0):
            self._damaged_s[satellite] = found_s
            self.alarm("damaged", [satellite], [], satellite, found_s)

    # Evidence

    def missed_contact(self, witness: str, miss: MissedContact) -> None:
        failure = Failure(_MISSED, (miss.peer, witness), witness, miss.at_s, self._host.now())
        self._take(_Sign(failure, (), miss.at_s))

    def node_failure(self, kind: str, node: str, witness: str, noticed_s: float) -> None:
        """Add a sign of a node's outage other than a missed contact: its restart, or its silence on the ground."""
        if noticed_s != self._first_boot_s.get(node):
            self._take(_Sign(Failure(kind, (node,), witness, noticed_s, self._host.now()), (), noticed_s))

    def setback(self, kind: str, about: list[str], job: str, from_s: float) -> None:
        """Add a setback that the leader itself has found.

        Its cause has struck since `from_s`, when the job's client may first have tried.
        """
        name, now_s = self._host.name, self._host.now()
        if kind in _OWN_CAUSE:
            return self.alarm(kind, about, [job], name, now_s)
        self._take(_Sign(Failure(kind, tuple(about), name, now_s, now_s), (job,), from_s))

    def reported(self, failures: Iterable[Failure], job: str, from_s: float) -> None:
        """Add the detours and dropped steps that a node has reported of a job."""
        for failure in failures:
            self._take(_Sign(failure, (job,), from_s))

    def tick(self) -> None:
        """Make incidents of the failures that have stayed unexplained, and log what has changed."""
        waiting, self._unexplained = self._unexplained, []
        in_doubt: set[str] = set()
        # A lost contact may explain a setback, but not the other way round.
        for sign in sorted(waiting, key=lambda sign: bool(sign.jobs)):
            failure = sign.failure
            if failure.kind == _MISSED:
                heard_s = self._state.detector.heard_s
                silent = {node for node in failure.about if heard_s(node) < failure.noticed_s}
                in_doubt |= silent
            else:
                silent = in_doubt.intersection(failure.about)
            patience_s = MAX_DOUBT_S if silent else self._unexplained_s * (1 + bool(sign.jobs))
            if self._host.now() < failure.heard_s + patience_s:
                self._unexplained.append(sign)
            elif not self._attach(sign) and not self._join_nearby(sign):
                self._open_unexplained(sign)
        self._taken = Counter(sign.failure.witness for sign in self._unexplained)
        for case in self._unlogged:
            fields = asdict(case.incident())
            del fields["host"]
            fields["jobs"] = list(case.jobs)[case.logged_jobs :]
            fields["evidence"] = [sign.failure for sign in case.signs[case.logged_signs :]]
            self._host.log(IncidentChanged(**fields, is_new=case.is_new))
            case.logged_jobs, case.logged_signs, case.is_new = len(case.jobs), len(case.signs), False
        self._unlogged.clear()

    @property
    def _unexplained_s(self) -> float:
        return self._state.fleet.policy.detection.unexplained_s

    def _take(self, sign: _Sign) -> None:
        self._taken[witness := sign.failure.witness] += 1
        if (witness == self._host.name or self._taken[witness] <= PER_WITNESS) and not self._attach(sign):
            self._unexplained.append(sign)

    def _attach(self, sign: _Sign) -> bool:
        """Add a setback to all incidents that explain it, or another failure to the first. Return whether any does.

        An `unexplained` incident tells no cause, so only one of those gets it, and only if there is no other.
        """
        cases = list(dict.fromkeys(self._explaining(sign)))
        cases.sort(key=lambda case: not all(job in case.jobs for job in sign.jobs))
        cases = [case for case in cases if case.kind != UNEXPLAINED] or cases[:1]
        for case in cases if sign.jobs else cases[:1]:
            self._add(case, sign)
        return bool(cases)

    def _explaining(self, sign: _Sign) -> Iterator[_Case]:
        return (case for node in sign.failure.about for case in self._of.get(node, ()) if case.explains(sign))

    def _add(self, case: _Case, sign: _Sign) -> None:
        case.add(sign)
        if len(case.jobs) > case.logged_jobs:
            self._unlogged[case] = None

    def _set(self, case: _Case, state: State, until_s: float) -> None:
        if (case.state, case.until_s) != (state, until_s):
            case.state, case.until_s, self._unlogged[case] = state, until_s, None
        if state == "withdrawn":
            self._forget(case)
        elif case.kind == OUTAGE:
            self._explain_by(case)

    def _open_outage(self, node: str, since_s: float, heard_s: float) -> _Case:
        return self._open(_Case(OUTAGE, (node,), since_s, since_s, earliest_s=heard_s))

    def _explain_by(self, outage: _Case) -> None:
        """Give an outage the failures, and the lesser incidents, that it explains."""
        for case in list(self._of[node := outage.about[0]]):
            if case.kind in (LOST_CONTACT, UNEXPLAINED) and outage.explains(case.signs[0]):
                outage.take_over(case)
                self._unlogged[outage] = None
                self._set(case, "withdrawn", case.until_s)
        waiting, self._unexplained = self._unexplained, []
        for sign in waiting:
            if node in sign.failure.about and outage.explains(sign):
                self._add(outage, sign)
            else:
                self._unexplained.append(sign)

    def _join_nearby(self, sign: _Sign) -> bool:
        """Add a missed contact to an incident that one of its ends had at about that time. Return whether there is one.

        Lost contacts with two peers make an outage. The detector overlooks one that it hears of only afterwards.
        """
        at_s, near_s = sign.failure.noticed_s, self._unexplained_s
        for node in sign.failure.about if sign.failure.kind == _MISSED else ():
            for case in self._of.get(node, ()):
                if case.kind in (OUTAGE, LOST_CONTACT) and case.spans(at_s - near_s, at_s + near_s):
                    is_same = set(case.about).issubset(sign.failure.about)
                    whole = case if is_same else self._open_outage(node, case.since_s, math.inf)
                    self._add(whole, sign)
                    self._set(whole, whole.state, max(whole.until_s, at_s))
                    return True
        return False

    def _open_unexplained(self, sign: _Sign) -> None:
        failure = sign.failure
        # One setback leads to others, about nodes that had no fault.
        if any(job in case.jobs for job in sign.jobs for case in self._cases):
            return
        kind = LOST_CONTACT if failure.kind == _MISSED else UNEXPLAINED
        case = _Case(kind, tuple(sorted(set(failure.about))), failure.noticed_s, failure.noticed_s)
        self._add(self._open(case), sign)

    def _open(self, case: _Case) -> _Case:
        if len(self._cases) >= KEPT and (over := next((c for c in self._cases if c.state != "open"), None)):
            self._forget(over)
        self._cases[case] = self._unlogged[case] = None
        for node in case.about:
            self._of.setdefault(node, []).append(case)
        return case

    def _forget(self, case: _Case) -> None:
        del self._cases[case]
        for node in case.about:
            self._of[node].remove(case)
