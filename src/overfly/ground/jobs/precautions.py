"""What one job's broken repairs have shown, so that its next plan does not break in the same way.

A repair rests on guesses: that a satellite which no witness has missed is up, that a store has the room which the
ledger shows, and that relays still have their trails. A guess that has proved wrong is not made again.
"""

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import TRIES, JobTelemetry
from overfly.ground.records.schema import LiveJob
from overfly.model.jobs.plan import Copy, Output, Progress


class Precautions:
    """The satellites and the copies that one job's further plans do without."""

    def __init__(self, state: FleetState, telemetry: JobTelemetry) -> None:
        self._state, self._telemetry = state, telemetry
        self._silent_s: dict[str, float] = {}
        """The satellites that are avoided until they are heard from after this time."""
        self._full_mb: dict[str, float] = {}
        """The satellites that are avoided while their stores hold more than this."""
        self._full_disks: set[str] = set()
        """The stations that are avoided while their disks are full, though they have the job's inputs."""
        self._refusing: set[str] = set()
        """The full stations that have broken two plans in a row, as they do if they refuse the job's pieces."""
        self._avoids_refusing = True
        self._guessed: set[tuple[Output, str]] = set()
        """The copies in relays' trails that repairs have been offered."""
        self.trusts_trail = True
        self._yields_to_lone_pieces = True
        self._errors_overlooked = 1
        """So many errors that may pass cause no node to be avoided. After the first, the same node is the cheapest."""

    def learn(self, live: LiveJob, blamed: set[str], progress: Progress) -> None:
        """Note which guesses of the job's plan have proved wrong, before a planner is given its `progress`.

        The nodes in `blamed` have broken it. Once one relay has lacked its trail, others are likely to be as full.
        """
        self._note_silent(live, blamed)
        self._note_full(live)
        self._refusing |= blamed.intersection(live.revisions[-1].about)
        self._refusing &= self._state.membership.full if self._avoids_refusing else set()
        guessed = (copy for copy in live.plan.copies if (copy.output, copy.node) in self._guessed)
        self.trusts_trail = self.trusts_trail and not any(map(self._was_shed, guessed))
        self._guessed.update((copy.output, copy.node) for _, copy in progress.trail)

    def to_avoid(self, progress: Progress, *, is_lenient: bool) -> set[str]:
        """Return the nodes to do without. With `is_lenient`, failing to read a scene is no reason for that."""
        failing, stranded = set() if is_lenient else self._failing(), self._telemetry.holders.stranded
        return {
            *self._silent_s,
            *self._full_mb,
            *self._full_disks,
            *self._refusing,
            *self._unable(progress),
            *stranded,
            *failing,
        }

    def crowded_out(self) -> frozenset[str]:
        """Return the satellites whose links are left to their lone pieces, unless no repair can do without them."""
        return self._state.stores.crowded_out() if self._yields_to_lone_pieces else frozenset()

    def _unable(self, progress: Progress) -> set[str]:
        """Return the stations that could not read the product, unless the plan may need the pieces that they have."""
        state, unable = self._state, self._telemetry.unable
        if not unable or not self._telemetry.holders.is_product_on_ground:
            return unable
        copies = [copy for copy in progress.copies if copy.output == progress.plan.tasks[-1].output]
        in_orbit = (c for c in copies if not state.fleet.is_on_ground(c.node) and c.ready_s <= state.now_s)
        spare = {piece for copy in in_orbit for piece in copy.pieces}
        return unable if spare and all(spare.issuperset(copy.pieces) for copy in copies) else set()

    def relent(self) -> bool:
        """Allow one more try on nodes that are avoided, now that a repair is refused. Return whether there were any."""
        if self.crowded_out():
            self._yields_to_lone_pieces = False
        elif self._refusing:
            self._refusing, self._avoids_refusing = set(), False
        elif self._failing():
            self._errors_overlooked = len(self._telemetry.failed_on)
        elif (
            self._telemetry.unable or self._telemetry.holders.stranded
        ) and not self._telemetry.holders.is_product_on_ground:
            self._telemetry.unable.clear()
            self._telemetry.holders.stranded.clear()
        else:
            return False
        return True

    @property
    def may_relent_for_time(self) -> bool:
        """Whether nodes that could not read a scene are avoided, and each step has tries to spare for them."""
        most_tries = max(map(len, self._telemetry.passing_errors.values()), default=0)
        return bool(self._failing()) and most_tries < TRIES // 2

    def _failing(self) -> set[str]:
        """Return the nodes to avoid because they could not read a scene, which may be so only on their hosts."""
        failed_on = self._telemetry.failed_on
        return set(failed_on.values()) if len(failed_on) > self._errors_overlooked else set()

    def _was_shed(self, copy: Copy) -> bool:
        report = self._telemetry.satellites.get(copy.node)
        if report is None or not report.boot_s < copy.ready_s < report.at_s:
            return False
        return not set(copy.pieces).issubset(self._telemetry.holders.pieces(copy.node, copy.output))

    def _note_silent(self, live: LiveJob, blamed: set[str]) -> None:
        """Note the satellites that are blamed a third time in a row, and have not been heard from since the first."""
        state, last = self._state, live.revisions[-2:]
        if len(last) == 2 and all(revision.cause == "plan_broken" for revision in last):
            used = (task.node for task in live.plan.tasks if not state.fleet.is_station(task.node))
            silent = blamed.intersection(used, *(revision.about for revision in last))
            self._silent_s = dict.fromkeys(silent, last[0].at_s) | self._silent_s
        self._silent_s = {node: s for node, s in self._silent_s.items() if state.detector.heard_s(node) < s}

    def _note_full(self, live: LiveJob) -> None:
        """Note the nodes that have dropped a step, and by their latest word still have no room for its output.

        The ledger does not know of other jobs' pieces that are stranded there on their way.
        """
        state, fleet, plan = self._state, self._state.fleet, live.plan
        dropped = self._telemetry.dropped - self._telemetry.made
        cloudy = {look for look in self._telemetry.cloudy if look.step not in live.settled}
        # A mask that has found too much cloud did not lack room, and its satellite may hold the look to settle for.
        for task in (
            t for t in plan.tasks if t.output in dropped and cloudy.isdisjoint((t.output, *t.inputs))
        ):
            if fleet.is_station(task.node):
                self._full_disks.add(task.node)
            elif state.detector.boot_s(task.node) <= task.issued_s:
                self._full_mb[task.node] = fleet.capabilities[task.node].storage_mb - task.size_mb
        self._full_disks &= state.membership.full
        self._full_mb = {node: mb for node, mb in self._full_mb.items() if state.stores.used_mb(node) > mb}
