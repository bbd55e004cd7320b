"""Four bands cannot tell a roof from a cloud. The control states its cloud."""

from pathlib import Path

from tests.imaging.test_change import coloured, marks, patches
from tests.imaging.test_haze import CLEAR, change_of, hazy_fleet
from tests.imaging.test_imagery import CLOUD, FELLED, FOREST
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("roofs that a scene does not state to be clear are taken for small clouds")
def test_a_loss_shows_among_roofs_that_are_still_there(tmp_path: Path, is_triggered: bool) -> None:
    first, second = ((coloured(patches(1, 1, 0.05), CLOUD, it), CLEAR) for it in (FOREST, FELLED))
    result = change_of(hazy_fleet(tmp_path, is_triggered, on_2026_05_01=first, on_2026_06_01=second))
    assert (marks(result) == result.has_data).all() and marks(result).mean() > 0.1
    with promised():
        assert marks(result).all()
