"""Steps, outputs and links that do not keep to their figures."""

import re
from pathlib import Path

import pytest

from overfly.model.fleets.variation import Variation
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_outages import take_out
from tests.swarm.fleets import ALL_SHAPES, SHAPES
from tests.weather.files import write_grib


def mask_s(stage: Stage) -> float:
    computed = stage.all("computed", step="mask")[0]
    return computed["t"] - computed["start"]


def test_a_step_takes_its_time_and_yields_its_size_from_the_inputs_that_it_really_has(tmp_path: Path) -> None:
    variation = Variation(1, step_time=(0.5, 2), output_size=(1.1, 1.5))
    stage = Stage(tmp_path, chain(), variation=variation)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    mask_mb = 1200 * 0.6 * variation.size_factor("a", "mask")
    ortho = stage.all("computed", step="ortho")[0]
    assert mask_s(stage) == pytest.approx(1200 / 12 * variation.time_factor("a", "mask"))
    assert ortho["t"] - ortho["start"] == pytest.approx(mask_mb / 6 * variation.time_factor("a", "ortho"))
    made_mb = stage.all("stored", step="ortho")[0]["size_mb"]
    assert made_mb == pytest.approx(mask_mb * 0.5 * variation.size_factor("a", "ortho"))


def test_nothing_differs_until_the_first_step_has_had_its_booked_time(tmp_path: Path) -> None:
    exact = Stage(tmp_path / "exact", chain())
    varied = Stage(tmp_path / "varied", chain(), variation=Variation(1, step_time=(3, 3), output_size=(2, 2)))
    booked_end_s = exact.until("computed", step="mask")["t"]
    assert varied.until("failure", kind="slow_step", step="mask", jobs=["a"])["t"] == booked_end_s
    assert [e for e in varied.events if e["t"] < booked_end_s] == [
        e for e in exact.events if e["t"] < booked_end_s
    ]


def test_a_slow_step_names_the_other_jobs_whose_slots_it_takes(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *map(chain, "abcdef"), variation=Variation(1, step_time=(2, 2)))
    assert stage.keeps_every_promise().figures["delivered"] == 6
    assert any(set(event["jobs"]) - {event["job"]} for event in stage.all("failure", kind="slow_step"))


def test_a_slow_contact_is_named_for_the_job_that_misses_its_slot(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="slow", variation=Variation(1, link_rate=(0.4, 0.6)))
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert stage.all("failure", kind="slow_contact", jobs=["a"])


@pytest.mark.parametrize("kind", ["store_full", "pieces_too_large"])
def test_an_output_that_is_larger_than_booked_never_overfills_a_store(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: str
) -> None:
    if kind == "store_full":  # A step that runs again has its real size booked.
        monkeypatch.setattr("overfly.model.fleets.fleet.Fleet.has_outgrown", lambda *_: False)
    stage = Stage(tmp_path, *map(chain, "abcdef"), shape="tight", variation=Variation(1, output_size=(3, 3)))
    assert stage.keeps_every_promise().figures["saved_outputs_lost"] == 0
    assert stage.all("failure", kind=kind)
    assert stage.all("failure", kind="large_output")


def test_steps_that_are_a_little_slow_cause_no_repair_and_no_blame(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *map(chain, "abc"), shape="sparse", variation=Variation(1, step_time=(1.1, 1.1)))
    assert stage.keeps_every_promise().figures["delivered"] == 3
    assert {failure["kind"] for failure in stage.all("failure")} == {"slow_step"}
    assert not stage.all("replanned")


def test_a_job_is_not_planned_again_for_each_slip_of_a_processor_that_is_behind(tmp_path: Path) -> None:
    variation = Variation(1, step_time=(3, 3))
    stage = Stage(tmp_path, *map(chain, "abcdef"), shape="sparse", gap_s=30, variation=variation)
    stage.keeps_every_promise()


def test_a_repair_leaves_no_slack_that_would_make_its_job_late(tmp_path: Path) -> None:
    """With slack, the last product would miss a pass, and the next is after its deadline."""
    jobs = (chain(key, deadline_s=2000, lon=40) for key in "abc")
    stage = Stage(tmp_path, *jobs, shape="sparse", gap_s=30, variation=Variation(1, step_time=(2, 2)))
    stage.keeps_every_promise()
    assert [event["wait_s"] < 2000 for event in stage.all("delivered")] == [True] * 3


