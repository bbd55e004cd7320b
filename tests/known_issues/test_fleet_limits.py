"""Fleet files that are accepted, though their real bytes are more than a host can carry."""

from contextlib import suppress
from pathlib import Path

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from tests.known_issues.marks import known_issue_with_control, promised
from tests.runtime.test_stops_of_a_cluster import SMALL

FRAME_BYTES = 2**32
CARRIED_MBPS = 4000


def accepted(folder: Path, settings: str, down_mbps: int = 400) -> list[Fleet]:
    """Return the small fleet with these changes, unless it is refused."""
    text = SMALL.read_text()
    assert "down_mbps = 400\n" in text
    text = text.replace("down_mbps = 400\n", f"down_mbps = {down_mbps}\n")
    (file := folder / "fleet.toml").write_text(f"{text}\n[overfly]\n{settings}\n")
    with suppress(InputError):
        return [load_fleet(file)]
    return []


@known_issue_with_control("a chosen `piece_mb` is not held against the largest frame")
def test_no_fleet_has_pieces_that_no_frame_can_carry(tmp_path: Path, is_triggered: bool) -> None:
    fleets = accepted(tmp_path, f"piece_mb = 250\nbyte_scale = {0.05 if is_triggered else 1}")
    assert fleets or is_triggered
    with promised():
        assert all(1e6 * it.settings.piece_mb / it.settings.byte_scale < FRAME_BYTES for it in fleets)


@known_issue_with_control("a link is planned at its stated rate, whatever a contact can carry")
def test_no_fleet_has_a_link_on_which_every_piece_is_late(tmp_path: Path, is_triggered: bool) -> None:
    fleets = accepted(tmp_path, "byte_scale = 1", 10_000 if is_triggered else 1000)
    assert fleets or is_triggered
    with promised():
        assert all(it.ground_link.down_mbps / it.settings.byte_scale <= CARRIED_MBPS for it in fleets)
