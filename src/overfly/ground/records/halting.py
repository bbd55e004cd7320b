"""Keeps an order that may have been cancelled, or carried out already, from making more jobs.

Each function takes an entry of the order desk's books, and returns it halted, or None if it would make no job as it is.
The types have only those fields of `orders/order.py` that this needs, and keep the others.
"""

from msgspec.structs import replace

from overfly.model import codec

_REASON = (
    "the fleet lost its latest records while this part waited, so its order may have been cancelled or carried out "
    "since; order it again if you still want it"
)


class _Standing(codec.Extensible, frozen=True):
    key: str
    status: str


class _Part(codec.Extensible, frozen=True, omit_defaults=True):
    status: str
    reason: str | None = None
    is_given_up: bool = False


class _Order(codec.Extensible, frozen=True):
    parts: tuple[_Part, ...]


def paused(value: bytes) -> bytes | None:
    standing = codec.decode(value, _Standing)
    return codec.encode(replace(standing, status="paused")) if standing.status == "active" else None


def given_up(value: bytes) -> bytes | None:
    """Give up an order's waiting parts. The desk then finds out which of them have jobs, and fails the others."""
    order = codec.decode(value, _Order)
    parts = tuple(
        replace(part, reason=_REASON, is_given_up=True)
        if part.status == "waiting" and not part.is_given_up
        else part
        for part in order.parts
    )
    return codec.encode(replace(order, parts=parts)) if parts != order.parts else None
