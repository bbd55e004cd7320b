"""Follows the jobs whose products one job reads, and passes on what befalls them.

A fault that sets such a source back is a cause for its reader too. So the reader is named in a failure whenever the
source is, and whenever the source will miss the time or the site at which the reader's plan takes its product.
So it is if the source ends without a product. A source that has only been moved for an announced outage is no setback,
as long as the reader gets a new plan that is on time.
"""

import math
from collections.abc import Iterable, Iterator

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.reviews import Reviews
from overfly.ground.jobs.setbacks import Setbacks
from overfly.ground.records.schema import LiveJob
from overfly.model.jobs.plan import Output, Plan, Task
from overfly.model.jobs.sources import Source


class Supplies:
    def __init__(
        self, state: FleetState, telemetry: JobTelemetry, setbacks: Setbacks, reviews: Reviews
    ) -> None:
        self._state, self._telemetry, self._setbacks, self._reviews = state, telemetry, setbacks, reviews
        self._logged: set[tuple[str, tuple[str, ...]]] = set()
        self._harmful: set[Source] = set()
        """The moves after which the job has found no plan that is on time."""

    @property
    def no_product(self) -> str | None:
        """The reason with which the job must fail, if one of its sources has ended without a product."""
        return next((it.no_product for it in self._telemetry.sources.values() if it.no_product), None)

    def changed(self, sources: Iterable[Source], live: LiveJob) -> None:
        """Take in the sequencer's word. A source that is much sooner than was planned is good news."""
        news, policy = {source.key: source for source in sources}, self._state.fleet.policy
        self._telemetry.sources |= {it.id: news[it.job] for it in live.job.product_steps if it.job in news}
        gain_s = policy.stations.taking_s + policy.repair.min_gain_s
        if any(it.key in news and it.ready_s < task.start_s - gain_s for task, it in self._takings(live)):
            self._reviews.hope()

    def review(self, live: LiveJob) -> None:
        """Log what has newly set the sources back, and have the plan reviewed if one of them is late."""
        now_s, admitted_s = self._state.now_s, live.revisions[0].at_s
        for task, source in self._takings(live):
            awaits = source.no_product is None and self._telemetry.awaits_source(task, now_s)
            is_late = awaits or (source.is_delivered and source.ready_s > task.start_s)
            is_late &= not self.is_only_moved(source)
            is_set_back = is_late or source.set_back_s > admitted_s or source.no_product
            if is_set_back and (entry := (source.key, source.blamed)) not in self._logged:
                self._logged.add(entry)
                self._setbacks.pass_on(source)
            if awaits and not self.waits_for_plan(live):
                self._reviews.is_wanted = self._reviews.has_lost_for_good = True

    def is_only_moved(self, source: Source) -> bool:
        """Return whether the source keeps a plan that was made for an announced outage, and has done no harm."""
        return bool(source.moved_for) and self._state.now_s <= source.ready_s and source not in self._harmful

    def count_moves_as_setbacks(self, live: LiveJob) -> None:
        self._harmful.update(self.late(live))
        self.review(live)

    def late(self, live: LiveJob) -> list[Source]:
        """Return the sources for which the plan would wait in vain."""
        now_s = self._state.now_s
        return [source for task, source in self._takings(live) if self._telemetry.awaits_source(task, now_s)]

    def waits_for_plan(self, live: LiveJob) -> bool:
        """Return whether a source is late and has no plan, so that a new one for this job would only be a guess.

        A job with captures of its own cannot wait, since those may need a repair.
        """
        has_captures = any(task.target for task in live.plan.tasks)
        return not has_captures and any(source.lacks_plan for source in self.late(live))

    def holders_out_of_reach(self, live: LiveJob, due_by_s: float = math.inf) -> set[str]:
        """Return the sites of each delivered product that has yet to be taken, and whose sites are all down."""
        made = self._telemetry.made
        awaited = [
            it for task, it in self._takings(live) if task.start_s < due_by_s and task.output not in made
        ]
        down = self._state.down().keys() if awaited else set()
        return {site for it in awaited if it.is_delivered and down >= set(it.sites) for site in it.sites}

    def held_up_by_store(self, live: LiveJob) -> list[str]:
        """Return the keys of the sources of which a site says that it waits for the object store."""
        reports = self._telemetry.satellites
        return [
            source.key
            for task, source in self._takings(live)
            if task.node in reports and task.output in reports[task.node].behind
        ]

    def waits_for_input(self, live: LiveJob) -> bool:
        """Return whether the object store or sites that are down hold an input up, and no new plan could mend anything.

        It could if the job's own captures are not on their way, or if one of its plan's stations is silent or has
        restarted. Sites that are down cost one new plan, with which they are named.
        """
        state, latest = self._state, live.revisions[-1]
        holders = self.holders_out_of_reach(live, state.now_s)
        named = holders if holders.issubset(latest.about) else set()
        if not (named or self.held_up_by_store(live)):
            return False
        stations, silent = live.plan.nodes() & state.fleet.station_names, state.unreachable_stations()
        is_broken = any(it in silent or state.detector.boot_s(it) > latest.at_s for it in stations - named)
        return not is_broken and self._brings_own_inputs(live.plan)

    def _brings_own_inputs(self, plan: Plan) -> bool:
        """Return whether all that comes of the job's own captures is, or will be, where it meets the products."""
        if not any(task.target for task in plan.tasks):
            return True
        estimate, read = JobEstimate(self._state, plan, self._telemetry), set[Output]()
        for task in plan.tasks:
            if task.output.step in self._telemetry.sources or not read.isdisjoint(task.inputs):
                read.add(task.output)
                own = () if task.output in self._telemetry.made else set(task.inputs) - read
                if not all(estimate.will_hold(task.node, output) for output in own):
                    return False
        return True

    def _takings(self, live: LiveJob) -> Iterator[tuple[Task, Source]]:
        sources = self._telemetry.sources
        tasks = live.plan.tasks if sources else ()
        return ((task, sources[task.output.step]) for task in tasks if task.output.step in sources)
