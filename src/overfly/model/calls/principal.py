"""The identity behind a request.

An analyst may access the jobs that they submitted, and an operator everything. An observer may watch the fleet and
read every job's record, but gets no product and changes nothing.
"""

from typing import Annotated, Literal, Protocol

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import force_setattr, replace

from overfly.model.codec import Extensible

Role = Literal["analyst", "observer", "operator"]
_MOST = 10**9
_Amount = Annotated[int, Meta(ge=0, le=_MOST)]


class Quota(Extensible, frozen=True):
    """The limits on how much work one analyst may have under way at a time."""

    jobs: _Amount = 100
    capture_gb: _Amount = 1000
    """The limit, in GB, on the data of the analyst's jobs that are under way.

    A job counts as the size of its captures, or of what its steps make of them where that is more: see `peak_data_mb`.
    """

    @property
    def has_share_of_storage(self) -> bool:
        """Whether the limit on data is a fair share of the fleet's storage, and no fixed amount."""
        return self.capture_gb == _MOST

    def __str__(self) -> str:
        data = "a fair share of storage" if self.has_share_of_storage else f"{self.capture_gb:,} GB"
        return f"{self.jobs:,} jobs and {data}"


DEFAULT_QUOTA = Quota(jobs=10_000, capture_gb=_MOST)
"""What a new token gets. It leaves an analyst to the fair shares, which grow with the fleet and with its idle time."""


class QuotaChange(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """New values for some of a quota's limits."""

    jobs: _Amount | None = None
    capture_gb: _Amount | None = None

    def applied_to(self, quota: Quota) -> Quota:
        return replace(
            quota,
            jobs=quota.jobs if self.jobs is None else self.jobs,
            capture_gb=quota.capture_gb if self.capture_gb is None else self.capture_gb,
        )


class Owned(Protocol):
    """A job's record, or an order."""

    @property
    def owner(self) -> str: ...


class Principal(Extensible, frozen=True):
    name: str
    role: Role
    quota: Quota | None = None
    """The limits on the caller's jobs. An analyst gets the default quota if none is given. Other roles have none."""
    team: str | UnsetType = UNSET
    """The analysts of one team share their jobs, products, orders and webhooks, and one quota."""
    is_expedited: bool | UnsetType = UNSET
    """The order desk sets this for the parts of an expedited order, which no fair share holds back. No token has it."""
    merges_cells: bool | UnsetType = UNSET
    """Whether the job that is submitted may read the products of `POOL`. Only an order desk says so, and no token."""

    def __post_init__(self) -> None:
        if self.sees_all and self.team is not UNSET:
            raise ValueError(f"team: an {self.role} is in none; leave it out, or make an analyst's token")
        if self.sees_all and self.quota is not None:
            raise ValueError(
                f"quota: an {self.role}'s token has none; leave it out, or make an analyst's token"
            )
        if not self.sees_all and self.quota is None:
            force_setattr(self, "quota", DEFAULT_QUOTA)

    @property
    def is_operator(self) -> bool:
        return self.role == "operator"

    @property
    def sees_all(self) -> bool:
        """Whether this is an operator or an observer, who may watch the whole fleet and everybody's jobs."""
        return self.role != "analyst"

    @property
    def is_read_only(self) -> bool:
        return self.role == "observer"

    @property
    def signature(self) -> str:
        """The name in the audit trail. The first token has none of its own, and no other's can have brackets."""
        return self.name or "(first token)"

    @property
    def owner(self) -> str:
        """The name to which the caller's jobs and orders belong. No token's name has a colon."""
        return f"team:{self.team}" if self.team else self.name

    @property
    def owners(self) -> frozenset[str]:
        """The names under which things are the caller's own. Whoever has joined a team keeps what they had before."""
        return frozenset((self.owner, self.name))

    def may_see(self, record: Owned) -> bool:
        return self.sees_all or record.owner in self.owners

    def may_merge(self, record: Owned) -> bool:
        """Return whether a job of the caller's may have this one's product as an input."""
        return self.may_see(record) or (bool(self.merges_cells) and record.owner == POOL.owner)


TOKENS = "tokens"
"""The key in the job records that every change to a token or a quota writes."""
FIRST_OPERATOR = Principal("", "operator")
"""The operator who holds the token that the fleet was started with. No other token can have an empty name."""
POOL = Principal("fleet:pool", "operator")
"""The owner of the shared tiles. No token's name has a colon."""
