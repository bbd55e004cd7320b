"""A `change` since a product goes back to the capture that the product shows, also beside another's outline."""

from pathlib import Path

from tests.imaging.test_change import box, marks
from tests.imaging.test_imagery import DAY_S
from tests.imaging.test_since_overlaps import FIELD, beside_a_triangle, change_since
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("`--since` knows only the box around each capture's outline")
def test_a_felling_is_marked_in_a_field_within_the_box_of_a_later_capture(
    tmp_path: Path, is_triggered: bool
) -> None:
    """The second capture is a triangle that lies clear of the field, and was taken after the felling."""
    tiles = beside_a_triangle(9.972 if is_triggered else 10.05)
    result = change_since(tmp_path, tiles, [0, 2 * DAY_S], box(*FIELD))
    with promised():
        assert result.has_data.mean() > 0.9 and marks(result)[1:-1, 1:-1].all()
