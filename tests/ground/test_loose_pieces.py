"""A site vouches for a large product only for as long as it keeps reading it."""

from collections.abc import Callable
from dataclasses import dataclass, field

import pytest

from overfly.ground.products.loose import LoosePieces
from overfly.model.fleets import fleet
from overfly.model.jobs.job import Delivery
from overfly.model.ports import PIECES
from overfly.model.timeouts import CALL_WALL_S, HUNG_WALL_S
from tests.dtn.test_custody import OUTPUT, Node
from tests.pieces import cut


@dataclass
class Site:
    """A store with the three pieces of a product, and a clock on which reading them takes no time."""

    speed: float = 1
    now_s: float = 0
    turns: list[Callable[[], None]] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.node = Node()
        self.node.store.add(cut(OUTPUT, bytes(3000), 3, 100, {"ortho": 1}, expires_s=9000, is_product=True))
        self.loose = LoosePieces(self, fleet.Settings(), self.node.store, lambda _: None)

    def now(self) -> float:
        return self.now_s

    def at(self, _: float, callback: Callable[[], None]) -> None:
        self.turns.append(callback)

    def reports(self, after_s: float = 0) -> Delivery | None:
        """Return what a report says after so long, and then finish any reading that it has begun."""
        self.now_s += after_s
        whole = self.loose.whole(OUTPUT)
        while self.turns:
            self.turns.pop()()
        return whole

    def spoil_a_piece(self) -> None:
        disk, key = self.node.disk, self.node.store.pieces(OUTPUT)[2].key
        disk.put(PIECES, key, disk.label(PIECES, key), disk.get(PIECES, key)[:-1] + b"!")


@pytest.fixture
def site(monkeypatch: pytest.MonkeyPatch) -> Site:
    monkeypatch.setattr(fleet, "LARGE_REAL_MB", 0)
    site = Site()
    assert site.reports() is None and site.reports()
    return site


def test_a_good_product_is_vouched_for_in_every_report(site: Site) -> None:
    assert all(site.reports(CALL_WALL_S) for _ in range(50))


def test_a_product_that_goes_bad_between_reports_is_soon_vouched_for_no_more(site: Site) -> None:
    site.spoil_a_piece()
    site.reports(CALL_WALL_S + 1)
    assert site.reports() is None


@pytest.mark.parametrize("is_spoiled", [True, False])
def test_an_old_sum_vouches_for_nothing_until_the_pieces_have_been_read_again(
    site: Site, is_spoiled: bool
) -> None:
    if is_spoiled:
        site.spoil_a_piece()
    assert site.reports(HUNG_WALL_S) is None
    assert (site.reports() is None) == is_spoiled
