"""Shares out the positions that a job may have among its tiles."""

from bisect import bisect
from collections.abc import Sequence


def fair_share(needs: Sequence[int], total: float) -> int:
    """Return the most that each may get, if those who need less leave the rest to the others."""
    shares = range(1, max(needs, default=0) + 1)
    return bisect(shares, total, key=lambda share: sum(min(need, share) for need in needs))
