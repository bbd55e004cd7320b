"""Whose word counts in the table of holders. `one_job.py` has the plan."""

import math

from msgspec.structs import replace

from overfly.ground.estimation.holders import Holders
from overfly.model.fleets.fleet import GROUND
from overfly.model.messaging.messages import Holding
from tests.ground.one_job import CAMERA, CAPTURE, MERGER, PLAN, PRODUCT, SITE, STATION, Ground

WHOLE = Holding(CAPTURE, (0, 1))


class Table(Ground):
    def __init__(self) -> None:
        super().__init__()
        self.holders = Holders(self.state)
        self.at(300)
        self.hears(CAMERA, WHOLE)
        self.hears(MERGER, WHOLE)

    def hears(self, satellite: str, *holdings: Holding) -> None:
        self.holders.add(self.report(satellite)[0], holdings)

    def who_has(self, piece: int) -> set[str]:
        return set(self.holders.who_has(CAPTURE).get(piece, ()))


def test_a_holder_does_not_count_while_it_is_down_nor_after_a_restart_until_it_reports() -> None:
    table = Table()
    table.at(400)
    table.goes_down(CAMERA)
    assert table.who_has(0) == {MERGER} and CAPTURE in table.holders.has_what(CAMERA)
    table.at(900)
    table.state.detector.hear(CAMERA, 800, 900)
    assert table.who_has(0) == {MERGER}
    table.hears(CAMERA, Holding(CAPTURE, (1,)))
    assert (table.who_has(0), table.who_has(1)) == ({MERGER}, {CAMERA, MERGER})
    assert table.holders.usable_copies(PLAN.tasks[0]) == 1


def test_a_piece_that_goes_on_an_order_is_no_loss_and_one_that_goes_without_is() -> None:
    table = Table()
    table.holders.free(MERGER, [WHOLE], by_s=1000)
    table.at(400)
    table.hears(MERGER)
    table.hears(CAMERA)
    assert table.holders.emptied_s(MERGER, CAPTURE, 300) == -math.inf
    assert table.holders.emptied_s(CAMERA, CAPTURE, 300) == 400


def test_a_spare_at_a_station_is_a_copy_but_no_input_and_only_until_its_report_expires() -> None:
    table = Table()
    table.holders.add_station(replace(table.received(STATION), spares=(WHOLE,)))
    assert table.who_has(0) == {CAMERA, MERGER, GROUND}
    assert table.holders.usable_copies(PLAN.tasks[0]) == 2
    table.at(30_000)
    assert table.who_has(0) == {CAMERA, MERGER} and table.holders.product_keepers() == {STATION}


def test_a_stranded_product_is_on_the_ground_but_no_plan_counts_on_it() -> None:
    table = Table()
    table.holders.add_station(table.received(STATION))
    table.holders.stranded.add(STATION)
    assert table.holders.is_product_on_ground and not table.holders.who_has(PRODUCT)
    table.holders.add_station(table.received(SITE))
    assert table.holders.product_pieces() == {(PRODUCT, 0): [STATION, SITE]}
    assert table.holders.who_has(PRODUCT).keys() == {0}
