"""When products and jobs expire, and how a job's record shows that its product has been removed.

An operator's *policy* says how long things are kept. It moves the *horizon*, which never moves back: whatever ended
before the horizon has expired. So one write expires any number of jobs, and a longer policy brings nothing back.
Only a product that a job under way reads outlasts the horizon, and its own job with it. They expire once no such
reader is left, and the policy that holds then does not keep the product.

An expired job keeps its record, and so its key and its status. It leaves the lists, and loses its history.
"""

from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from overfly.model.codec import Extensible
from overfly.model.jobs.job import JobRecord

DELETED, EXPIRED = "deleted", "expired"
"""The values of `JobRecord.removed`."""

_DAY_S = 86_400
_Days = Annotated[float, Meta(gt=0, le=36_525)]


class Horizon(Extensible, frozen=True):
    """The mission times before which a job must have ended for its product, and for the job itself, to have expired."""

    products_s: float = 0.0
    jobs_s: float = 0.0
    spared: frozenset[str] = frozenset()
    """The jobs whose products were being read when the horizon passed them, and have not expired since."""

    def merged(self, other: "Horizon") -> "Horizon":
        """Return what two sightings of one fleet's horizon show together: the later times, and what is still spared."""
        products_s, jobs_s = max(self.products_s, other.products_s), max(self.jobs_s, other.jobs_s)
        spared = frozenset.intersection(*(it.spared for it in (self, other) if it.products_s == products_s))
        return replace(self, products_s=products_s, jobs_s=jobs_s, spared=spared)

    def covers_product(self, record: JobRecord) -> bool:
        return self.has_passed(record) and record.key not in self.spared

    def has_passed(self, record: JobRecord) -> bool:
        return record.ended_s is not None and record.ended_s < self.products_s

    def covers_job(self, record: JobRecord) -> bool:
        return self.has_passed_job(record) and record.key not in self.spared

    def has_passed_job(self, record: JobRecord) -> bool:
        return record.ended_s is not None and record.ended_s < self.jobs_s

    def has_removed(self, record: JobRecord) -> bool:
        """Return whether nothing may be kept of a job's product, even if it was never delivered."""
        return record.removed is not None or self.covers_product(record)

    def shown(self, record: JobRecord) -> JobRecord:
        """Return a stored record as clients are to see it, which says so if its product has expired."""
        has_expired = record.delivery and not record.removed and self.covers_product(record)
        return replace(record, removed=EXPIRED) if has_expired else record


class ExpiryPolicy(Extensible, frozen=True):
    """For how many mission days after a job's end its product is kept, and the job itself. None is for ever."""

    products_days: _Days | None = None
    jobs_days: _Days | None = None

    def __post_init__(self) -> None:
        if self.jobs_days is not None and (self.products_days is None or self.products_days > self.jobs_days):
            raise ValueError(
                "a job cannot expire before its product; give `products_days`, at most `jobs_days`"
            )

    def __str__(self) -> str:
        products, jobs = (
            f"{days:g} days" if days else "ever" for days in (self.products_days, self.jobs_days)
        )
        return f"products are kept for {products}, and jobs for {jobs}"

    def horizon_at(self, now_s: float) -> Horizon:
        kept_days = self.products_days, self.jobs_days
        products_s, jobs_s = (max(0.0, now_s - days * _DAY_S) if days else 0.0 for days in kept_days)
        return Horizon(products_s, jobs_s)


class ExpiryChange(Struct, frozen=True, forbid_unknown_fields=True):
    """What an operator sends to replace the policy. What is left out is kept for ever."""

    products_days: _Days | None = None
    jobs_days: _Days | None = None
    dry_run: bool = False
    """Whether only to count what would expire at once."""

    def __post_init__(self) -> None:
        self.policy()

    def policy(self) -> ExpiryPolicy:
        return ExpiryPolicy(self.products_days, self.jobs_days)


class Expiring(Extensible, frozen=True):
    """What a policy would expire at once."""

    products: int
    size_mb: float
    """The modelled size of those products."""
    jobs: int
    is_estimate: bool
    """Whether the archive is so large that only an even sample of it was counted."""


class ExpiryStatus(Extensible, frozen=True):
    """The policy, and what has expired so far. After a dry run it has the policy that was tried, and `would_expire`."""

    policy: ExpiryPolicy
    expired_before: Horizon
    would_expire: Expiring | None = None
