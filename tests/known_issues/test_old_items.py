"""An old product's STAC item changes with the fleet file that a stop or a restore brings."""

from msgspec.structs import replace

from overfly.imaging.imager import Imager
from overfly.imaging.raster import Shot
from overfly.model.job import Delivery, JobRecord
from overfly.orders.stac import stac_item
from tests.fleets import small
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("neither a product nor its record says how long its captures took")
def test_a_capture_keeps_its_end_under_a_fleet_file_with_other_cameras(is_triggered: bool) -> None:
    product = Imager(old := small()).capture(Shot("b-007", 38, 23.6, 700, 41.5, -20), 3000, product=True)
    delivery = Delivery("cap", {"cap": 1}, "0" * 64, 3000)
    record = JobRecord("a", "delivered", "f", "routine", 0, 10800, 3000, ended_s=3010, delivery=delivery)
    new = replace(
        old, satellite=replace(old.satellite, capture_s=old.satellite.capture_s + 45 * is_triggered)
    )
    before, after = (stac_item(fleet, record, product, "", "") for fleet in (old, new))
    with promised():
        assert after == before
