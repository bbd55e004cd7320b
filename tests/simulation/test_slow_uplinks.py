"""Uplinks on which a command takes longer than its guard time."""

from pathlib import Path
from random import Random

import pytest

from overfly.model.fleets.variation import Variation
from tests.simulation.stage import Stage, chain, job
from tests.swarm.fleets import ALL_SHAPES, SHAPES, Shape


class SlowUplink(Shape):
    def text(self) -> str:
        return super().text().replace("up_mbps = 2", "up_mbps = 0.0012")


@pytest.fixture(autouse=True)
def slow_uplink(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(ALL_SHAPES, "slow-uplink", SlowUplink(*SHAPES["five-sites"]))


def test_no_job_is_set_back_by_the_time_that_commands_take(tmp_path: Path) -> None:
    """The large jobs are for a place in view of a station, so their captures could begin at once."""
    tiles = [step for i in range(12) for step in ((f"c{i}", "capture"), (f"m{i}", "cloud_mask", f"c{i}"))]
    merge = "all", "mosaic", *(f"m{i}" for i in range(12))
    jobs = [job(f"large{i}", *tiles, merge, size_mb=300) if i % 3 == 0 else chain(f"j{i}") for i in range(9)]
    for asked in jobs[::3]:
        for step in asked["steps"][:-2:2]:
            step |= {"lat": 45.5, "lon": -120}
    stage = Stage(tmp_path, *jobs, shape="slow-uplink", gap_s=365)
    assert stage.keeps_every_promise().figures["delivered"] == len(jobs)
    assert stage.all("failure") == []


def test_a_slow_contact_names_the_job_whose_command_it_has_delayed(tmp_path: Path) -> None:
    asked = job("a", ("cap", "capture"), size_mb=0.5, lon=-120, deadline_s=600)
    stage = Stage(tmp_path, asked, shape="slow-uplink", variation=Variation(1, link_rate=(0.01, 0.01)))
    assert stage.keeps_every_promise().figures["late"] == 1
    first = stage.all("failure", jobs=["a"])[0]
    assert (first["kind"], first["revision"]) == ("slow_contact", 1)


def test_a_slow_contact_names_no_job_for_the_second_copy_of_a_command(tmp_path: Path) -> None:
    jobs = (chain(f"j{i}", size_mb=5, lon=60 * i - 150) for i in range(6))
    stage = Stage(tmp_path, *jobs, shape="slow-uplink", gap_s=20, variation=Variation(1, link_rate=(0.3, 1)))
    stage.keeps_every_promise()


def test_a_slow_contact_names_no_job_whose_command_has_come_another_way(tmp_path: Path) -> None:
    rng = Random(34)
    slowest, jobs = rng.choice((0.02, 0.1, 0.3, 0.8)), []
    for i in range(rng.choice((3, 8, 16))):
        place = {"size_mb": rng.choice((0.5, 5, 50)), "lon": rng.uniform(-180, 180)}
        terms = {"deadline_s": rng.choice((2400, 4000, 10800)), "priority": rng.choice(("routine", "urgent"))}
        jobs.append(chain(f"j{i}", **place, **terms))
    variation = Variation(34, link_rate=(slowest, 1))
    Stage(tmp_path, *jobs, shape="slow-uplink", gap_s=20, variation=variation).keeps_every_promise()
