"""Finds the data that has *overstayed* in a store, and has the jobs that need its room named and planned again.

Room is booked for as long as a plan needs it. A fault can keep data there for longer, or bring it where nothing is
booked for it, and saved data is never deleted for room. One rule covers every such case:

1. A store must hold what the plans have booked, and whatever else its satellite last reported of jobs that a fault has
   touched. The share that plans leave free takes that up first, and `loans.py` keeps new plans off the rest.
2. If the store would be too small within `far_ahead_s`, jobs whose data is still to come are displaced until it is not.
   Those whose commands have not left go first, and then those that need the room last.
3. Each is named in a `room_taken` failure, and seeks a plan without that store. If it finds none, others go before it.
4. The data may have gone since the last report. So the satellite is first asked for a new one, and the verdict follows
   at once on that. The old report decides only if a longer wait would leave too little time for the repair.

All of this follows from the plans and the reports, so it outlasts a leader and a satellite's restart.
An ended job displaces none, since word of its end reaches a satellite no later than a repair could.
"""

import math
from collections.abc import Iterator, Mapping
from functools import cache, partial
from typing import NamedTuple

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.stores import RoomTaken
from overfly.ground.sequencer.live_jobs import SavedJob
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.ground.uplink import Uplinks
from overfly.model.jobs.history import REPAIRS
from overfly.model.jobs.plan import Plan, Reservations
from overfly.model.messaging.messages import Poll
from overfly.model.shares import Share, Shares
from overfly.resources import timelines as tl
from overfly.resources.kinds import STORE
from overfly.resources.ledger import Ledger

_MOST_TAKERS = 3
"""A crowded store has data of dozens of repaired jobs. Only so many of them are named, those that take the most."""
_FRESH_S = 30
"""A report that has taken longer to come down answers no question. The satellite is asked again."""
_JOBS_IN_A_TURN = 200
"""The review waits for its share of the loop each time that it has looked at so many jobs' data in stores."""


class _Room(NamedTuple):
    """One reservation of a store."""

    start_s: int
    end_s: int
    size_mb: float
    is_sunk: bool


class _Question(NamedTuple):
    """A request for a new report on a store."""

    asked_s: float
    """When it was first made."""
    due_s: float
    """When it is made again."""


