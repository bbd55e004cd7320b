"""The weather is like the Earth's, the forecast has the skill that it states, and captures show night and cloud."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.imaging.encoding import decode, encode
from overfly.imaging.imager import Imager, check_ops, cloud_in
from overfly.imaging.raster import Shot
from overfly.model.errors import InputError, OverflyError, SceneUnreadable
from overfly.model.fleets.fleet import Fleet, Weather
from overfly.model.fleets.fleet_file import copy_fleet, load_fleet
from overfly.runtime.same_world import describe_world
from overfly.weather.forecast import Forecast
from overfly.weather.truth import SeededCover, cloud_cover
from tests.fleets import KESTREL, small
from tests.weather.files import TEMPERATURE, write_grib

HOUR_S, DAY_S = 3600, 86_400
_NORTH, _EAST, _WHEN = np.random.default_rng(1).uniform(-1, 1, (3, 8000))
LAT, LON, TIME_S = np.degrees(np.arcsin(_NORTH)), 180 * _EAST, 3e7 * (1 + _WHEN)


def with_weather(**weather: object) -> Fleet:
    return replace(small(), weather=Weather(**weather))


def capture(fleet: Fleet, lat: float, lon: float, time_s: float) -> bytes:
    return Imager(fleet).capture(Shot("", float(lat), float(lon), float(time_s), 20, 30), 3000, product=False)


def test_seeded_weather_has_the_earths_share_of_cloud() -> None:
    cover = SeededCover(5).at(LAT, LON, TIME_S)
    assert 0.52 < cover.mean() < 0.67
    assert (cover < 0.2).mean() == pytest.approx(0.28, abs=0.03)
    assert cover[abs(abs(LAT) - 23) < 5].mean() + 0.3 < cover[abs(abs(LAT) - 58) < 5].mean()


def test_seeded_weather_persists_for_hours_drifts_east_and_joins_up_round_the_earth() -> None:
    weather = SeededCover(5)

    def likeness(hours: float, east_deg: float = 0) -> float:
        later = weather.at(LAT, LON + east_deg, TIME_S + hours * HOUR_S)
        return float(np.corrcoef(weather.at(LAT, LON, TIME_S), later)[0, 1])

    assert likeness(1) > 0.9 and likeness(48) < 0.3
    assert likeness(12, east_deg=4) > likeness(12) + 0.1
    assert likeness(0, east_deg=360) > 0.9999


@pytest.mark.parametrize(
    ("lead_s", "least", "most"), [(0, 0.75, 0.88), (DAY_S, 0.6, 0.72), (7 * DAY_S, 0.1, 0.35)]
)
def test_a_forecast_is_calibrated_and_knows_less_of_later_times(
    lead_s: float, least: float, most: float
) -> None:
    forecast, points = Forecast(with_weather(seed=5)), slice(1500)
    places = zip(LAT[points], LON[points], TIME_S[points], strict=True)
    chance = np.concatenate([forecast.chance_clear(*at, np.array([t]), 0.2, t - lead_s) for *at, t in places])
    cover = SeededCover(5).at(LAT, LON, TIME_S)[points]
    assert least < -np.corrcoef(chance, cover)[0, 1] < most
    for half in (chance > np.median(chance), chance <= np.median(chance)):
        assert (cover[half] <= 0.2).mean() == pytest.approx(chance[half].mean(), abs=0.05)


def test_the_mask_finds_the_weathers_cloud_in_a_capture() -> None:
    fleet, points = with_weather(seed=5), slice(150)
    found = [
        cloud_in(capture(fleet, *at)) for at in zip(LAT[points], LON[points], TIME_S[points], strict=True)
    ]
    assert np.abs(found - 100 * SeededCover(5).at(LAT, LON, TIME_S)[points]).mean() < 6


def test_a_capture_whose_grid_has_been_changed_to_nothing_costs_only_its_job() -> None:
    raster = decode(capture(with_weather(), 38, 23, 0))
    forged = encode(replace(raster, grid=replace(raster.grid, lon_per_column=0, lon_per_row=0)), b"")
    with pytest.raises(OverflyError, match="cannot be measured"):
        cloud_in(forged)


def test_a_capture_at_night_is_dark_only_if_the_fleet_says_so() -> None:
    usual, dark = with_weather(), with_weather(dark=True)
    assert capture(dark, 38, 23, 10 * HOUR_S) == capture(usual, 38, 23, 10 * HOUR_S)
    by_night, by_dawn, lit = (
        decode(capture(f, 38, 23, h * HOUR_S)).pixels for f, h in ((dark, 0), (dark, 5.9), (usual, 0))
    )
    assert 1 <= by_night.min() <= by_night.max() <= 2 < by_dawn.mean() < lit.mean() * 0.8


def test_a_grib_file_is_interpolated_repeats_and_is_clear_outside_its_area(tmp_path: Path) -> None:
    path = write_grib(tmp_path / "w.grib2", {0: [0, 0, 0, 0, 80, 80, 80, 80], 6: 40}, (0, 40, 16, 48))
    cover = cloud_cover(with_weather(grib=str(path)))
    lon, hours = np.array([(2, 0), (8, 0), (14, 0), (14, 3), (14, 6), (14, 12), (20, 6), (-2, 6)], float).T
    assert cover.at(np.full(8, 44.0), lon, hours * HOUR_S) == pytest.approx(
        [0, 0.4, 0.8, 0.6, 0.4, 0.8, 0, 0]
    )


def test_a_grib_file_goes_with_a_copy_of_its_fleet_and_a_wrong_one_is_explained(tmp_path: Path) -> None:
    path = tmp_path / "fleet.toml"
    path.write_text(KESTREL.read_text() + '\n[weather]\ngrib = "w.grib2"\n')
    with pytest.raises(InputError, match=r"`grib` names .* not a file"):
        load_fleet(path)
    write_grib(tmp_path / "w.grib2", {0: 280, 6: 285}, field=TEMPERATURE)
    with pytest.raises(InputError, match="total cloud cover for 0 times"):
        check_ops(load_fleet(path))
    (tmp_path / "w.grib2").write_text("not found")
    with pytest.raises(InputError, match="cannot be read as GRIB"):
        check_ops(load_fleet(path))
    write_grib(tmp_path / "w.grib2", {0: 100, 6: 100})
    assert cloud_in(capture(load_fleet(copy_fleet(path, tmp_path / "copy")), 10, 179.95, 0)) > 99


def test_a_node_starts_and_plans_without_its_grib_file_and_uses_it_once_it_is_back(tmp_path: Path) -> None:
    path = write_grib(tmp_path / "w.grib2", {0: 100, 6: 100})
    fleet, shot = with_weather(grib=str(path), forecast_skill=0.9), Shot("a-000", 10, 179.95, 0, 12, 80)
    started_before, gone = Imager(fleet), path.rename(tmp_path / "gone")
    imagers, forecast = (started_before, Imager(fleet)), Forecast(fleet)
    for imager in imagers:
        with pytest.raises(SceneUnreadable, match=r"w\.grib2"):
            imager.capture(shot, 3000, product=False)
    assert forecast.chance_clear(10, 179.95, np.zeros(1), 0.2, 0) == [1]
    gone.rename(path)
    assert all(cloud_in(imager.capture(shot, 3000, product=False)) > 99 for imager in imagers)
    assert forecast.chance_clear(10, 179.95, np.zeros(1), 0.2, 0) < [1]


@pytest.mark.parametrize("whole_sky", ["10 0 0 255 0 0", "200 0 0 255 0 0", "1 0 0 255 0 0", "1 0 0 8 0 0"])
def test_the_cover_of_one_layer_is_not_taken_for_that_of_the_whole_sky(
    tmp_path: Path, whole_sky: str
) -> None:
    path = write_grib(tmp_path / "w.grib2", {0: 0, 6: 0}, level="100 0 5000 255 0 0")
    with pytest.raises(InputError, match="of the entire atmosphere"):
        cloud_cover(with_weather(grib=str(path)))
    path.write_bytes(
        path.read_bytes() + write_grib(tmp_path / "all.grib2", {0: 90, 6: 90}, level=whole_sky).read_bytes()
    )
    assert cloud_cover(with_weather(grib=str(path))).at(LAT[:1], LON[:1], TIME_S[:1]) == pytest.approx([0.9])


@pytest.mark.parametrize("dark_h", [0, 5.9], ids=["night", "dawn"])
def test_change_has_no_data_where_it_was_too_dark_to_tell(dark_h: float) -> None:
    fleet = with_weather(dark=True)
    imager, tiles = (
        Imager(fleet),
        [capture(fleet, 38, 23, dark_h * HOUR_S), capture(fleet, 38.3, 23, 10 * HOUR_S)],
    )
    for inputs in (tiles, [imager.compute("mosaic", tiles, 6000, product=False)]):
        has_data = decode(imager.compute("change", inputs, 6000, product=False)).has_data
        north, south = np.array_split(has_data, 2)
        assert north.any() and not south.any()


def test_a_grib_file_on_a_reduced_grid_is_refused_for_that(tmp_path: Path) -> None:
    """Such a grid has all bits set in its number of columns."""
    data = write_grib(tmp_path / "w.grib2", {0: 50, 6: 50}).read_bytes()
    columns_and_rows = (8).to_bytes(4) + (4).to_bytes(4)
    assert data.count(columns_and_rows) == 2
    (tmp_path / "w.grib2").write_bytes(data.replace(columns_and_rows, b"\xff" * 4 + columns_and_rows[4:]))
    with pytest.raises(InputError, match="not on a regular grid"):
        cloud_cover(with_weather(grib=str(tmp_path / "w.grib2")))


def joined(*files: Path) -> Fleet:
    (path := files[0].with_name("all.grib2")).write_bytes(b"".join(file.read_bytes() for file in files))
    return with_weather(grib=str(path))


def cover_at_the_epoch(fleet: Fleet) -> float:
    return float(cloud_cover(fleet).at(LAT[:1], LON[:1], np.zeros(1))[0])


def test_of_two_forecasts_for_one_time_the_later_counts(tmp_path: Path) -> None:
    old = write_grib(tmp_path / "old.grib2", {24: 10, 30: 10}, issued="2027-01-03T00:00:00Z")
    new = write_grib(tmp_path / "new.grib2", {0: 90, 6: 90})
    assert cover_at_the_epoch(joined(old, new, new)) == pytest.approx(0.9)


def test_an_ensembles_spread_is_no_cover_and_its_members_are_refused(tmp_path: Path) -> None:
    def field(percent: int, template_number: int, more: str) -> Path:
        path, level = tmp_path / f"{percent}.grib2", f"10 0 0 255 0 0 {more}"
        return write_grib(path, {0: percent, 6: percent}, level=level, template_number=template_number)

    assert cover_at_the_epoch(joined(field(7, 2, "2 30"), field(40, 2, "0 30"))) == pytest.approx(0.4)
    with pytest.raises(InputError, match="as an ensemble has"):
        cloud_cover(joined(field(7, 1, "3 1 30"), field(40, 1, "3 2 30")))


def test_fields_of_another_area_are_not_drawn_on_the_first(tmp_path: Path) -> None:
    here = write_grib(tmp_path / "here.grib2", {0: 10, 6: 10}, (0, 40, 16, 48))
    there = write_grib(tmp_path / "there.grib2", {12: 90, 18: 90}, (100, 40, 116, 48))
    with pytest.raises(InputError, match="more than one grid"):
        cloud_cover(joined(here, there))


def test_fractions_that_are_called_per_cent_are_no_clear_sky(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="no value above 1"):
        check_ops(joined(write_grib(tmp_path / "w.grib2", {0: 0.9, 6: 0.6})))


def test_the_keys_for_weather_outside_a_grib_file_may_be_added_to_a_fleet_with_data() -> None:
    allowing = with_weather(seed=1, repeats=True, clear_elsewhere=True)
    assert describe_world(allowing) == describe_world(with_weather(seed=1))
