"""Logs what sets one job back, at the moment when ground control notices it.

Every entry starts from something that the job has lost: a reserved slot, a copy of its data, or time on the ground.
It names the nodes that the lost thing depended on. The ground often cannot tell which of them failed, since a silent
link has two ends, so innocent nodes may stand beside the faulty one. But trouble at a node is never by itself
a reason to name a job, and neither is a missed deadline.

Nobody is blamed for mere lateness. The node at which a step or a contact was slow logs that: see `dtn/hold_ups.py`.
While a piece may be either late or lost, `suspects.py` decides.
"""

from collections.abc import Callable, Collection, Sequence
from functools import partial

from msgspec.structs import asdict

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.actions import Action, DoubtCopies, LogFailure
from overfly.ground.jobs.failures import Cause, Oversize
from overfly.ground.jobs.suspects import SAFE_MARGIN_S, Suspects
from overfly.ground.network.stations import sites_for_pieces
from overfly.ground.records.schema import LiveJob
from overfly.ground.workers import shards_wanted
from overfly.model.events.failures import (
    AdmissionHeldUp,
    AdmissionInDoubt,
    DeliveryHeldUp,
    Failure,
    InputSetBack,
    PlanBroken,
    PlanSlipped,
)
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.plan import Output
from overfly.model.jobs.sources import Source
from overfly.model.messaging.messages import SKEW_S
from overfly.model.timeouts import SILENT_WALL_S

SLIP_S = 40
"""A delay up to this long is not logged, since it fits in the margin that every first plan keeps before its deadline.
"""
SLIP_WALL_S = 0.3
"""A wait on the ground up to this long is not logged, since healthy computers and networks can take that long."""
_DELIVERY_TRIPS = 4
"""A product is passed on to its sites, reported and confirmed, and its delivery is written."""
_NOT_DETAILS = "about", "jobs", "known_s"


SetbackKind = Callable[[list[str], list[str]], Failure]
"""Makes a failure from its nodes and its jobs."""


