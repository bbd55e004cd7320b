"""Ground control learns how steps and links perform, plans with that, and tells operators and analysts."""

from collections.abc import Callable
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.records.schema import LEARNED
from overfly.ground.sequencer.telemetry.learning import Learning
from overfly.model import codec
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.variation import Variation
from overfly.model.operations.performance import Comparison
from overfly.runtime.migrations.values import upgraded_records
from tests.simulation.stage import SUBMITTED_S, Stage, chain

SLOW = Variation(1, step_time=(1.5, 1.5), output_size=(1.2, 1.2), link_rate=(0.75, 0.75))


def figures(stage: Stage) -> dict[str, Comparison]:
    return {figure.key: figure for figure in stage.world.machines[stage.leader()].core.performance}


def test_a_job_is_planned_for_what_an_earlier_leader_has_learned(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("a"), chain("b"), gap_s=2 * 3600, variation=SLOW)
    stage.until("delivered", job="a")
    stage.run(stage.ground_control.state.fleet.policy.learning.save_gap_s + 5)
    learned, first_leader = figures(stage), stage.leader()
    assert learned["op.cloud_mask.mb_per_s"].observed == pytest.approx(12 / 1.5)
    assert learned["op.orthorectify.output_ratio"].observed == pytest.approx(0.5 * 1.2)
    assert learned["crosslink.max_mbps"].observed == pytest.approx(0.75 * 200)

    stage.strike("dropout", first_leader, for_s=3600)
    stage.run(SUBMITTED_S + 2 * 3600 + 60 - stage.now_s)
    assert stage.leader() != first_leader
    mask = next(task for task in stage.plan("b").tasks if task.op == "cloud_mask")
    assert mask.end_s - mask.start_s == pytest.approx(1.5 * 1200 / 12)
    assert stage.keeps_every_promise().figures["delivered"] == 2
    assert not stage.all("replanned", job="b")


@pytest.mark.parametrize("is_slow", [False, True])
def test_a_figure_that_is_wrong_raises_one_alarm_whoever_leads(tmp_path: Path, is_slow: bool) -> None:
    variation = Variation(1, link_rate=(0.7, 0.9) if is_slow else (1, 1))
    stage = Stage(tmp_path, *map(chain, "abcdefghijkl"), gap_s=900, variation=variation)
    stage.run(3 * 3600)
    before = figures(stage)["crosslink.max_mbps"]
    assert before.samples >= 30 and before.has_drifted == is_slow
    stage.strike("reboot", stage.leader(), for_s=600)
    stage.keeps_every_promise()
    assert figures(stage)["crosslink.max_mbps"].has_drifted == is_slow
    assert len(stage.all("drifted", key="crosslink.max_mbps")) == is_slow
    assert not stage.all("drifted", key="op.cloud_mask.mb_per_s")


def test_the_nine_in_ten_time_closes_in_on_the_plan_where_nothing_goes_wrong(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *map(chain, "abcdefghijkl"), chain("z", size_mb=300), gap_s=1500)
    assert stage.keeps_every_promise().figures["likely_by_met_share"] == 1
    first, last = stage.record("a"), stage.record("z")
    assert first.likely_by_s > first.expected_s + 120
    assert last.expected_s < last.likely_by_s < last.expected_s + 30


@pytest.mark.parametrize("is_corrected", [False, True])
def test_what_was_learned_is_not_applied_to_a_figure_that_has_since_been_corrected(
    tmp_path: Path, is_corrected: bool
) -> None:
    stage = Stage(tmp_path, chain(), variation=SLOW)
    stage.until("delivered")
    stage.run(stage.ground_control.state.fleet.policy.learning.save_gap_s + 5)
    leader, path = stage.ground_control, tmp_path / "fleet.toml"
    path.write_text(
        path.read_text().replace("mb_per_s = 12", "mb_per_s = 8" if is_corrected else "mb_per_s = 12")
    )
    leader.state.fleet = load_fleet(path)
    successor = Learning(stage.world.machines[stage.leader()], leader.state, leader.sequencer.writer)
    successor.recover(stage.world.cluster.get(LEARNED))
    cost, time = leader.state.fleet.ops["cloud_mask"], leader.state.performance.step_time["cloud_mask"]
    assert cost.mb_per_s / time.booked == pytest.approx(8)


def test_what_an_earlier_version_learned_is_not_applied_to_figures_that_it_did_not_note(
    tmp_path: Path,
) -> None:
    """They may have been corrected in the same stop as the upgrade."""
    stage = Stage(tmp_path, chain(), variation=SLOW)
    stage.until("delivered")
    stage.run(stage.ground_control.state.fleet.policy.learning.save_gap_s + 5)
    leader, entry = stage.ground_control, stage.world.cluster.get(LEARNED)
    saved = codec.decode(entry.value, dict)
    del saved["declared"]
    successor = Learning(stage.world.machines[stage.leader()], leader.state, leader.sequencer.writer)
    successor.recover(replace(entry, value=upgraded_records({LEARNED: codec.encode_bare(saved)})[LEARNED]))
    assert leader.state.performance.step_time["cloud_mask"].booked == 1


def booked_after(folder: Path, change: Callable[[Fleet], Fleet]) -> float:
    """Learn that steps are slow, and return the factor that a new leader books once the fleet has had this `change`."""
    stage = Stage(folder, chain(), variation=SLOW)
    stage.until("delivered")
    stage.run(stage.ground_control.state.fleet.policy.learning.save_gap_s + 5)
    leader = stage.ground_control
    leader.state.fleet = change(leader.state.fleet)
    successor = Learning(stage.world.machines[stage.leader()], leader.state, leader.sequencer.writer)
    successor.recover(stage.world.cluster.get(LEARNED))
    return leader.state.performance.step_time["cloud_mask"].booked


@pytest.mark.parametrize("speedups", [{"*": 0.67}, {"s-000": 0.5, "s-001": 1.5}])
def test_what_was_learned_is_not_applied_to_processors_whose_speed_has_since_been_corrected(
    tmp_path: Path, speedups: dict[str, float]
) -> None:
    def corrected(_: Fleet) -> Fleet:
        path = tmp_path / "fleet.toml"
        variants = (
            f'\n[[variant]]\nsatellites = ["{name}"]\nspeedup = {x}\n' for name, x in speedups.items()
        )
        path.write_text(path.read_text() + "".join(variants))
        return load_fleet(path)

    assert booked_after(tmp_path, corrected) == 1


def test_what_was_learned_outlasts_a_change_in_the_number_of_satellites(tmp_path: Path) -> None:
    assert booked_after(tmp_path, lambda fleet: replace(fleet, satellites=fleet.satellites[:-1])) > 1
