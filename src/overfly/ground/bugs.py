"""An exception about one job, as data that can be logged and passed between the sequencer and a shard.

Such an exception is a bug, but must not stop the leader: the next one would meet it too, and no job would be served. It
is logged as a `failure` of kind `internal_error`, which `overfly check` and the tests never let pass, and that job
alone pays for it.
"""

import traceback

from overfly.model.codec import Extensible
from overfly.model.events.event import Log
from overfly.model.events.failures import InternalError

FRAMES_LOGGED = 8
"""How many of an exception's innermost frames are logged."""


class Bug(Extensible, frozen=True):
    name: str
    detail: str

    @classmethod
    def of(cls, error: Exception) -> "Bug":
        if isinstance(error, RemoteBug):
            return error.bug
        return cls(type(error).__name__, "".join(traceback.format_exception(error, limit=-FRAMES_LOGGED)))

    @property
    def reason(self) -> str:
        """What a client is told of a job that has failed for it."""
        return f"ground control could not follow it, for an error in Overfly itself ({self.name})"


def report_bug(log: Log, site: str, error: Exception) -> None:
    """Log a bug that a request has met."""
    log(InternalError([site], [], Bug.of(error).detail))


class RemoteBug(Exception):
    """The other end of the stream has met a bug as it worked on a request."""

    def __init__(self, bug: Bug) -> None:
        super().__init__(bug.detail)
        self.bug = bug
