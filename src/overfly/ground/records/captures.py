"""Finds where and when the captures of a product were planned, also if it was made of other jobs' products.

That serves where the delivery lists none: those from before data format 11, and those of very many captures.

Only thinned histories are used. They are kept for ever, so no deletion or expiry changes the answer.
The answer has no input's key, since the caller may see the product without seeing the jobs behind it.
"""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from overfly.model.errors import InputError
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Job

MAX_INPUTS = 512
"""How many `product` steps are followed for one answer."""


async def with_inputs(
    history: JobHistory, history_of: Callable[[str], Awaitable[JobHistory | None]]
) -> JobHistory:
    """Return the thinned history, with the captures behind each `product` step in its place.

    Raise `InputError` unless all of them can be told.
    """
    own = history.thinned()
    steps, tasks = [own.job.step[task.step] for task in own.tasks], list(own.tasks)
    inputs = list(own.job.product_steps)
    for read in inputs:  # It grows by the inputs' own inputs.
        if len(inputs) > MAX_INPUTS:
            raise InputError(f"that product was made of over {MAX_INPUTS} others; give a time instead")
        source = found.thinned() if (found := await history_of(read.job)) else None
        if source is None or source.record.job_id != read.source or not source.job.steps:
            raise InputError("the history of one of its inputs is lost; give a time instead")
        for task in source.tasks:
            step, name = source.job.step[task.step], f"input/{len(steps)}"
            steps.append(replace(step, id=name, outline=read.outline or step.outline))
            tasks.append(replace(task, step=name))
        inputs += [it for it in source.job.product_steps if it not in inputs]
    return JobHistory(own.record, Job(own.job.key, tuple(steps)), (), tuple(tasks), ())
