"""The events of ground control's own parts: its leader, shards, planners, job records and object store."""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec import UNSET, UnsetType

from overfly.model.events.event import Event


class Elected(Event):
    """A site has begun to lead."""

    level = "info"
    term: int
    jobs: int


class FollowingFailed(Event):
    """A bug has kept this site from following the leader's ledger for a while. It would be slower to take over."""

    level = "warning"
    detail: str


class ShardEvent(Event):
    shard: int
    epoch: int
    site: str


class ShardLost(ShardEvent):
    """A shard has ended, or has stopped answering."""

    level = "error"
    how: str


class ExchangeTimedOut(ShardEvent):
    """A shard has not said in time whether its jobs may be moved, so they keep their plans."""

    waited_ms: int


class ShardStarted(ShardEvent):
    jobs: int


class ShardReplaced(ShardStarted):
    """A new shard has the jobs of one that was lost."""

    level = "info"


class ShardMoved(ShardStarted):
    """A shard has handed its jobs to one at a better site."""

    level = "info"


class ShardResumed(ShardStarted):
    """A shard of the term before goes on under the new leader."""

    level = "info"
    kept: int
    """How many of its jobs it did not have to be sent again."""


class PlannerBorrowed(Event):
    """Another node has lent the leader its planners."""

    level = "info"
    lender: str
    workers: int


class PlannerReturned(Event):
    """The leader no longer has this node's planners."""

    level = "info"
    lender: str


class PlannerDied(Event):
    """A planner's process has ended, and is replaced."""

    level = "error"
    job: str | None


class PlannerHung(Event):
    """A planner has taken too long over this job, and is replaced."""

    level = "error"
    job: str


class PlannerFrozen(Event):
    """A planner's process is frozen, and is replaced."""

    level = "error"


class Archived(Event):
    """Ended jobs have moved from the job records into a segment of the archive."""

    segment: int
    jobs: int


class RecordsCreated(Event):
    """The sites have begun new, empty job records."""

    level = "warning"


class LossAccepted(Event):
    """An operator has let the fleet go on without lost job records, or without segments of the archive."""

    level = "warning"
    about: Sequence[str]
    segments: int | UnsetType = UNSET


class EtcdIdle(Event):
    """This site's etcd is not running, and its disk has the log up to this entry."""

    generation: int
    term: int
    index: int


class EtcdRecovering(Event):
    """This site builds the job records anew from the newest of the sites' `logs`."""

    level = "warning"
    generation: int
    logs: Mapping[str, Any]


class EtcdServing(Event):
    """This site's etcd serves the job records."""

    level = "info"


class EtcdNotServing(Event):
    """This site's etcd has stopped serving the job records."""

    level = "warning"


class EtcdStandingDown(Event):
    """This site stops its etcd, to join the others again."""

    outlook: str
    reason: str | UnsetType = UNSET


class EtcdJoinFailed(Event):
    """This site's etcd could not join the others."""

    level = "error"
    reason: str


class EtcdMembership(Event):
    """This site has changed the members of etcd."""

    level = "info"
    change: str
    site: str


class EtcdHandingOver(Event):
    """This site's etcd hands its leadership to another."""


class NarrowPath(Event):
    """Only some packets get through to this site."""

    level = "warning"
    site: str
    reason: str


class CertificateTaken(Event):
    """A site has begun to serve its API under the operator's certificate, or under a renewed one."""

    level = "info"
    names: list[str]
    expires: str


class CertificateUnusable(Event):
    """The operator's certificate for the API has expired, or its files have gone bad. The site keeps what it had."""

    level = "error"
    reason: str


class StoreFailing(Event):
    """A site cannot use the object store, or has stopped deleting there. The reason says which, and what to do."""

    level = "error"
    reason: str | None


class StoreWorking(Event):
    """A site can use the object store again."""

    level = "info"
    reason: str | None
