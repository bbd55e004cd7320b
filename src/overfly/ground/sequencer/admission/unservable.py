"""Finds the jobs that no plan could make sound, so that they are refused before they are planned."""

from datetime import timedelta

from overfly.imaging.extent import MAX_EMPTY_PIXELS_OF_A_JOB, check_pixel_sizes, empty_pixels
from overfly.imaging.grid import MAX_EMPTY_PIXELS
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job
from overfly.model.jobs.job_format import output_sizes_mb
from overfly.model.jobs.refusals import BadInput, LateBaseline, Refusal, TooManyEmptyPixels, WouldBeCoarser
from overfly.model.messaging.real_sizes import check_step_sizes
from overfly.model.ports import Clock, next_turn

_STEPS_PER_TURN = 64
"""The site's other work runs after so many steps are counted, each of which may have hundreds of tiles behind it."""


async def refusal_unplanned(job: Job, fleet: Fleet, start_s: float, clock: Clock) -> Refusal | None:
    """Return why a job that starts at `start_s` cannot be served whatever capacity there is, or None."""
    for step in job.steps:
        first_s = max(start_s, step.window_s(fleet.epoch)[0])
        if (
            step.baseline_s is not None
            and max([step.baseline_s, *(it[-1] for it in step.baseline_boxes)]) > first_s
        ):
            first = fleet.epoch + timedelta(seconds=int(first_s))
            return Refusal(LateBaseline(step.id, first, first_s))
    try:
        check_step_sizes(job.steps, output_sizes_mb(job, fleet), fleet)
        check_pixel_sizes(job, fleet)
    except InputError as error:
        return Refusal(BadInput(str(error)))
    empty, coarser = 0, None
    for number, pixels in enumerate(empty_pixels(job, fleet), 1):
        if pixels.own > MAX_EMPTY_PIXELS and not coarser:
            coarser = Refusal(WouldBeCoarser(pixels.step, round(pixels.own), MAX_EMPTY_PIXELS))
        empty += round(pixels.gone_over)
        if number % _STEPS_PER_TURN == 0:
            await next_turn(clock)
    if empty > MAX_EMPTY_PIXELS_OF_A_JOB:
        return Refusal(TooManyEmptyPixels(empty, MAX_EMPTY_PIXELS_OF_A_JOB))
    return coarser
