"""Logs the jobs that are held up by a step, an output or a contact that has turned out worse than its figure.

| kind of failure | names | is logged when |
|---|---|---|
| `slow_step` | an output, and its step's `start` | the step has had its booked time, or runs into a later slot |
| `large_output` | an output | it leaves a job without room in a store, or without its slot in a contact |
| `slow_contact` | the contact's `peer` and `start` | a piece or a command misses its slot in a contact below its rate |
| `overrun` | `lag_s` | on real processes, jitter may cost a piece a contact |
| `link_taken` | the contact, and the job `by` | a piece gives its slot to a spare that replaces a lost copy |

The last is `about` the nodes that may have lost that copy. The others are about only the node that logs them, since
naming a peer would say that it has reason to doubt that peer's copies.
"""

from collections.abc import Callable, Iterable
from functools import partial

from overfly.dtn.signatures import command_in
from overfly.model.events.event import Log
from overfly.model.events.failures import HoldUp, LargeOutput, LinkTaken, SlowContact
from overfly.model.fleets.contact import Contact
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import ControlBundle, DataBundle
from overfly.model.overruns import log_overrun

COMMAND_SLIP_S = 1.0
"""A command that a slow contact delays by no more than this is not logged, since its guard time allows for that."""
_PUSH_S = 1.0
"""A piece that waits no longer than this for the link has not been pushed."""


def log_hold_up(
    log: Log, kind: Callable[..., HoldUp], about: list[str], jobs: Iterable[str], output: Output
) -> None:
    """Log that `output`, or the step that makes it, has held up `jobs`."""
    log(kind(about, sorted(jobs), output.job, output.step, output.attempt))


class ContactWatch:
    """Logs the jobs that lose slots in one direction of a contact, to its rate, an oversize piece or a spare."""

    def __init__(self, log: Log, node: str, contact: Contact, *, is_slow: bool) -> None:
        self._log, self._node, self._contact, self._is_slow = log, node, contact, is_slow
        self._oversize: Output | None = None
        self._named: set[str] = set()
        self._gave_way_to: dict[str, set[str]] = {}
        """For each job that has given up a slot, the jobs whose spares have taken it."""

    @property
    def is_behind(self) -> bool:
        """Whether the contact is below its rate or carries an oversize piece, so that its slots may be too short."""
        return self._is_slow or self._oversize is not None

    def has_named(self, job: str) -> bool:
        return job in self._named or job in self._gave_way_to

    def gave_way(self, bundle: DataBundle, spare: DataBundle) -> None:
        """Note that `bundle` has given up its slot, and that this pressing spare is the next to cross."""
        job, contact = bundle.piece.output.job, self._contact
        if (by := spare.piece.output.job) not in (takers := self._gave_way_to.setdefault(job, set())):
            takers.add(by)
            about = sorted({self._node, *spare.source_route.avoid})
            self._log(LinkTaken(about, [job], by, contact.peer, contact.start_s))

    def offered(self, bundle: DataBundle) -> None:
        if bundle.piece.is_oversize:
            self._oversize = bundle.piece.output

    def ends(self, bundle: DataBundle, offered_s: float, ends_s: float) -> None:
        """Note that `bundle` has crossed at `ends_s`, or cannot before then.

        A piece that came late is held up here only if it takes longer than its slot lasts.
        """
        slot = bundle.source_route.route[0]
        if ends_s > max(slot.end_s, offered_s + slot.end_s - slot.start_s):
            self._missed_slot(bundle)

    def control_ends(self, bundle: ControlBundle, ends_s: float, lost_s: float) -> None:
        """Note that `bundle` cannot be across before `ends_s`, which is `lost_s` later than at the contact's rate."""
        is_late = lost_s > COMMAND_SLIP_S and bundle.route and ends_s > bundle.route[0].end_s
        if is_late and (command := command_in(bundle.body)):
            peer, start_s = self._contact.peer, self._contact.start_s
            self._log(
                SlowContact([self._node], [command.job], peer, start_s, command.revision, bundle.destination)
            )

    def _missed_slot(self, bundle: DataBundle) -> None:
        piece, contact = bundle.piece, self._contact
        job, oversize = piece.output.job, piece.output if piece.is_oversize else self._oversize
        if job in self._named or bundle.source_route.spare:
            return
        about = [self._node]
        if self._is_slow:
            self._named.add(job)
            self._log(SlowContact(about, [job], contact.peer, contact.start_s))
        elif oversize:
            self._named.add(job)
            kind = partial(LargeOutput, peer=contact.peer, start=contact.start_s)
            log_hold_up(self._log, kind, about, [job], oversize)


class JitterWatch:
    """Logs the jobs that the jitter of hosts may cost a contact, in one direction of this one.

    The lag may be another host's, or the sum of several that were each too short to be logged.
    """

    def __init__(self, log: Log, node: str, contact: Contact, guard_s: float) -> None:
        """`guard_s` is the time that plans leave free at the end of a contact."""
        self._log, self._node, self._guard_s = log, node, guard_s
        self._last_safe_s = contact.end_s - guard_s / 2
        """A piece that is across any later may not be confirmed."""
        self._soonest_s: dict[int, float] = {}
        """When each watched piece would be across if it had the link to itself, by its sequence number."""
        self._has_lagged = False
        self._named: set[str] = set()

    def offered(self, bundle: DataBundle, soonest_s: float) -> None:
        """Watch a piece that has come with a claim to its slot, and that nothing has held up."""
        self._soonest_s[bundle.sequence] = soonest_s
        self._has_lagged |= soonest_s > bundle.source_route.route[0].end_s

    def forget(self, sequences: Iterable[int]) -> None:
        for sequence in sequences:
            self._soonest_s.pop(sequence, None)

    def ends(self, bundle: DataBundle, ends_s: float) -> None:
        """Note that `bundle` has crossed at `ends_s`, or cannot before then."""
        job, lag_s = bundle.piece.output.job, ends_s - bundle.source_route.route[0].end_s
        soonest_s = self._soonest_s.pop(bundle.sequence, None)
        if soonest_s is None or lag_s <= 0 or not self._has_lagged or job in self._named:
            return
        if ends_s > self._last_safe_s or (lag_s > self._guard_s and ends_s > soonest_s + _PUSH_S):
            self._named.add(job)
            log_overrun(self._log, self._node, lag_s, [job], "piece")
