"""`explain` is true to what happened in a simulated fleet."""

from pathlib import Path

from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.jobs.history import Revision
from overfly.model.operations.incident import Incident
from overfly.reports.costs import costliest
from overfly.reports.explanation import Cost, Explanation
from overfly.reports.from_history import explain_history
from overfly.reports.from_record import explain_record
from overfly.reports.text import render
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


def test_it_opens_with_the_fault_that_cost_most(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.strike("reboot", node := stage.until("computed", step="mask")["node"], for_s=600)
    stage.keeps_every_promise()
    for explanation in (explained_live(stage), explain_record(tmp_path / "record", "a")):
        assert node in explanation.costliest.what and explanation.costliest.cost_s > 300
        assert render(explanation).splitlines()[1].startswith("What cost it most: a failure at")


def test_the_plans_that_one_host_broke_add_up_and_outweigh_the_last_setback() -> None:
    minutes = [(74, ()), (94, ("a",)), (112, ("b",)), (132, ("a", "x")), (160, ("y",)), (150, ("y",))]
    revisions = [
        Revision(i, 10 * i, 60 * end, "plan_broken", about) for i, (end, about) in enumerate(minutes)
    ]
    host = Incident("id", "host_outage", ("a", "b"), "open", 5, None, {}, (), 1, ("j",), "rack-1")
    assert costliest(revisions, [host]) == Cost("host rack-1 (2 nodes) is down", 58 * 60, 3, "id")
    assert costliest(revisions).incident is None and costliest(revisions[4:], [host]) is None
