"""`explain` is true to what happened in a simulated fleet."""

from pathlib import Path

from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.reports.explanation import Explanation
from overfly.reports.from_history import explain_history
from overfly.reports.from_record import explain_record
from tests.simulation.stage import Stage, chain
from tests.simulation.test_capture_terms import HOUR_S, asking, window


def explained_live(stage: Stage) -> Explanation:
    answer = stage.world.machines[stage.leader()].core.service.history("a", FIRST_OPERATOR)
    while not answer.done:
        stage.run(1)
    return explain_history(answer.result())


def test_a_reboot_between_two_steps_is_a_wait_for_a_repair(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.strike("reboot", stage.until("computed", step="mask")["node"], for_s=600)
    stage.until("delivered")
    spent_s = explained_live(stage).spent_s
    assert spent_s["repair"] > 540 and spent_s["queue"] < 120


def test_the_steps_shown_are_those_that_made_the_product_though_a_repair_replaced_them(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain())
    camera = stage.until("captured")["node"]
    stage.strike("blackout", camera, for_s=600)
    accepted = stage.until("delivered")["attempts"]
    assert stage.all("replanned") and set(accepted.values()) == {1}
    explanation = explained_live(stage)
    assert {(run.step, run.attempt, run.node, run.note) for run in explanation.executions} == {
        (step, 1, camera, "") for step in accepted
    }
    assert explanation.spent_s["work"] > 0


def test_commands_that_are_held_back_until_a_window_are_a_wait_for_access(tmp_path: Path) -> None:
    stage = Stage(tmp_path, asking(chain(deadline_s=12 * HOUR_S), window=window(6, 10)))
    stage.busy_until_s = 6 * HOUR_S
    stage.keeps_every_promise()
    spent_s = explain_record(tmp_path / "record", "a").spent_s
    assert spent_s["access"] > 5 * HOUR_S and spent_s["command"] < HOUR_S
