"""What is new has no data once the product with the last look has been removed."""

from pathlib import Path

from tests.desk.test_clerk import HOUR_S, periods, played
from tests.desk.test_series import deliver, new_in, watching
from tests.imaging.test_imagery import FELLED, FOREST
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("the last looks are read from the earlier products, and go with them")
@played
async def test_a_felling_is_new_only_once_whatever_is_removed(tmp_path: Path, is_triggered: bool) -> None:
    world = await watching(4, 3)
    await world.play(12 * HOUR_S)
    deliver(world, tmp_path, FOREST, FELLED, FELLED)
    if is_triggered:
        del world.products[list(world.admitted)[1]]
    said, *_ = await new_in(world, periods(world)[2])
    with promised():
        assert said == "no change"
