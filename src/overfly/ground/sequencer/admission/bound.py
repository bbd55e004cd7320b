"""Bounds the jobs under way at what a cluster's hosts have been seen to bear. A new job beyond that gets 503.

Most of a job's work comes long after its admission, so no queue at the door shows that too much has been let in. And
work that is late makes more work. A cluster cannot slow its clock, so it must hold fewer jobs:

| the leader, its shards and the satellites' hosts | the bound |
|---|---|
| have not been strained of late | There is none, and the jobs under way are counted as *borne*. |
| become strained (`strain.py`), or have long had no leader | It begins at a *floor*, a little above what was borne. |
| keep up | It is at least what they bear, and grows while jobs wait. |
| lag, but keep to the plans | It falls back to the floor, which creeps up. |
| fail to keep to the plans, with no more jobs than the bound | The floor sinks, and returns afterwards. |
| have satellites that are too slow | No new job has room, and repairs come at a trickle. |

A job that ends makes room for the next, so admission follows the deliveries. Jobs that begin together do their work
together, so after a strain plans also take turns (`booking/throttle.py`), at the rate that fills the bound in a job's
life. These are the congestion window and the pacing of TCP (RFC 5681), with hosts that lag in the place of lost
packets. The turns end once the hosts have long kept up and the bound is far from full.

A job is under way from shortly before its start. Until then it needs no room, and a turn only if its commands leave.

The bound is lifted once nobody has had to wait for a while. It is kept in the records, so it outlasts a leader.
"""

import math
from collections.abc import Mapping
from functools import partial

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.records.schema import BOUND, encode
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.admission.strain import STRAINED, Strain, StrainGauge
from overfly.ground.sequencer.booking.throttle import BURST_S, Throttle
from overfly.ground.sequencer.live_jobs import SavedJob
from overfly.model import codec
from overfly.model.jobs.job import Credit
from overfly.model.ports import Entry, SiteHost, sleep
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, PATIENCE_WALL_S

_HOUR_S = 3600
LOOK_S = 15
"""The hosts are looked at, and the jobs counted, no more often than this."""
SAVE_S = 120
SOON_S = 900
"""A job counts as under way from this long before its start."""
STEEPEST_FALL, CREEP, RETURN = -2, 1 / 8, 2
"""How often the bound can double in `doubling_s` as it falls, and its floor as that rises and as it returns.

Some hosts have overruns at any load. So the floor rises whatever they say, unless plans fail.
"""
OVERDUE_S, OVERDUE_SHARE = 600, 0.2
"""Ground control fails to follow its jobs once this share of them is so far behind their latest plans."""
SENIOR_SHARE = 0.75
"""A new job is among the first in line if it has waited this share of the longest wait."""


class _Limits(codec.Extensible):
    """What one leader leaves to the next."""

    borne: float = 0
    borne_rate: float = 0
    """The jobs under way, and the new jobs in an hour, while there was no strain."""
    watched_s: float = 0
    """For how long there has been none."""
    most: float = math.inf
    floor: float = 0
    sound_floor: float = 0
    """Where the floor began. It soon returns there once the hosts have recovered."""
    life_s: float = _HOUR_S
    """In this time there are as many turns as the bound has jobs."""
    spares_satellites: bool = False
    """Whether the satellites have been strained since the turns began. Repairs then take turns, and go first."""
    saved_s: float = -math.inf
    is_paced: bool = False
    """Whether new jobs take turns, since some hosts have been strained."""

    @property
    def kind(self) -> tuple[bool, ...]:
        """A change of this is saved at once."""
        return self.most < math.inf, self.is_paced, self.spares_satellites

    def start_at(self, jobs: float) -> None:
        self.most = self.floor = self.sound_floor = jobs


