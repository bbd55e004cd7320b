"""Checks the limits on cloud against the captures themselves, each of which is made again and given to the mask.

- A `cloudy` event names a capture that was taken, that had a limit, and that really has the cloud that it says.
- A product rests on no capture that is over its limit, unless its job may deliver its best, and had a cloudy look.
- Where nothing else went wrong, that best is the clearest of the tile's captures.
"""

from collections.abc import Sequence
from functools import cache

from overfly.audit.context import Audit
from overfly.audit.events import Captured, Computed, Delivered, Failure, Output, Released
from overfly.audit.job_log import JobLog
from overfly.audit.products import shot_of
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule
from overfly.imaging.imager import Imager
from overfly.model.jobs.job import Job


def cloudy_looks(audit: Audit, log: JobLog) -> list[tuple[Failure, Captured]]:
    """Return the job's `cloudy` events that report an earlier capture as over its limit, each with that capture."""
    looks = []
    for failure in (failure for failure in audit.setbacks[log.key] if failure.kind == "cloudy"):
        capture = log.made.get(Output(str(failure.step), failure.attempt))
        if not (isinstance(capture, Captured) and log.job and capture.step in log.job.step):
            continue
        most = log.job.step[capture.step].max_cloud_percent
        if most is not None and failure.cloud_percent > most and capture.t <= failure.t + SKEW_S:
            looks.append((failure, capture))
    return looks


def is_excused_by_cloud(audit: Audit, log: JobLog) -> bool:
    """Return whether cloud explains why the job failed or was late.

    For a failure, the cloudy look must be the last word on its tile: no mask has passed that tile since.
    """
    for failure, capture in cloudy_looks(audit, log):
        passed = any(
            capture.step in mask.inputs and failure.t < mask.t < log.ended_s for mask in log.all(Computed)
        )
        if failure.t <= log.ended_s + SKEW_S and (
            failure.t <= log.due_s if log.ending == "delivered" else not passed
        ):
            return True
    return False


def check_cloud(audit: Audit, logs: Sequence[JobLog]) -> None:
    imager = cache(lambda: Imager(audit.fleet))
    for log in logs:
        events = [failure for failure in audit.setbacks[log.key] if failure.kind == "cloudy"]
        if len(events) > len(cloudy_looks(audit, log)):
            audit.flag(Rule.CLOUD, f"job {log.key}: a `cloudy` event names no capture that was over a limit")
        has_limit = log.job and any(step.max_cloud_percent is not None for step in log.job.steps)
        if log.job and has_limit and (wrong := _wrong_cloud(audit, imager(), log, log.job)):
            audit.flag(Rule.CLOUD, f"job {log.key}: {wrong}")


def _wrong_cloud(audit: Audit, imager: Imager, log: JobLog, job: Job) -> str | None:
    def true_percent(capture: Captured) -> float:
        step = job.step[capture.step]
        return imager.cloud_in(imager.capture(shot_of(capture, step), step.size_mb, product=False))

    looks = cloudy_looks(audit, log)
    for failure, capture in looks:
        if (percent := true_percent(capture)) != failure.cloud_percent:
            return f"{capture.output} has {percent:g}% cloud, but {failure.node} logged {failure.cloud_percent:g}%"
    accepted = {
        Output(*attempt) for delivery in log.all(Delivered)[:1] for attempt in delivery.attempts.items()
    }
    is_undisturbed = not audit.outages.all and len(looks) == len(audit.setbacks[log.key])
    for capture in (capture for capture in log.all(Captured) if capture.output in accepted):
        most = job.step[capture.step].max_cloud_percent if capture.step in job.step else None
        if most is None or (percent := true_percent(capture)) <= most:
            continue
        found = [failure.cloud_percent for failure, other in looks if other.step == capture.step]
        if job.if_cloudy == "fail" or not found:
            return (
                f"its product rests on {capture.output}, which has {percent:g}% cloud and may have {most:g}%"
            )
        if is_undisturbed and percent > min(found) and not _was_evicted(log, looks, capture.step, min(found)):
            return f"its product rests on {capture.output}, with {percent:g}% cloud, but another had {min(found):g}%"
    return None


def _was_evicted(log: JobLog, looks: list[tuple[Failure, Captured]], step: str, percent: float) -> bool:
    """Return whether the tile's look with `percent` of cloud was kept at first, and later gave way in a full store."""
    failure, capture = next(
        look for look in looks if (look[1].step, look[0].cloud_percent) == (step, percent)
    )
    return any(
        e.output == capture.output and failure.t + SKEW_S < e.t < log.ended_s for e in log.all(Released)
    )