def test_a_job_is_planned_around_an_outage_though_there_is_no_time_for_slack(tmp_path: Path) -> None:
    jobs = (chain(key, deadline_s=3000, lon=43) for key in "abcd")
    stage = Stage(tmp_path, *jobs, shape="sparse", gap_s=30, variation=Variation(1, step_time=(3, 3)))
    for _ in range(2):
        stage.until("replanned", job="a")
    take_out(stage, "svalbard", 1950, 900)
    stage.keeps_every_promise()
    assert [event["wait_s"] < 3000 for event in stage.all("delivered")] == [True] * 4


def test_a_cloudy_tile_is_captured_again_though_there_is_no_time_for_slack(tmp_path: Path) -> None:
    """The last job is repaired for a slow step just before its tile turns out to be cloudy."""
    captures = ("west", "capture"), ("east", "capture")
    masks = ("w", "cloud_mask", "west"), ("e", "cloud_mask", "east")
    steps = *captures, *masks, ("wo", "orthorectify", "w"), ("join", "mosaic", "wo", "e")
    jobs = [job(key, *steps, deadline_s=6000, lon=-154) for key in "abc"]
    for mosaic in jobs:
        mosaic["steps"][1]["max_cloud_percent"] = 20
    grib = write_grib(tmp_path / "clearing.grib2", {0: 100, 1: 0, 12: 0})
    stage = Stage(
        tmp_path,
        *jobs,
        shape="sparse",
        gap_s=30,
        variation=Variation(10, step_time=(1, 4)),
        weather=f'grib = "{grib}"\nforecast_skill = 0',
        policy="cloud = { persistence_s = 1, patience_s = 600 }",
    )
    stage.keeps_every_promise()
    assert [event["wait_s"] < 6000 for event in stage.all("delivered", job="c")] == [True]


@pytest.mark.parametrize("factor", [4, 12])
def test_a_job_that_fails_for_an_oversize_output_says_so_and_names_no_node(
    tmp_path: Path, factor: float
) -> None:
    stage = Stage(tmp_path, chain(), shape="tight", variation=Variation(1, output_size=(factor, factor)))
    stage.keeps_every_promise()
    reason = stage.record("a").reason
    assert re.search(r"; the output of '(mask|ortho)' was [\d,]+ MB, where", reason), reason
    assert not any(node in reason for node in stage.world.fleet.names)


@pytest.mark.parametrize("is_oversize", [True, False])
def test_an_output_that_is_larger_than_declared_comes_down(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_oversize: bool
) -> None:
    """The control's output is just as large, and is declared so."""
    slow = SHAPES["five-sites"]._replace(terminals=0, down_mbps=8, tables="piece_mb = 200")
    monkeypatch.setitem(ALL_SHAPES, "slow-passes-only", slow)
    factor = 6 if is_oversize else 1
    steps = ("cap", "capture"), ("mask", "cloud_mask", "cap")
    asked = job("a", *steps, size_mb=1800 / factor, deadline_s=43_200)
    stage = Stage(
        tmp_path, asked, shape="slow-passes-only", variation=Variation(1, output_size=(factor, factor))
    )
    stage.keeps_every_promise()
    record = stage.record("a")
    assert record.status == "delivered", record.reason


def test_an_output_that_has_outgrown_its_pieces_is_made_again_once_whoever_leads(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    slow = SHAPES["five-sites"]._replace(terminals=2, down_mbps=8, tables="piece_mb = 200")
    monkeypatch.setitem(ALL_SHAPES, "slow-passes", slow)
    steps = ("cap", "capture"), ("other", "capture"), ("join", "mosaic", "cap", "other")
    asked = job("a", *steps, size_mb=150, deadline_s=43_200)
    stage = Stage(tmp_path, asked, shape="slow-passes", variation=Variation(1, output_size=(6, 6)))
    stage.strike("reboot", stage.until("computed")["node"], stage.leader(), for_s=900)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert len(stage.all("failure", kind="pieces_too_large")) == 1
