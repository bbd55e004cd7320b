"""The kinds of `failure` event.

The operator's log leaves out those of which one fault causes dozens, since the leader's `incident` events tell of them,
and those that variation and weather make part of every day.
"""

from collections.abc import Mapping, Sequence
from typing import Any, ClassVar

from msgspec import UNSET, UnsetType

from overfly.model.events.event import Event, Level


class Failure(Event, tag_field="kind"):
    """A node has noticed something go wrong with the nodes in `about`, which sets `jobs` back."""

    level: ClassVar[Level | None] = "warning"
    about: Sequence[str]
    jobs: Sequence[str]

    def line(self) -> tuple[str, dict[str, Any]]:
        kind, fields = super().line()
        return "failure", {"kind": kind, **fields}


class MissedContact(Failure):
    """A contact that was due did not open, or ended before its pieces had crossed."""

    level = None


class NodeDown(Failure):
    """Ground control has concluded that a node is down."""

    level = None


class StationSilent(Failure):
    """The leader has stopped hearing a station."""

    level = None


class PlanBroken(Failure):
    """The job's plan would deliver late or never, so it needs a repair."""

    level = None


class PlanSlipped(Failure):
    """The job's product is expected late, but by too little to be worth a repair."""

    level = None


class CopyLost(Failure):
    """An output of the job has lost its second copy."""

    level = None


class TransferLost(Failure):
    """A satellite has restarted with a product that was still to leave, and has lost its command or its slot."""

    level = None


class LostBooking(Failure):
    lost: Sequence[Mapping[str, object]]
    """The captures and contacts that cannot take place."""


class OrbitChanged(LostBooking):
    """A new version of the fleet has taken something that the job had booked."""


class PassDenied(LostBooking):
    """An operator has denied a pass that the job had booked."""


class RoomTaken(Failure):
    """Data of the job `by` is in the room that this job had booked in `store`."""

    store: str
    by: str
    known_s: float | UnsetType = UNSET
    """When the store last reported that data, unless it is the store itself that logs this."""


class InputSetBack(Failure):
    """The job reads the product of the job `by`, which has been set back, will be later than was planned, or has
    ended without a product.
    """

    level = None
    by: str


class InputUnreadable(Failure):
    """No site gives the product of the job `by`, which this job reads, and the object store does not answer."""

    by: str


class LinkTaken(Failure):
    """A piece has given its slot in a contact or on a line to data of the job `by`, which replaces a lost copy."""

    by: str
    peer: str
    start: float


class AdmissionHeldUp(Failure):
    """Faults at sites have delayed the job's admission enough to put its deadline at risk."""


class AdmissionInDoubt(Failure):
    """Faults at sites may have delayed the job's admission, but its client did not say for how long it had waited."""

    up_to_s: float


class CommandsHeldUp(Failure):
    """Faults at sites have delayed the write of a plan, so its commands leave later than it allows for."""


class DeliveryHeldUp(Failure):
    """The job's product is on the ground, but its delivery is overdue."""


class HoldUp(Failure):
    level = None
    job: str
    step: str
    attempt: int


class SlowStep(HoldUp):
    """A step has had its booked time without ending, or runs into a later slot."""

    start: float


class LargeOutput(HoldUp):
    """An output that is larger than its figure leaves a job without room in a store, or without a slot."""

    peer: str | UnsetType = UNSET
    start: float | UnsetType = UNSET
    """With `peer`, this names the contact in which the slot was lost."""
    sender: str | UnsetType = UNSET
    """The station from which the output was crossing the line to this one."""


class SlowContact(Failure):
    """A piece or a command has missed its slot in a contact that is below its rate."""

    level = None
    peer: str
    start: float
    revision: int | UnsetType = UNSET
    commanded: str | UnsetType = UNSET
    """For a command, this is the node that it was for, and `revision` is its plan."""


class Cloudy(Failure):
    """A capture has more cloud than its job allows."""

    level = None
    step: str
    attempt: int
    cloud_percent: float


class Overrun(Failure):
    """Work of this node's host was due `lag_s` ago, and was not done until now."""

    lag_s: float
    work: str
    """What was late. Only `timer`, the node's event loop, speaks for other jobs than those that are named."""
    step: str | UnsetType = UNSET
    in_shard: bool | UnsetType = UNSET
    """In a simulation, whether it was one of the site's shards that lagged."""
    until_s: float | UnsetType = UNSET
    """When a shard's lag ended, since its site may log it much later. Any other lag ends at the event's own time."""


class StepSuspended(Failure):
    """A step has stood still while its node was paused."""

    step: str


class StoreSuspended(Failure):
    """The node was paused while it wrote a piece, which is therefore durable too late to count."""


class PausedSender(Failure):
    """The node was paused with these jobs' pieces queued for a contact."""


class TaskFailure(Failure):
    step: str
    detail: str


class MissedAccessWindow(TaskFailure):
    """A capture could not begin while its target was in view."""


class SpoiledCapture(TaskFailure):
    """A capture was interrupted, or did not end while its target was in view."""


class BatteryLow(TaskFailure):
    """The battery cannot bear a capture or a step."""


class StoreFull(TaskFailure):
    """The store has no room for a step's output."""


class PiecesTooLarge(TaskFailure):
    """An output has outgrown the pieces that its plan has for it."""


class MixedLineage(TaskFailure):
    """A step's inputs come from different attempts of one earlier step, so it is not run."""


class OperationFailed(TaskFailure):
    """A step has raised an error, as when its plug-in fails or a scene cannot be read."""


class PlugInFailed(Failure):
    """Ground control has heard that a step of the job has raised an error at this node."""


class Corrupt(Failure):
    """A piece or a part of a product on this node's disk does not match its checksum."""


class BadBundle(Failure):
    """A peer has sent a bundle that cannot be read, or that cannot be true."""

    detail: str


class ProductOutOfReach(Failure):
    """No site that is up can give these jobs' products, but one that is down or cannot read may have them."""


class ProductLost(Failure):
    """No site has these jobs' products."""

    level = "error"


class ArchiveLost(Failure):
    """No site has a segment of the archive."""

    level = "error"


class WithReason(Failure):
    reason: str


class RecordsLost(WithReason):
    """The sites' disks do not have the job records, and an operator must decide how to go on."""

    level = "error"


class EtcdDied(WithReason):
    """This site's etcd has ended, or cannot be started."""


class Damaged(WithReason):
    """Something on this node's disk was damaged."""

    level = "error"


class CannotStart(WithReason):
    """A node ends each time that it is started, so its host goes on without it."""

    level = "error"


class CannotWrite(WithReason):
    """A disk is full, or gives errors."""

    level = "error"


class WrongFleet(WithReason, tag="fleet_changed"):
    """This site was started with another fleet than the job records have."""

    level = "error"


class InternalError(Failure):
    """A bug has been met in the handling of this job, or of one request."""

    level = "error"
    detail: str


class Crash(Failure):
    """A bug has ended one of this node's processes."""

    level = "error"
    error: str