class Setbacks:
    def __init__(
        self,
        state: FleetState,
        telemetry: JobTelemetry,
        record: JobRecord,
        live: LiveJob,
        actions: list[Action],
    ) -> None:
        self._state, self._telemetry, self._key, self._actions = state, telemetry, record.key, actions
        self.latest = record.setback
        """A description of the latest failure that names the job, or None. It is stored in the job's record."""
        self.was_admitted_late = False
        """Whether this leader has logged that the job's admission was held up."""
        self.suspects = Suspects(state, telemetry, record, live)
        self._logged: set[tuple[int, str, frozenset[str]]] = set()
        self._frozen_s, self._woke_s = self._state.frozen_s, 0.0
        self._down_since_s: float | None = None

    def log(self, kind: SetbackKind, about: Collection[str], live: LiveJob) -> None:
        """Log that the nodes in `about` have set the job back.

        An identical entry is logged only once for each plan, however often its storage is extended.
        """
        failure = kind(sorted(about), [self._key])
        details = [it for name, it in asdict(failure).items() if name not in _NOT_DETAILS]
        entry = live.revisions[-1].revision, failure.tag(), frozenset(map(str, details or about))
        self.suspects.forget(about)
        if entry not in self._logged:
            self._logged.add(entry)
            self._actions.append(LogFailure(failure))
            self._state.notes.blame(about)
            nodes = ", ".join(sorted(about)) or "no known node"
            self.latest = (
                f"{failure.tag()} about {nodes}, logged by {self._state.site} at {self._state.now_s:.0f} s"
            )

    def pass_on(self, source: Source) -> None:
        """Log that the job waits for a source that has been set back."""
        self._actions.append(
            LogFailure(InputSetBack(source.blamed or source.moved_for, [self._key], source.key))
        )
        self.latest = (
            f"input_set_back by {source.key!r}, logged by {self._state.site} at {self._state.now_s:.0f} s"
        )

    def notice_break(
        self, kind: SetbackKind, about: Collection[str], estimate: JobEstimate, live: LiveJob
    ) -> None:
        """Log that the plan has broken at the nodes in `about`, unless they are only suspects.

        If it points to no node, an output is missing where it was to be made, or ground control was late.
        If this leader was away when the product was due, the sites whose faults have put off the repair are named too.
        """
        earlier = (node for revision in live.revisions for node in revision.about)
        state, about = self._state, estimate.suppliers(earlier).union(about)
        if not about:
            on_the_ground = state.sites | state.troubled_since(frozenset(), live.revisions[-1].at_s)
            about = estimate.makers(estimate.missing_steps()) | on_the_ground
        if self.suspects.hold(about, estimate, live):
            self.doubt(about)
        elif self._was_away(due_s := live.plan.delivery_s):
            self.log(kind, about | state.troubled_since(frozenset(), due_s), live)
        else:
            self.log(kind, about, live)

    def _was_away(self, since_s: float) -> bool:
        """Return whether this leader has been elected, or has woken from a pause, since `since_s`."""
        return max(self._woke_s, self._state.term.since_s) > since_s

    def doubt(self, nodes: Collection[str]) -> None:
        """Stop counting on the copies at `nodes`, which may or may not have set the job back."""
        self._state.notes.blame(nodes)
        self._actions.append(DoubtCopies(tuple(sorted(nodes))))

    def review_suspects(self, live: LiveJob, *, is_failing: bool = False) -> None:
        if nodes := self.suspects.to_blame(is_last_chance=is_failing):
            self.log(PlanBroken, nodes, live)

    def causes(self, estimate: JobEstimate, live: LiveJob, short: Collection[Output] = ()) -> set[str]:
        """Return the nodes to blame for the plan's breaks, for missed contacts, and for outputs `short` of a copy."""
        state, missed = self._state, self._telemetry.failed if estimate.is_behind else self._telemetry.missed
        since_s = live.revisions[0].at_s
        troubled = missed & state.troubled_since(frozenset(missed), since_s)
        about = estimate.blamed() | estimate.losers(short) | troubled or set(missed)
        if not about and estimate.is_behind and estimate.is_delayed:
            about = estimate.lost_holders()  # Lateness alone would cost only a new slot.
        about.update(*map(state.detector.doubtful_witnesses, about))
        if live.planned_by in about and shards_wanted(state.fleet) > 1:
            # Its commands came from a shard, which may have been at any site.
            about |= state.troubled_since(frozenset(), live.revisions[-1].at_s)
        if any(map(state.fleet.is_station, about - state.denied.losses(live.plan).about)):
            about |= state.sites  # It may be the leader or this shard that was cut off from that station.
        return about

    def cause(self, blamed: Sequence[str], record: JobRecord, live: LiveJob) -> Cause:
        """Return what has set back a job that fails, now that its broken plan points to the nodes `blamed`.

        A large output or a slow step breaks a plan at nodes that are well, and those are not named for it.
        """
        sizes_mb, oversize = self._telemetry.oversize_mb, None
        if tasks := [task for task in live.plan.tasks if task.output.step in sizes_mb]:
            task = max(tasks, key=lambda task: sizes_mb[task.output.step] - task.size_mb)
            oversize = Oversize(task.output.step, sizes_mb[task.output.step], task.size_mb)
        if (cut_short := min(self._telemetry.cut_short_s, default=None)) or oversize:
            troubled = self._state.troubled_since(frozenset(blamed), record.submitted_s)
            blamed = () if troubled.isdisjoint(blamed) else blamed
        return Cause(blamed, oversize, self.latest, bool(self._telemetry.cloudy), cut_short)

    def notice_slip(self, estimate: JobEstimate, live: LiveJob) -> None:
        """Log a setback if the product is expected late, but by too little to be worth a repair."""
        if estimate.delivery_s > live.plan.delivery_s + SLIP_S and (about := self.causes(estimate, live)):
            self.notice_break(PlanSlipped, about, estimate, live)

    def notice_late_admission(self, record: JobRecord, live: LiveJob) -> None:
        """Log a setback if faults at sites may have delayed the job's submission enough to put its deadline at risk.

        A job that waits for its captures may have lost a whole night by a short delay, or nothing by a long one.
        A wait of seconds, as the pool's own is, is no setback while it leaves the margin that every first plan has.
        """
        lost_s = live.put_off_s if live.waits_for_captures else live.unseen_s
        margin_s = SAFE_MARGIN_S if lost_s > SLIP_S else self._state.fleet.policy.admission.min_margin_s
        is_at_risk = lost_s > SKEW_S and live.plan.delivery_s + margin_s > record.due_s - lost_s
        if live.held_up_by and is_at_risk:
            self.was_admitted_late = True
            if live.is_wait_guessed:
                self.log(partial(AdmissionInDoubt, up_to_s=round(live.unseen_s, 1)), live.held_up_by, live)
            else:
                self.log(AdmissionHeldUp, live.held_up_by, live)

    def notice_wait_on_ground(self, live: LiveJob, *, is_on_ground: bool) -> None:
        """Log a setback if the product is on the ground (`is_on_ground`) but its delivery is overdue."""
        state, now_s, planned_s = self._state, self._state.now_s, live.plan.delivery_s
        if state.frozen_s > self._frozen_s:
            self._frozen_s, self._woke_s = state.frozen_s, now_s
        if not is_on_ground:
            self._down_since_s = None
            return
        if self._down_since_s is None:
            # A leader that was paused or is new cannot tell when the product arrived, so it assumes the planned time.
            self._down_since_s = planned_s if self._was_away(planned_s) else now_s
        # A product that has come down late has lost its slots on the lines, and must still cross them to two sites.
        late_s = self._down_since_s + 2 * state.fleet.line_s(live.plan.tasks[-1].size_mb)
        if now_s > self._held_up_s(late_s if self._down_since_s > planned_s else planned_s):
            sites = *live.plan.sites, *sites_for_pieces(state.membership, self._key, live.plan.sites)[:2]
            holders = self._telemetry.holders
            about = state.troubled_since(frozenset(holders.stations), planned_s) | state.sites
            # A leader that is only just back has not waited for the stations. They have waited for it.
            if now_s > max(self._woke_s, state.term.since_s) + state.wall(SILENT_WALL_S):
                about.update(holders.product_keepers(), sites)
            self.log(DeliveryHeldUp, about, live)

    def _held_up_s(self, since_s: float) -> float:
        """Return when a wait on the ground becomes a setback. Distance excuses none that may cost the deadline."""
        state = self._state
        near_s = since_s + max(SLIP_S, state.wall(SLIP_WALL_S))
        far_s = near_s + _DELIVERY_TRIPS * state.wall(state.term.round_trip_wall_s)
        return far_s if far_s < self._telemetry.due_s - SAFE_MARGIN_S else near_s

    def notice_wait_for_log(self, record: JobRecord, live: LiveJob) -> None:
        """Log a setback if a delivery is logged long after it was saved, since clients may have had to wait."""
        state, accepted_s = self._state, record.ended_s or 0
        if state.now_s > self._held_up_s(accepted_s):
            about = state.troubled_since(frozenset(), accepted_s) | state.sites
            self.log(DeliveryHeldUp, about, live)
