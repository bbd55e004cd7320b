"""What may change in a fleet file without making it another world."""

from pathlib import Path

import msgspec
import pytest
from msgspec.structs import asdict, replace

from overfly.model.fleets.file_description import difference
from overfly.model.fleets.fleet import Fleet, Hardware, Settings, Station
from overfly.model.fleets.fleet_file import copy_fleet, load_fleet, parse_fleet
from overfly.runtime.same_world import describe_world
from tests.fleets import SMALL

FLEET = load_fleet(SMALL)


def difference_after(old: str, new: str) -> str | None:
    text = SMALL.read_text()
    assert old in text
    return difference(describe_world(FLEET), describe_world(parse_fleet(text.replace(old, new), Path())))


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ('"Merlin"', '"Hobby"'),
        ("[op]", "[policy.repair]\nmin_gap_s = 60\n[op]"),
        ("[op]", "[overfly]\nstep_guard_s = 2\nclose_guard_s = 8\narchive_after_h = 1\n[op]"),
        ("[op]", "[overfly]\nbyte_scale = 1e5\n[op]"),
        ("output_ratio = 0.6", "output_ratio = 0.6, time_limit_s = 5, memory_limit_mb = 100"),
        ("00:00:00Z", "01:00:00+01:00"),
        ("-70.85, antennas = 2", "-70.85, antennas = 2, control = false"),
    ],
)
def test_tuning_and_wording_leave_the_world_as_it_is(old: str, new: str) -> None:
    assert difference_after(old, new) is None


@pytest.mark.parametrize(
    ("old", "new", "said"),
    [
        ("altitude_km = 900", "altitude_km = 899.999", "other `satellites`"),
        ("lat =  78.23", "lat =  78.24", "other `stations`"),
        ("2027-01-04", "2027-01-05", "`epoch` was 2027-01-04"),
        ("max_mbps = 200", "max_mbps = 300", "`crosslink.max_mbps` was 200 and is now 300"),
        ("output_ratio = 0.6", "output_ratio = 0.7", "cloud_mask.output_ratio` was 0.6"),
        ("[op]", "[overfly]\nbyte_scale = 50_000\n[op]", "`overfly.byte_scale` was 100000"),
        ("[op]", "[overfly]\npiece_mb = 100\n[op]", "piece_mb"),
        ("[op]", "[overfly]\nclose_guard_s = 20\n[op]", "close_guard_s"),
    ],
)
def test_another_world_is_told_apart_in_words(old: str, new: str, said: str) -> None:
    assert said in (difference_after(old, new) or "")


def test_a_release_may_add_keys_with_defaults() -> None:
    def grown(kind: type[msgspec.Struct], table: msgspec.Struct) -> msgspec.Struct:
        return msgspec.defstruct("Grown", [("added", float, 7.0)], bases=(kind,), frozen=True)(
            **asdict(table)
        )

    later = replace(
        grown(Fleet, FLEET),
        satellite=grown(Hardware, FLEET.satellite),
        settings=grown(Settings, FLEET.settings),
        stations=tuple(grown(Station, station) for station in FLEET.stations),
    )
    assert describe_world(later) == describe_world(FLEET)
    assert "`added` was not set" in difference(describe_world(FLEET), describe_world(replace(later, added=8)))


def test_imagery_counts_by_its_content_and_not_by_its_path(tmp_path: Path) -> None:
    original = tmp_path / "fleet.toml"
    original.write_text(SMALL.read_text() + '[overfly]\nimagery = "scene.tif"\n')
    (tmp_path / "scene.tif").write_bytes(b"one")
    copied = describe_world(load_fleet(copy_fleet(original, tmp_path / "data")))
    assert copied == describe_world(load_fleet(original))
    (tmp_path / "scene.tif").write_bytes(b"two")
    assert difference(copied, describe_world(load_fleet(original))) == "other `overfly.imagery`"
