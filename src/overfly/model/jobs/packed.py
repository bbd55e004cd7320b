"""Lets a job's progress pass from its shard to a planner worker unread.

It is most of a request's bytes, and the sequencer, which lies between the two, has no use for it.
"""

from msgspec.structs import replace

from overfly.model import codec
from overfly.model.jobs.plan import InTheWay, PackedProgress, PlanRequest, Progress


def packed(request: PlanRequest) -> PlanRequest:
    if (progress := request.progress) is None:
        return request
    return replace(
        request, progress=None, packed=PackedProgress(codec.encode(progress), progress.plan.delivery_s)
    )


def unpacked(request: PlanRequest) -> PlanRequest:
    """Undo `packed`, also for the requests of the jobs that may make way."""
    if isinstance(moves := request.moves, InTheWay):
        request = replace(request, moves=replace(moves, requests=tuple(map(unpacked, moves.requests))))
    if request.packed is None:
        return request
    return replace(request, progress=codec.decode(request.packed.encoded, Progress), packed=None)
