"""Finds where and when a product was captured, also if it was made of other jobs' products.

Only thinned histories are used. They are kept for ever, so no deletion or expiry changes the answer.
The answer has no input's key, since the caller may see the product without seeing the jobs behind it.
"""

from msgspec.structs import replace

from overfly.ground.records.registry import Expired, Registry
from overfly.model.errors import InputError
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Job

MAX_INPUTS = 512
"""How many `product` steps are followed for one answer."""


async def with_inputs(history: JobHistory, registry: Registry) -> JobHistory:
    """Return the thinned history, with the captures behind each `product` step in its place.

    Raise `InputError` unless all of them can be told.
    """
    own = history.thinned()
    steps, tasks = [own.job.step[task.step] for task in own.tasks], list(own.tasks)
    inputs = list(own.job.product_steps)
    for read in inputs:  # It grows by the inputs' own inputs.
        if len(inputs) > MAX_INPUTS:
            raise InputError(f"that product was made of over {MAX_INPUTS} others; give a time instead")
        found = await registry.history(read.job)
        found = found.history if isinstance(found, Expired) else found
        source = found.thinned() if isinstance(found, JobHistory) else None
        if source is None or source.record.job_id != read.source or not source.job.steps:
            raise InputError("the history of one of its inputs is lost; give a time instead")
        for task in source.tasks:
            step, name = source.job.step[task.step], f"input/{len(steps)}"
            steps.append(replace(step, id=name, outline=read.outline or step.outline))
            tasks.append(replace(task, step=name))
        inputs += [it for it in source.job.product_steps if it not in inputs]
    return JobHistory(own.record, Job(own.job.key, tuple(steps)), (), tuple(tasks), ())
