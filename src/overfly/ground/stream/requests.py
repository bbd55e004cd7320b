"""A request on the stream between the sequencer and a shard, and the results that many requests share."""

from typing import ClassVar, Generic, TypeVar

from overfly.model.codec import Message
from overfly.model.jobs.job import Answer
from overfly.model.jobs.plan import Plan
from overfly.model.jobs.refusals import Refusal
from overfly.model.timeouts import HUNG_WALL_S

_Result = TypeVar("_Result", bound=Message | None)


class Verdict(Message, frozen=True):
    is_yes: bool


class Outcome(Message, frozen=True):
    """A plan, which is committed unless it is a trial's, or else why there is none."""

    plan: Plan | None = None
    refusal: Refusal | None = None


class Answered(Message, frozen=True):
    """The answer for a client."""

    answer: Answer


class Request(Message, Generic[_Result], frozen=True):
    """A message that is answered with a result of the given type."""

    patience_wall_s: ClassVar[float] = HUNG_WALL_S
    """If the sequencer has not answered for this long, the stream is stuck."""


QUEUED_WALL_S = 30 * HUNG_WALL_S
"""The patience of a request that queues for the planners."""
