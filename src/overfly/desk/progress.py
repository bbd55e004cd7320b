"""How an order moves on. Each function returns the order as it is after one event. No I/O.

- A part's job has a key that follows from the order alone, and ground control admits a key once. So a job is made once,
  however many desks submit it, and however often.
- A part only moves forward, and one that has ended never changes. One that ends without a product has a reason.
- A try can be held up for any time, so a job may be admitted after its part was given up. That job is cancelled.
"""

import hashlib
import re
from collections.abc import Sequence
from datetime import datetime, timedelta

from msgspec.structs import replace

from overfly.model.job import UNDER_WAY, ErrorBody, JobRecord
from overfly.orders.order import Order, OrderStatus, Part, StandingOrder
from overfly.orders.parts import Cut
from overfly.orders.recipes import Terms

LONGEST_WAIT = timedelta(days=3)
"""How long a part waits to be admitted, unless its order's terms say."""
_STAGES = ("waiting", *UNDER_WAY)
_JOB_KEY = re.compile(r"(.+)\.[0-9a-f]{8}\.[0-9]{1,3}")


def new_order(
    key: str, owner: str, recipe: str, terms: Terms, fingerprint: str, cuts: Sequence[Cut], now: datetime
) -> Order:
    # Nobody who does not know the order can guess this, and so take the keys of its jobs.
    tag = hashlib.sha256(f"{owner}/{key}/{fingerprint}".encode()).hexdigest()[:8]
    parts = (Part(f"{key}.{tag}.{n}", "waiting", cut.bbox, cut.area_km2) for n, cut in enumerate(cuts, 1))
    waits_until = terms.window[1] if terms.window else now + LONGEST_WAIT
    if terms.start == "now":
        waits_until = min(waits_until, now + timedelta(seconds=terms.deadline_s))
    return Order(key, "under_way", owner, recipe, terms, fingerprint, now, waits_until, tuple(parts))


def order_for_period(standing: StandingOrder, cuts: Sequence[Cut], now: datetime) -> Order:
    """Return the order for the next period of a standing order. One that is skipped has ended, and says why."""
    period = standing.next
    assert period is not None
    key, terms = (
        f"{standing.key}@{period.opens:%Y%m%dT%H%M%SZ}",
        replace(standing.terms, window=(period.opens, period.closes)),
    )
    order = new_order(key, standing.owner, standing.recipe, terms, standing.fingerprint, cuts, period.opens)
    order = replace(order, standing=standing.key)
    if standing.status == "paused":
        skipped = (
            replace(part, status="cancelled", reason="its standing order was paused") for part in order.parts
        )
        return _with_parts(cancelling(order), tuple(skipped), now)
    return order


def order_key_of(job_key: str) -> str:
    """Return the key of the only order of which this job can be a part, or "" if there can be none."""
    return found[1] if (found := _JOB_KEY.fullmatch(job_key)) else ""


def with_jobs(order: Order, records: Sequence[JobRecord], epoch: datetime, now: datetime) -> Order:
    """Take in some jobs' records, which may be out of date, or be of other orders."""
    latest = {record.key: record for record in records}

    def following(part: Part) -> Part:
        record = latest.get(part.job)
        if (
            record is None
            or part.ended
            or (not record.ended and record.status in _STAGES[: _STAGES.index(part.status)])
        ):
            return part
        expected = epoch + timedelta(seconds=round((record.delivery and record.ended_s) or record.expected_s))
        reason = (
            record.reason or f"its job was {record.status}"
            if record.status in ("failed", "cancelled")
            else None
        )
        return replace(part, status=record.status, reason=reason, expected=expected)

    return _with_parts(order, tuple(map(following, order.parts)), now)


def is_stray(order: Order, record: JobRecord) -> bool:
    """Return whether a job is under way although its part was given up."""
    return not record.ended and any(
        part.job == record.key and part.ended and not part.expected for part in order.parts
    )


def with_refusal(order: Order, number: int, refusal: ErrorBody, now: datetime) -> Order:
    """Take in that a part was not admitted. It waits if the cause will pass, or may be the order's other jobs."""
    if holds_up_all(refusal):
        return held_up(order, refusal.reason, now)
    if (part := order.parts[number]).status != "waiting":
        return order
    may_pass = refusal.refused and any(other.status in UNDER_WAY for other in order.parts)
    part = replace(part, status="waiting" if may_pass else "failed", reason=refusal.reason)
    return _with_parts(order, (*order.parts[:number], part, *order.parts[number + 1 :]), now)


def holds_up_all(refusal: ErrorBody) -> bool:
    """Return whether a refusal is for a limit or a load that will pass, which the next part would meet too."""
    return refusal.limit is not None or refusal.retry_after_s is not None


def held_up(order: Order, reason: str, now: datetime) -> Order:
    parts = (replace(part, reason=reason) if part.status == "waiting" else part for part in order.parts)
    return _with_parts(order, tuple(parts), now)


def cancelling(order: Order) -> Order:
    return order if order.ended else replace(order, status="cancelling")


def without_unwanted(order: Order, now: datetime) -> Order:
    """Give up the parts that are still waiting, if the order is being cancelled or their time is over."""

    def given_up(part: Part) -> Part:
        if order.status == "cancelling":
            return replace(part, status="cancelled", reason="its order was cancelled")
        why = part.reason or "the order desk or ground control was too busy, or out of service"
        return replace(
            part, status="failed", reason=f"not admitted by {order.waits_until:%Y-%m-%d %H:%M %Z}: {why}"
        )

    if order.status != "cancelling" and now < order.waits_until:
        return order
    return _with_parts(
        order, tuple(given_up(it) if it.status == "waiting" else it for it in order.parts), now
    )


def _with_parts(order: Order, parts: tuple[Part, ...], now: datetime) -> Order:
    if parts == order.parts:
        return order
    missing = [part for part in parts if part.status != "delivered"]
    share = 1 - sum(part.area_km2 for part in missing) / sum(part.area_km2 for part in parts)
    order = replace(order, parts=parts, share_covered=share)
    if not all(part.ended for part in parts):
        return order
    if not missing:
        return replace(order, status="delivered", ended=now)
    status: OrderStatus = "partly_delivered" if len(missing) < len(parts) else "failed"
    reason = f"no product for {len(missing)} of {len(parts)} parts; for the first, {missing[0].reason}"
    return replace(
        order, status="cancelled" if order.status == "cancelling" else status, reason=reason, ended=now
    )