class Bound:
    def __init__(
        self,
        host: SiteHost,
        state: FleetState,
        writer: FencedWriter,
        jobs: Mapping[str, SavedJob],
        gauge: StrainGauge,
        throttle: Throttle,
    ) -> None:
        self._host, self._state, self._writer, self._jobs = host, state, writer, jobs
        self._gauge, self._throttle, self._policy = gauge, throttle, state.fleet.policy.bound
        self._limits, self._is_in_records = _Limits(), False
        self._under_way = self._coming = 0
        """The jobs that are under way, and those that have been given room and are not yet saved."""
        self._admitted = 0
        """The new jobs since the last look."""
        self._short_s = host.now()
        """When somebody last had to wait."""
        self._lagged_s, self._keeps_up = host.now(), False
        """When hosts last lagged or a repair waited, and whether that was before the last look."""
        self._too_slow_s = -math.inf
        """When the satellites were last too slow, or the bound began. It is halved only for a new trouble."""
        self._oldest_s = math.inf, -math.inf
        """The first try of the oldest job that has just been turned away, and when it was."""

    @property
    def most(self) -> float:
        return self._limits.most

    # New jobs

    def take(self, since_s: float, *, is_urgent: bool, starts_in_s: float) -> bool:
        """Take room for a job that was first tried at `since_s`, if there is any. `give_back` must then follow.

        An urgent job may exceed the bound by a few. One that is not among the first in line gets room only if there
        is plenty.
        """
        is_first = is_urgent or self._host.now() - since_s >= SENIOR_SHARE * self._longest_wait_s
        if self._room(is_urgent, starts_in_s) < (1 if is_first else self._throttle.burst - 1):
            return False
        self._coming += 1
        self._throttle.take_for_new_job()
        return True

    def give_back(self, key: str) -> None:
        """Note that a job that has taken room is saved, or will not be."""
        self._coming -= 1
        if (job := self._jobs.get(key)) and self._is_commanded(job):
            self._under_way, self._admitted = self._under_way + self._is_under_way(job), self._admitted + 1
        else:
            self._throttle.give_back(is_repair=False)

    def note_turned_away(self, since_s: float) -> None:
        """Note that a job waits, for whatever reason."""
        self._short_s = now_s = self._host.now()
        if now_s - since_s >= self._longest_wait_s:
            self._oldest_s = since_s, now_s

    def within(self, credit: Credit, *, is_urgent: bool) -> Credit:
        """Return so much of a site's `credit` as there is room for. Jobs that wait then cost the leader little."""
        if (room := self._room(is_urgent)) >= credit.tries + self._throttle.burst:
            return credit
        is_for_all = is_urgent or room >= self._throttle.burst - 1
        wait_wall_s = self._longest_wait_s / self._state.wall(1) * (SENIOR_SHARE if room >= 1 else 1)
        senior_wall_s = wait_wall_s if credit.tries else max(wait_wall_s, credit.senior_wall_s)
        return Credit(min(credit.tries, max(0, int(room)) * is_for_all), senior_wall_s)

    def _room(self, is_urgent: bool, starts_in_s: float = 0) -> float:
        throttle = self._throttle
        if self.most < math.inf and self._state.is_too_slow:
            return 0
        if starts_in_s > self._state.fleet.policy.transfers.far_ahead_s:
            return math.inf
        free = self.most - self._under_way - self._coming if starts_in_s <= SOON_S else math.inf
        if is_urgent and self._keeps_up and self._limits.is_paced:
            free = max(0, free)  # Jobs that came before the bound may exceed it by any number.
        borrowed = throttle.burst if is_urgent and not throttle.repairs else 0
        return min(free, throttle.spare) + borrowed

    @property
    def _longest_wait_s(self) -> float:
        (first_s, last_s), now_s = self._oldest_s, self._host.now()
        return now_s - first_s if now_s <= last_s + self._state.wall(CALL_WALL_S) else 0

    def _is_commanded(self, job: SavedJob) -> bool:
        return not job.record.ended and job.live.plan.uplink_s <= self._host.now()

    def _is_under_way(self, job: SavedJob) -> bool:
        return self._is_commanded(job) and job.record.start_s <= self._host.now() + SOON_S

    # The bound itself

    def recover(self, entry: Entry | None) -> None:
        """Begin with the last leader's bound. After a long time without a leader there is one anyway.

        Call this once the live jobs are known.
        """
        if not (entry and self._host.is_in_cluster):
            return
        self._limits, self._is_in_records = codec.decode(entry.value, _Limits), True
        away_s = self._host.now() - self._limits.saved_s
        if self.most == math.inf and away_s > max(self._policy.away_s, self._state.wall(PATIENCE_WALL_S)):
            self._begin()
        self._too_slow_s = self._host.now()
        self._look(0)

    async def watch(self) -> None:
        """Keep the bound up to date, for as long as this site leads a cluster."""
        while self._host.is_in_cluster:
            looked_s = self._host.now()
            await sleep(self._host, max(LOOK_S, self._state.wall(BEAT_WALL_S)))
            if not self._state.term.is_open:
                return
            self._look(self._host.now() - looked_s)

    def _look(self, past_s: float) -> None:
        under_way = list(filter(self._is_under_way, self._jobs.values()))
        limits, now_s = self._limits, self._host.now()
        strain = self._gauge.read(past_s, under_way, limits.borne)
        self._under_way, admitted, self._admitted = len(under_way), self._admitted, 0
        is_strained, before = strain.on_satellites or strain.on_ground, limits.kind
        if is_strained or self._throttle.repairs:
            self._short_s = now_s
        self._keeps_up = not (is_strained or self._throttle.repairs or strain.pressure >= 1)
        if past_s and not is_strained:
            self._note_borne(admitted, past_s)
        if self.most == math.inf and is_strained:
            self._begin()
        elif now_s > self._short_s + self._policy.lifted_after_s:
            limits.most = math.inf
        elif self.most < math.inf:
            self._adapt(strain, past_s, is_failing=self._is_failing(strain, under_way))
        self._pace(strain)
        if limits.kind != before or now_s >= limits.saved_s + SAVE_S:
            self._save()

    def _pace(self, strain: Strain) -> None:
        limits, now_s = self._limits, self._host.now()
        if not self._keeps_up:
            self._lagged_s = now_s
        has_recovered = now_s > self._lagged_s + self._policy.lifted_after_s
        if self.most == math.inf or (has_recovered and self._under_way < self.most / 2):
            limits.is_paced = limits.spares_satellites = False
        limits.spares_satellites |= strain.on_satellites
        limits.is_paced |= limits.spares_satellites or strain.on_ground
        trickle = self._policy.trickle * self._satellites
        rate = trickle if self._state.is_too_slow else max(trickle, self.most * _HOUR_S / limits.life_s)
        self._throttle.go_on_at(
            rate if limits.is_paced else math.inf, limits_repairs=limits.spares_satellites
        )

    def _note_borne(self, admitted: int, past_s: float) -> None:
        limits = self._limits
        limits.watched_s += past_s
        limits.borne += (self._under_way - limits.borne) * min(1, past_s / self._policy.borne_s)
        span_s = max(past_s, min(limits.watched_s, _HOUR_S))
        limits.borne_rate += (admitted * _HOUR_S - limits.borne_rate * past_s) / span_s

    def _begin(self) -> None:
        """A rate that was seen for under half an hour may have been one batch, and counts only in part."""
        limits, policy = self._limits, self._policy
        limits.start_at(max(self._first, policy.borne_share * limits.borne))
        borne_rate = limits.borne_rate * min(1, 2 * limits.watched_s / _HOUR_S)
        rate = max(policy.first_rate * self._satellites, policy.borne_share * borne_rate)
        limits.life_s = limits.most * _HOUR_S / rate
        self._short_s = self._too_slow_s = self._host.now()

    def _is_failing(self, strain: Strain, under_way: list[SavedJob]) -> bool:
        """Return whether the hosts fail to keep to the plans.

        Ground control works in larger batches when it is behind, and may then deliver more than ever. So that alone
        is no reason to hold fewer jobs.
        """
        if strain.on_satellites or (strain.pressure > STRAINED and self._throttle.repairs):
            return True
        due_s = self._host.now() - OVERDUE_S
        overdue = sum(job.record.expected_s < due_s for job in under_way)
        return strain.on_ground and overdue > OVERDUE_SHARE * len(under_way)

    def _adapt(self, strain: Strain, past_s: float, *, is_failing: bool) -> None:
        limits, policy, now_s = self._limits, self._policy, self._host.now()
        least, factor = policy.least_share * self._first, 2 ** min(1, past_s / policy.doubling_s)
        if self._state.is_too_slow:
            if now_s > self._too_slow_s + self._state.fleet.policy.detection.slow_span_s:
                limits.start_at(max(least, min(limits.floor, limits.most / 2)))
            self._too_slow_s = now_s
            return
        is_all_used = now_s <= self._short_s + BURST_S
        if not is_failing:
            is_returning = limits.floor < limits.sound_floor and not strain.on_ground
            limits.floor *= factor ** (RETURN if is_returning else CREEP * is_all_used)
        elif self._under_way <= limits.most + self._throttle.burst:
            limits.floor = max(least, limits.floor / factor)
        if self._keeps_up:  # After a strain, jobs show that they are borne only with time.
            borne = min(limits.borne, self._under_way) if limits.is_paced else self._under_way
            limits.floor = max(limits.floor, borne)
        pace = min(float(is_all_used), max(STEEPEST_FALL, 1 - strain.pressure))
        limits.most = max(limits.floor, limits.most * factor**pace)

    @property
    def _first(self) -> float:
        return max(
            self._policy.fewest_first_jobs, self._policy.first_jobs * len(self._state.fleet.satellites)
        )

    @property
    def _satellites(self) -> int:
        return max(self._policy.fewest_satellites, len(self._state.fleet.satellites))

    def _save(self) -> None:
        """A cluster that has no bound and few jobs leaves nothing, so it has none after a time without a leader."""
        limits = self._limits
        is_kept = self.most < math.inf or limits.borne > self._first / 2
        if is_kept or self._is_in_records:
            limits.saved_s, self._is_in_records = self._host.now(), is_kept
            write = ({BOUND: encode(limits)}, ()) if is_kept else ({}, (BOUND,))
            self._state.term.spawn(partial(self._writer.write_in_order, *write))
