"""Gives each strand of a scene to the overflight that gets it to the joiner soonest.

The survey's estimates set the order in which overflights are asked. One that turns out slower than its
estimate goes back in the queue, once, with its real time.
"""

import heapq
from typing import NamedTuple

import numpy as np

from overfly.planning.draft import Draft, Run
from overfly.planning.express import open_to
from overfly.planning.overflights import Scene
from overfly.planning.search import RELEASE_S
from overfly.planning.situation import Effort
from overfly.planning.survey import CAMERAS, FLIGHT, READY, Typical, choose, find_slots, gather
from overfly.planning.timeline import NEVER, Ints
from overfly.planning.work import Strand

_TOLERANCE_S = 45
"""An overflight is put back only if another promises to be this much sooner."""
BLOCK_LOTS = 3
"""The survey looks for room for this many lots in a row, so that it is not drawn to slivers of link time."""
SLOTS_EACH = 7
"""The most slots that are surveyed, per strand."""
_KEPT_SLOTS = 4
"""Times as many are kept for the trials to fall back on."""
_EARLY_SLOTS_EACH = 2
"""Later looks are not worked out once this many slots per strand are ready before any of theirs could be."""


class Scope(NamedTuple):
    """Where a survey gives up."""

    most_nodes: int = NEVER
    slack_s: int = NEVER
    """Behind the node that gathers first."""
    travel_s: int = NEVER
    """From a slot to a node."""