class Overstays:
    def __init__(
        self,
        state: FleetState,
        shards: Shards,
        ledger: Ledger,
        saved: Mapping[str, SavedJob],
        uplinks: Uplinks,
    ) -> None:
        self._uplinks = uplinks
        self._questions: dict[str, _Question] = {}
        """The open question to each store that seems too small."""
        self._state, self._shards, self._ledger, self._saved = state, shards, ledger, saved
        self._jobs: dict[str, SavedJob] = {}
        """Those that have not ended."""
        self._unpacked: dict[str, tuple[Reservations, tl.Rows]] = {}
        self._displaced: set[tuple[str, str]] = set()
        """The jobs that have been told to leave a store, each with that store."""
        self._excess_mb: dict[str, float] = {}
        """For each satellite whose spare storage is too small for what has overstayed there, by how much."""

    async def review(self, shares: Shares) -> dict[str, float]:
        """Hold the plans against the stores' latest reports. Return each satellite's excess, in MB."""
        state, fleet = self._state, self._state.fleet
        self._jobs = self._under_way()
        self._unpacked = {key: known for key, known in self._unpacked.items() if key in self._jobs}
        self._displaced = {(key, node) for key, node in self._displaced if key in self._jobs}
        before, self._excess_mb = self._excess_mb, {}
        too_small = set[str]()
        until_s, looked_at = state.now_s + fleet.policy.transfers.far_ahead_s, 0
        causes = cache(self._causes)
        for node, (now_mb, most_mb) in self._ledger.booked_mb(state.now_s, until_s).items():
            storage_mb, held = fleet.capabilities[node].storage_mb, state.stores.held_mb(node)
            spare_mb, held_mb = storage_mb - fleet.plannable_storage_mb(node), sum(held.values())
            if most_mb + held_mb <= storage_mb and held_mb <= now_mb + spare_mb and node not in before:
                continue
            unbooked_mb = dict(self._unbooked(node))
            if sum(unbooked_mb.values()) > min(spare_mb, storage_mb - most_mb):
                unbooked_mb = {key: size_mb for key, size_mb in unbooked_mb.items() if causes(key)}
                if (excess_mb := sum(unbooked_mb.values()) - spare_mb) > 0:
                    self._excess_mb[node] = excess_mb
                if unbooked_mb and most_mb + sum(unbooked_mb.values()) > storage_mb:
                    too_small.add(node)
                    self._ask_first(node, unbooked_mb, until_s)
            if (looked_at := looked_at + len(held)) > _JOBS_IN_A_TURN:
                looked_at = 0
                await shares.turn(Share.REVIEWS)
                self._jobs = self._under_way()
        self._questions = {node: it for node, it in self._questions.items() if node in too_small}
        return self._excess_mb

    def heard(self, node: str, shares: Shares) -> None:
        """Note that a satellite has reported. That may answer a question."""
        if node in self._questions and self._state.now_s < self._state.stores.reported_s(node) + _FRESH_S:
            del self._questions[node]
            self._state.term.spawn(partial(self._judge_answer, node, shares))

    async def _judge_answer(self, node: str, shares: Shares) -> None:
        await shares.turn(Share.REVIEWS)
        self._jobs = self._under_way()
        unbooked_mb = {key: size_mb for key, size_mb in self._unbooked(node) if self._causes(key)}
        until_s = self._state.now_s + self._state.fleet.policy.transfers.far_ahead_s
        self._tell(self._to_displace(node, unbooked_mb, until_s))

    def _ask_first(self, node: str, unbooked_mb: dict[str, float], until_s: float) -> None:
        """Ask a store for a new report if its last one would displace jobs. Displace them if they cannot wait."""
        if not (words := self._to_displace(node, unbooked_mb, until_s)):
            self._questions.pop(node, None)
            return
        now_s, uplinks = self._state.now_s, self._uplinks
        asked_s, due_s = self._questions.get(node, (now_s, now_s))
        if due_s <= now_s:
            due_s = uplinks.router.awaited(node, uplinks.send(node, Poll())).answer_due_s
            self._questions[node] = _Question(asked_s, due_s)
        # Half of the time until the room is needed is left for the repair.
        last_s = (asked_s + min(word.from_s for word in words)) / 2
        if due_s + self._state.fleet.policy.transfers.vacate_check_s > last_s:
            self._tell(words)

    def _tell(self, words: list[RoomTaken]) -> None:
        for word in words:
            self._displaced.add((word.key, word.store))
            self._shards.of(word.key).send(word)

    def _under_way(self) -> dict[str, SavedJob]:
        return {key: job for key, job in self._saved.items() if not job.record.ended}

    def _unbooked(self, node: str) -> Iterator[tuple[str, float]]:
        """Yield each job that a fault may keep in the store, and how much of its data there has no reservation."""
        reported_s, now_s = self._state.stores.reported_s(node), self._state.now_s
        for key, held_mb in self._state.stores.held_mb(node).items():
            if key in self._jobs:
                # A repair books the data that is there already from when its commands leave.
                rooms = [
                    r
                    for r in self._rooms(key, node)
                    if r.end_s > reported_s and (r.is_sunk or r.start_s <= now_s)
                ]
                unbooked_mb = max(held_mb - sum(room.size_mb for room in rooms), 0)
                if unbooked_mb or any(room.is_sunk for room in rooms):
                    yield key, unbooked_mb

    def _causes(self, key: str) -> set[str]:
        """Return the nodes that the job's repairs have blamed, and those of its plans that have had trouble since.

        Until its delivery is overdue, only a satellite that was out can have left data where no repair has booked it.
        Ground control blames nobody for mere lateness, so for that any node of the job's may have been the slow one.
        """
        live, state = self._jobs[key].live, self._state
        troubled = state.troubled_since(live.relied_on, since_s := live.revisions[-1].at_s)
        if state.now_s < live.plan.delivery_s:
            in_orbit = (node for node in troubled if not state.fleet.is_station(node))
            troubled = {node for node in in_orbit if state.detector.was_out(node, since_s, state.now_s)}
        is_overdue = state.now_s > live.plan.delivery_s + state.fleet.policy.repair.overdue_s
        may_be_slow = troubled and state.now_s >= live.plan.delivery_s and state.performance.spread > 0
        if is_overdue or may_be_slow or any(r.cause in REPAIRS and not r.about for r in live.revisions):
            troubled |= live.relied_on
        return troubled.union(*(r.about for r in live.revisions if r.cause != "outage"))

    def _to_displace(self, node: str, unbooked_mb: dict[str, float], until_s: float) -> list[RoomTaken]:
        now_s, free_mb = (
            self._state.now_s,
            self._state.fleet.capabilities[node].storage_mb - sum(unbooked_mb.values()),
        )
        rooms = {
            key: self._needed(key, node) for key, job in self._jobs.items() if node in job.live.relied_on
        }
        held_mb, known_s = self._state.stores.held_mb(node), self._state.stores.reported_s(node)
        words: list[RoomTaken] = []
        while (
            full_s := _first_full_s([r for own in rooms.values() for r in own], free_mb, now_s)
        ) <= until_s:
            needs_s = {
                key: max(room.start_s for room in needed)
                for key, own in rooms.items()
                if (needed := [room for room in own if room.start_s <= full_s < room.end_s])
                if sum(room.size_mb for room in needed) > held_mb.get(key, 0) + 1
                and unbooked_mb.keys() - {key}
            }
            if not needs_s:
                break
            ranks = (
                ((key, node) not in self._displaced, self._jobs[key].live.plan.uplink_s > now_s, need_s, key)
                for key, need_s in needs_s.items()
            )
            *_, need_s, key = max(ranks)
            rooms[key] = [_Room(0, tl.NEVER, held_mb.get(key, 0) - unbooked_mb.get(key, 0), True)]
            others = sorted(unbooked_mb.keys() - {key}, key=lambda by: (-unbooked_mb[by] - held_mb[by], by))
            takers = {by: tuple(sorted(self._causes(by))) for by in others[:_MOST_TAKERS]}
            words.append(RoomTaken(key, self._jobs[key].live.plan.revision, node, need_s, takers, known_s))
        return words

    def _needed(self, key: str, node: str) -> list[_Room]:
        """As `_rooms`, without the room of data that the store has since reported to be gone.

        A repair books all that the store's last report had, and what is on its way there. Whatever the plan does not
        still bring, has no more use for, or had there before a restart, is there only if the store reports it.
        """
        stores, job, rooms = self._state.stores, self._jobs[key], self._rooms(key, node)
        reported_s = stores.reported_s(node)
        left = [r for r in rooms if r.is_sunk and r.start_s < reported_s]
        if left and _brings_data(job.live.plan, node, reported_s):
            boot_s = self._state.detector.boot_s(node)
            left = [r for r in left if r.end_s > job.record.due_s or r.start_s < boot_s]
        held_mb, booked_mb = stores.held_mb(node).get(key, 0), sum(room.size_mb for room in left)
        share = held_mb / booked_mb if held_mb < booked_mb else 1
        smaller = {room: room._replace(size_mb=share * room.size_mb) for room in left}
        return [smaller.get(room, room) for room in rooms]

    def _rooms(self, key: str, node: str) -> list[_Room]:
        """Return what the job's plan needs of a store. Room that it only may have yet to vacate is left out."""
        reservations, resources = self._jobs[key].live.plan.reservations, self._ledger.resources
        if key not in self._unpacked or self._unpacked[key][0] is not reservations:
            rows = self._ledger.unpack(reservations)
            self._unpacked[key] = (
                reservations,
                rows[(rows[:, tl.PARTS] > 0) & (rows[:, tl.PURPOSE] != tl.VACATE)],
            )
        rows, number = self._unpacked[key][1], self._state.fleet.index[node]
        return [
            _Room(
                row.start_s,
                row.end_s,
                row.parts / resources.parts_per_mb.item(number),
                bool(row.flags & tl.SUNK),
            )
            for row in tl.from_array(rows[rows[:, tl.RESOURCE] == resources.first[STORE, number]])
        ]


def _brings_data(plan: Plan, node: str, after_s: float) -> bool:
    hops = (hop for transfer in plan.transfers for hop in transfer.route)
    return any(hop.to == node and hop.end_s > after_s for hop in hops) or any(
        task.node == node and task.start_s <= after_s < task.end_s for task in plan.tasks
    )


def _first_full_s(rooms: list[_Room], free_mb: float, from_s: float) -> float:
    """Return the first time from `from_s` at which `rooms` together take more than `free_mb`, or infinity."""
    ahead = [room for room in rooms if room.end_s > from_s]
    changes = [(max(r.start_s, from_s), r.size_mb) for r in ahead] + [(r.end_s, -r.size_mb) for r in ahead]
    for time_s, change_mb in sorted(changes):
        if (free_mb := free_mb - change_mb) < 0:
            return time_s
    return math.inf
