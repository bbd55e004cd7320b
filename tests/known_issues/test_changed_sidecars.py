"""A change of the fleet is taken though a scene's sidecar now says something else."""

import shutil
from pathlib import Path

from tests.api.test_handing_in import FILES, hand_in, running  # noqa: F401
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("only the scenes' own files are compared")
def test_a_fleet_file_whose_scene_has_another_sidecar_is_refused(
    running: Path,  # noqa: F811
    is_triggered: bool,
) -> None:
    new = shutil.copytree(running.parent, running.parent.with_name("second")) / running.name
    changed = new.parent / (FILES["overfly.imagery"] + ".aux.xml" * is_triggered)
    changed.write_text("<PAMDataset><GeoTransform>10, 1, 0, 20, 0, -1</GeoTransform></PAMDataset>")
    status, _ = hand_in(new, running)
    with promised():
        assert status == 422