class SurveyedScene:
    def __init__(self, draft: Draft, scene: Scene, effort: Effort) -> None:
        self._draft, self._scene, self._strands, self._effort = draft, scene, scene.strands, effort
        self._looks: dict[int, dict[int, tuple[int, int]]] = {}

    def survey(self, goal: int, looks_s: int, limit_s: int, scope: Scope) -> None:
        """Looks are taken from the first `looks_s`, and from more of the effort's span only if they are needed."""
        draft, typical, count = self._draft, self._typical(), len(self._strands)
        strand_s = typical.capture_s + int(typical.steps_s.sum())
        last_s = min(limit_s, self._scene.covered_s + self._effort.looks_s)
        wanted = self._effort.breadth * (_EARLY_SLOTS_EACH * count + 4)
        while True:
            until_s = min(self._scene.handy_s(self._scene.covered_s + looks_s), last_s)
            flights = self._scene.overflights(until_s)
            self._flights = open_to(draft.situation, flights)
            draft.shortages[CAMERAS] += len(flights.satellite) - len(self._flights.satellite)
            slots = find_slots(draft.net, draft.books, self._flights, typical, limit_s, draft.shortages)
            if until_s == last_s or np.count_nonzero(slots[:, READY] <= until_s + strand_s) >= wanted:
                break
            looks_s *= 2
        self.enough_slots = len(slots) >= count
        surveyed = self._effort.breadth * (SLOTS_EACH * count + 8)
        self._slots = slots[: _KEPT_SLOTS * surveyed].tolist()
        net = draft.net._replace(most_nodes=min(scope.most_nodes, draft.net.most_nodes))
        self._gathering = gather(
            net,
            draft.books,
            self._flights,
            typical,
            slots[:surveyed],
            goal,
            limit_s,
            scope.slack_s,
            scope.travel_s,
        )
        self.soonest_s = self._gathering.soonest_s

    def _typical(self) -> Typical:
        draft, slot_s = self._draft, self._draft.shape.slot_s
        by_length = sorted(self._strands, key=lambda strand: sum(slot_s[step.id] for step in strand.steps))
        middle = by_length[len(by_length) // 2]
        lot_mb = float(draft.lots(middle.exports[0], draft.shape.pieces[middle.exports[0]])[1][0])
        return Typical(
            capture_s=slot_s[middle.capture.id],
            steps_s=np.array([slot_s[step.id] for step in middle.steps], np.int64),
            parts=draft.situation.parts(middle.size_mb if self._is_bulky(middle) else middle.capture.size_mb),
            export_mb=float(middle.export_mb),
            block_mb=lot_mb * (1 if self._effort.thorough else BLOCK_LOTS),
        )

    def _is_bulky(self, strand: Strand) -> bool:
        """Whether it books all its room at once, and not each output's as its step begins.

        After a fault a strand may outstay its booking. The spare share of a store absorbs a small one. A large one
        would stop the next strand's step, which then outstays its own.
        """
        fleet = self._draft.situation.fleet
        return strand.size_mb > fleet.satellite.storage_mb * fleet.settings.spare_storage_share

    def _hold(self, runs: list[Run], end_s: int | None = None) -> bool:
        draft = self._draft
        return all(draft.hold(run.node, draft.shape.size_mb[run.step], run.start_s, end_s) for run in runs)

    def _looks_of(self, flight: int) -> dict[int, tuple[int, int]]:
        """By strand."""
        if flight not in self._looks:
            spans_s = zip(
                self._flights.start_s[flight].tolist(), self._flights.end_s[flight].tolist(), strict=True
            )
            self._looks[flight] = {i: span_s for i, span_s in enumerate(spans_s) if span_s[0] != NEVER}
        return self._looks[flight]

    def choose(self, patience: float) -> tuple[Ints, Ints]:
        """By node: when to have the exports there, and for what tolls."""
        return choose(self._gathering, len(self._strands), patience)

    def place(self, joiner: int, enough_s: int, by_s: int, here_s: dict[str, int]) -> bool:
        """Books every strand, and notes in `here_s` when its exports can be read at the joiner."""
        estimates_s = self._estimates_s(joiner, enough_s)
        queue = [(times_s[0], flight, False) for flight, times_s in estimates_s.items()]
        heapq.heapify(queue)
        left = self._by_need(estimates_s)
        setbacks = 2 * len(left) + 6
        while left and queue and setbacks:
            _, flight, known = heapq.heappop(queue)
            seen = [i for i in left if i in self._looks_of(flight)]
            mark = self._draft.mark()
            chosen = next((i for i in seen if self._capture(flight, i)), None)
            arrival_s = NEVER if chosen is None else self._finish(chosen, joiner, enough_s, by_s, here_s)
            rival_s = queue[0][0] if queue else NEVER
            if chosen is None or arrival_s == NEVER:
                self._draft.undo(mark)
                setbacks -= chosen is not None
            elif not known and arrival_s > max(enough_s, rival_s) + _TOLERANCE_S:
                self._draft.undo(mark)
                heapq.heappush(queue, (arrival_s, flight, True))
            else:
                left.remove(chosen)
                enough_s = max(enough_s, arrival_s)
                times_s = estimates_s[flight] = estimates_s[flight][1:]
                heapq.heappush(queue, (max(arrival_s, times_s[0] if times_s else 2 * NEVER), flight, False))
        return not left

    def _estimates_s(self, joiner: int, enough_s: int) -> dict[int, list[int]]:
        """By overflight: when its slots would reach the joiner. Those not known to come last."""
        row = self._gathering.row[joiner]
        arrivals_s, tolls_s = self._gathering.arrivals_s[row].tolist(), self._gathering.tolls_s[row].tolist()
        in_time = sorted((tolls_s[i], time_s, i) for i, time_s in enumerate(arrivals_s) if time_s <= enough_s)
        # If more slots are soon enough than are needed, the dearer ones go behind the rest.
        for *_, i in in_time[len(self._strands) :]:
            arrivals_s[i] = enough_s + 1
        estimates_s: dict[int, list[int]] = {}
        for i, slot in enumerate(self._slots):
            known = i < len(arrivals_s) and arrivals_s[i] < NEVER
            estimates_s.setdefault(slot[FLIGHT], []).append(arrivals_s[i] if known else NEVER + slot[READY])
        return {flight: sorted(times_s) for flight, times_s in estimates_s.items()}

    def _by_need(self, estimates_s: dict[int, list[int]]) -> list[int]:
        """The strands that fewest of the likely overflights can see go first, and then the largest."""
        count = len(self._strands)
        likely = sorted((time_s, flight) for flight, times_s in estimates_s.items() for time_s in times_s)
        views = [self._looks_of(flight) for _, flight in likely[:count]]
        return sorted(range(count), key=lambda i: (sum(i in v for v in views), -self._strands[i].export_mb))

    def _capture(self, flight: int, strand: int) -> bool:
        node, step = int(self._flights.satellite[flight]), self._strands[strand].capture.id
        return self._draft.capture(step, node, *self._looks_of(flight)[strand]) is not None

    def _finish(self, index: int, joiner: int, enough_s: int, by_s: int, here_s: dict[str, int]) -> int:
        """Books what follows the capture just made. Returns when the exports are at the joiner, or NEVER."""
        draft, strand = self._draft, self._strands[index]
        at, shot = len(draft.runs) - 1, draft.runs[-1]
        made_s = {shot.step: shot.end_s}
        if not draft.compute((step.id for step in strand.steps), shot.node, made_s):
            return NEVER
        runs = draft.runs[at:]
        if self._is_bulky(strand):
            runs = [run._replace(start_s=shot.start_s) for run in runs]
        exports = [run for run in runs if run.step in strand.exports]
        working = [run for run in runs if run.step not in strand.exports]
        if shot.node == joiner:
            row = draft.mark().rows
            draft.runs[at] = shot._replace(working_rows=range(row, row + len(working)))
            if not self._hold(working):
                return NEVER
            here_s.update({step: made_s[step] for step in strand.exports})
            return max(made_s.values())
        if not self._hold(exports):
            return NEVER
        saved_s = arrival_s = 0
        for step in strand.exports:
            sent = draft.send(
                step, draft.shape.pieces[step], {shot.node: made_s[step]}, joiner, enough_s, by_s
            )
            if sent is None:
                return NEVER
            here_s[step] = sent.arrival_s + draft.situation.hop_guard_s
            saved_s, arrival_s = max(saved_s, sent.saved_s()), max(arrival_s, sent.arrival_s)
        return arrival_s if self._hold(working, saved_s + RELEASE_S) else NEVER
