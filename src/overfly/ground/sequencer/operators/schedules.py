"""Answers for the schedules of satellites and stations, a page at a time, and says which have changed.

Nothing is kept up to date until somebody asks. Each call then compares the saved plans with those that it last saw, and
counts a change for each node whose activities differ. A cursor has that count, and all else that a schedule follows
from: the term, the version of the fleet, how often the denials have changed, and the end of the span. None of those
ever goes back, and if any differs, all nodes count as changed. So a follower misses nothing, whichever leader it asks.
"""

import math
import zlib
from collections.abc import Iterator, Mapping
from functools import partial
from operator import attrgetter

import numpy as np
from msgspec import json

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.network.messages import AskSchedules
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.live_jobs import JOBS_PER_TURN, SavedJob
from overfly.ground.sequencer.mutex import Mutex
from overfly.model import codec
from overfly.model.jobs.job import Answer
from overfly.model.jobs.plan import Plan
from overfly.model.operations.schedule import Activity, Schedules, date_at
from overfly.model.ports import Clock, next_turn

_PER_PAGE = 2000
"""A page ends with the node that brings it to so many activities, where each node counts as ten more."""
_PER_TURN = 200


class ScheduleBook:
    def __init__(
        self, clock: Clock, state: FleetState, writer: FencedWriter, jobs: Mapping[str, SavedJob]
    ) -> None:
        self._clock, self._state, self._writer, self._jobs = clock, state, writer, jobs
        self._date, self._mutex = partial(date_at, state.fleet.epoch), Mutex(clock)
        self._plans: dict[str, Plan] = {}
        self._booked: dict[str, dict[Activity, None]] = {}
        """What those plans have each node do."""
        self._changes = 0
        self._changed: dict[str, int] = {}
        """The number of each node's latest change."""

    async def answer(self, asked: AskSchedules) -> Answer:
        """Answer with `Schedules`. Calls take turns, so that any number of them gets one share of the loop."""
        await self._writer.check()
        async with self._mutex.held_for_a_caller():
            await self._catch_up()
            return Answer(200, body=json.encode(await self._page(asked)))

    async def _catch_up(self) -> None:
        plans = {key: job.live.plan for key, job in self._jobs.items() if not job.record.ended}
        changed = [key for key in self._plans | plans if self._plans.get(key) is not plans.get(key)]
        for count, key in enumerate(changed, 1):
            old, new = (
                dict.fromkeys(self._bookings(some[key]) if key in some else ())
                for some in (self._plans, plans)
            )
            self._changes += 1
            self._changed |= {activity.node: self._changes for activity in old.keys() ^ new.keys()}
            for activity in old:
                del self._booked[activity.node][activity]
            for activity in new:
                self._booked.setdefault(activity.node, {})[activity] = None
            if count % JOBS_PER_TURN == 0:
                await next_turn(self._clock)
        self._plans = plans

    def _bookings(self, plan: Plan) -> Iterator[Activity]:
        for task in plan.tasks:
            if task.target:
                times = self._date(task.start_s), self._date(task.end_s)
                yield Activity(
                    task.node, "capture", *times, None, plan.job, task.output.step, *task.target.aim
                )
        for booked in (*plan.booked_passes(), *plan.unrecalled):
            times = self._date(booked.start_s), self._date(booked.end_s)
            yield Activity(booked.satellite, "booked_pass", *times, booked.station, plan.job)
            yield Activity(booked.station, "booked_pass", *times, booked.satellite, plan.job)

    async def _page(self, asked: AskSchedules) -> Schedules:
        """Each page has the span and the cursor of the first, so what changes meanwhile comes with the next call."""
        state, (first_cursor, _, last_node) = self._state, (asked.after or "").partition(":")
        hour = math.ceil(state.now_s / 3600 + asked.hours)
        hour = min(hour, int(first_cursor.split("-")[0])) if first_cursor else hour
        sources = self._writer.term, state.term.since_s, state.contacts.almanac.stamp, state.denied.changes
        basis = f"{hour}-{zlib.crc32(codec.encode(sources))}"
        known_basis, _, known = (asked.since or "").rpartition("-")
        since = int(known) if known_basis == basis else -1
        names = sorted(
            n for n in asked.nodes or state.fleet.names if n > last_node and self._changed.get(n, 0) > since
        )
        cursor, nodes, size, rested = first_cursor or f"{basis}-{self._changes}", {}, 0, 0
        for node in names:
            nodes[node] = self._of(node, 3600 * hour)
            if (size := size + 10 + len(nodes[node])) >= _PER_PAGE:
                break
            if size >= rested + _PER_TURN:
                rested = size
                await next_turn(self._clock)
        after = f"{cursor}:{max(nodes)}" if len(nodes) < len(names) else None
        return Schedules(self._date(state.now_s), self._date(3600 * hour), nodes, cursor, after)

    def _of(self, node: str, until_s: float) -> list[Activity]:
        state, now, until = self._state, self._date(self._state.now_s), self._date(until_s)
        booked = (one for one in self._booked.get(node, ()) if now < one.end and one.start < until)

        def is_denied(one: Activity) -> bool:
            satellite, station = sorted((node, one.peer or node), key=state.fleet.is_station)
            start_s, end_s = ((date - state.fleet.epoch).total_seconds() for date in (one.start, one.end))
            return state.denied.cover(satellite, station, start_s, end_s)

        activities = sorted((*self._passes(node, until_s), *booked), key=attrgetter("start"))
        return [one for one in activities if not (state.denied.denials and is_denied(one))]

    def _passes(self, node: str, until_s: float) -> Iterator[Activity]:
        """Yield a node's standing passes, without looking at each of its many crosslinks.

        The tables keep a node's passes for days after it has retired, but none of those takes place.
        """
        fleet, now_s = self._state.contacts.fleet, self._state.now_s
        number = fleet.index[node]
        for table in self._state.contacts.blocks(now_s, until_s):
            peer, start_s, end_s = (
                column[table.first[number] : table.first[number + 1]] for column in table[1:4]
            )
            is_listed = (
                (np.maximum(peer, number) >= len(fleet.satellites)) & (now_s < end_s) & (start_s < until_s)
            )
            for row in np.flatnonzero(is_listed).tolist():
                other = fleet.names[peer[row]]
                if not any(fleet.has_retired(end, end_s[row]) for end in (node, other)):
                    yield Activity(node, "pass", self._date(start_s[row]), self._date(end_s[row]), other)
