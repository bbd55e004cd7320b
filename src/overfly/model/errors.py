"""Errors that a person can act on."""

NO_SUCH_PAGE = "there is no such page"
"""The reason of a 404 for a path that a site does not serve. Unlike any other 404, it says nothing about the fleet."""


class OverflyError(Exception):
    """An error that is shown to the user without a traceback. Its message says what is wrong and how to fix it."""


class InputError(OverflyError):
    """A fleet file, job, workload or fault line is wrong."""


class Forbidden(InputError):
    """The token may not do this, as when a key is somebody else's."""


class SceneUnreadable(OverflyError):
    """One of the user's scenes, or the weather, could not be read. That may pass, or be so on only one host."""


class Refused(OverflyError):
    """A request was refused: the job cannot be admitted, its key is taken, or its status does not allow the call."""

    def __init__(
        self,
        reason: str,
        earliest_deadline_s: float | None = None,
        retry_after_s: float | None = None,
        retry_after_wall_s: int | None = None,
        limit: str | None = None,
    ) -> None:
        super().__init__(reason)
        self.limit = limit
        """Which limit was reached, if that is the reason. It is `paused` while an operator has paused admission."""
        self.earliest_deadline_s = earliest_deadline_s
        """The shortest `deadline_s` that would have been admitted, if one is known."""
        self.retry_after_s = retry_after_s
        """If the fleet is too busy for now: the mission seconds to wait before submitting the job again."""
        self.retry_after_wall_s = retry_after_wall_s
        """The same wait by the client's own clock. It is shorter if the fleet runs faster than real time."""


class Outdated(Refused):
    """A change was asked for on a version that is no longer the latest, and was not made."""


class NotFound(OverflyError):
    """No such job was ever admitted, or it has no product."""


class NoSuchJob(NotFound):
    """No job with this key was ever admitted."""


class Gone(NotFound):
    """A product has been deleted or has expired, or a job's history has expired. It never comes back."""


class NoAnswer(OverflyError):
    """No control site answered in time. A submission may have been admitted anyway, and is safe to send again."""


class NotRunning(NoAnswer):
    """No control site could even be reached. After any other `NoAnswer`, some site is running."""


class Unavailable(Exception):
    """A service, such as the replicated store, did not answer in time. A write may or may not have taken effect."""


class Unreadable(Unavailable):
    """A disk answered a read with an error. That may pass, so it does not show that the bytes are lost."""
