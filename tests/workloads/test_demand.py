import json
from collections import Counter
from pathlib import Path

import pytest

from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.job_format import parse_job
from overfly.orbits.light import start_of
from overfly.workloads.workload import Submission, read_workload
from tests.cli.test_commands import overfly
from tests.fleets import SMALL, kestrel

FLEET = kestrel()


def generate(out: Path, *arguments: object) -> list[Submission]:
    assert overfly("generate", *arguments, "--out", out).exit_code == 0
    return read_workload(out)


def targets(line: Submission) -> tuple[tuple[float, float], ...]:
    return tuple((step.lat, step.lon) for step in parse_job(line.job, FLEET).steps if step.op == CAPTURE)


def test_a_batch_covers_its_region_once_even_across_the_antimeridian(tmp_path: Path) -> None:
    lines = generate(tmp_path / "w", "batch", "--centre", -10, 180, "--jobs", 100, "--at-hour", 1)
    tiles = [target for line in lines for target in targets(line)]
    assert len(set(tiles)) == 900 and 3600 == lines[0].at_s < lines[-1].at_s < 3630
    assert set(Counter((lat < -10, lon < 0) for lat, lon in tiles).values()) == {225}
    assert all(abs(lat + 10) < 4.5 and abs(lon) > 175 for lat, lon in tiles)


def test_standing_demand_orders_the_same_sites_in_every_period_under_new_keys(tmp_path: Path) -> None:
    lines = generate(tmp_path / "w", "standing", "--centre", 50, 5, "--jobs", 6, "--every-hours", 2)
    periods = [{targets(line) for line in lines if line.at_s == 7200 * period} for period in range(7)]
    assert len(periods[0]) == 6 and periods == periods[:1] * 7
    assert len({line.job["key"] for line in lines}) == 42


def test_a_disaster_is_urgent_and_ebbs_and_leaves_the_workload_under_it_whole(tmp_path: Path) -> None:
    path = tmp_path / "day.jsonl.gz"
    day = generate(path, "workload", "--jobs", 50)
    lines = generate(path, "disaster", "--centre", 23, 90, "--at-hour", 2, "--onto", path)
    added = [line for line in lines if line.job["key"].startswith("disaster-")]
    assert [line for line in lines if line not in added] == day
    assert {line.job["priority"] for line in added} == {"urgent"}
    hours = Counter(line.at_s // 3600 for line in added)
    assert hours.keys() == {2, 3} and hours[2] > 2 * hours[3]

    again = overfly("generate", "disaster", "--centre", 0, 0, "--onto", path, "--out", path)
    assert again.exit_code and "--name" in again.stderr and read_workload(path) == lines


def test_in_daylight_jobs_that_are_ordered_at_night_start_later(tmp_path: Path) -> None:
    lines = generate(tmp_path / "w", "workload", "--jobs", 100, "--max-lat", 45, "--daylight")
    delays_s = [start_of(parse_job(line.job, FLEET), FLEET.epoch, line.at_s) - line.at_s for line in lines]
    assert 25 < sum(delay_s > 1 for delay_s in delays_s) < 85 and max(delays_s) < 86_400


def test_generated_demand_is_delivered(tmp_path: Path) -> None:
    path = tmp_path / "w.jsonl"
    generate(path, "batch", "--centre", 30, 10, "--jobs", 2, "--tiles", 1)
    played = overfly("simulate", "--fleet", SMALL, "--workload", path, "--out", tmp_path / "run", "--json")
    assert json.loads(played.stdout)["delivered"] == 2


@pytest.mark.parametrize(
    ("arguments", "named"),
    [
        (("--centre", 120, 30), "--centre"),
        (("--centre", "nan", 30), "--centre"),
        (("--centre", 80, 30), "--width-km"),
        (("--centre", 0, 0, "--at-hour", -1), "--at-hour"),
        (("--centre", 0, 0, "--name", "x" * 500), "--name"),
        (("--centre", 0, 0, "--times", 10**6), "--jobs"),
    ],
)
def test_bad_options_are_named(tmp_path: Path, arguments: tuple[object, ...], named: str) -> None:
    result = overfly("generate", "standing", *arguments, "--out", tmp_path / "w")
    assert result.exit_code and named in result.stderr and not (tmp_path / "w").exists()
