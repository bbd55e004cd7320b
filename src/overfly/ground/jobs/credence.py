"""Decides how much of a report ground control believes, by holding it against its job.

- A node is believed about a step only if that step was its own to run.
- Anyone may hold pieces, but only of the job's own steps.

The rest is left out, and the report is not refused for it. An honest holder reports whatever it has been handed.
"""

from msgspec.structs import replace

from overfly.ground.network.messages import StationReport
from overfly.ground.records.schema import LiveJob
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Output
from overfly.model.messaging.messages import Holding, Report


class Credence:
    def __init__(self, fleet: Fleet, live: LiveJob) -> None:
        self.live, self._job, self._era = live, live.plan.job, live.plan.era
        self._tasks = {task.output: task for task in live.plan.tasks}
        self._counts = {task.output.step: fleet.piece_count(task.size_mb) for task in live.plan.tasks}
        """How many pieces each step's output has."""

    def of_report(self, node: str, report: Report) -> Report:
        """Return what is believed of a report from `node`."""
        has_had_work = node in self.live.relied_on
        if report.revision and report.era != self.live.plan.era:  # Its command is that of a forgotten job.
            report = replace(report, revision=0, on_plan=True, oversize_mb={}, cut_short_s={})

        def may_run(output: Output) -> bool:
            """An attempt that the plan no longer has may have been the work of any node that has had some."""
            task = self._tasks.get(output)
            return task.node == node if task else has_had_work and self._is_of_job(output)

        def of_its_steps(figures: dict[str, float]) -> dict[str, float]:
            return {step: f for step, f in figures.items() if has_had_work and step in self._counts}

        return replace(
            report,
            held=self._holdings(report.held),
            strays=self._holdings(report.strays),
            runs=tuple(run for run in report.runs if may_run(run.output)),
            saved=tuple(filter(self._is_of_job, report.saved)),
            dropped=tuple(filter(may_run, report.dropped)),
            detours=tuple(d for d in report.detours if self._is_piece(d.output, d.piece)),
            errors=tuple(error for error in report.errors if self._was_given(node, error.output)),
            behind=tuple(run for run in report.behind if may_run(run.output)),
            sending=tuple(s for s in report.sending if self._is_piece(s.output, s.piece)),
            cloudy=tuple(found for found in report.cloudy if has_had_work and self._has_limit(found[0])),
            oversize_mb=of_its_steps(report.oversize_mb),
            cut_short_s=of_its_steps(report.cut_short_s),
        )

    def of_station_report(self, report: StationReport) -> StationReport:
        arrivals = (
            arrival
            for arrival in report.arrivals
            if arrival.output.step == self.live.job.product
            and self._is_piece(arrival.output, max((*arrival.pieces, arrival.count - 1)))
        )
        return replace(report, arrivals=tuple(arrivals), spares=self._holdings(report.spares))

    def _was_given(self, node: str, output: Output) -> bool:
        """Return whether `node` was to run that attempt, by this plan or by one that a repair has replaced."""
        if task := self._tasks.get(output):
            return task.node == node
        return self._is_of_job(output) and any(
            (old.step, old.attempt, old.node) == (output.step, output.attempt, node)
            for old in self.live.replaced
        )

    def _holdings(self, holdings: tuple[Holding, ...]) -> tuple[Holding, ...]:
        return tuple(h for h in holdings if self._is_piece(h.output, max(h.pieces, default=0)))

    def _is_piece(self, output: Output, index: int) -> bool:
        """Every attempt at a step that has yielded anything has the same number of pieces."""
        return self._is_of_job(output) and index < self._counts[output.step]

    def _has_limit(self, output: Output) -> bool:
        return self._is_of_job(output) and self.live.job.step[output.step].max_cloud_percent is not None

    def _is_of_job(self, output: Output) -> bool:
        """None of a job's attempts is from before its first plan."""
        is_its_own = output.job == self._job and output.era == self._era
        return (
            is_its_own and output.attempt >= self.live.revisions[0].revision and output.step in self._counts
        )
