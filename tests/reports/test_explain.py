import json
from typing import get_args

import pytest
from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.model.jobs.history import Cause, JobHistory, Leg, PlacedStep, PlannedTransfer, Revision
from overfly.model.jobs.job import Job, JobRecord, Step
from overfly.reports.from_history import explain_history
from overfly.reports.from_record import explain_record
from overfly.reports.text import render
from tests.audit.records import CAMERA, SPARE, WORKER, Draft
from tests.audit.test_ground import mask_at_alpha, with_ground


def explain(draft, *arguments):
    return CliRunner().invoke(
        app, ["explain", *arguments, "--record", str(draft.write())], catch_exceptions=False
    )


def test_a_record_tells_where_steps_ran_which_way_data_went_and_where_the_time_went(tmp_path):
    draft = Draft(tmp_path)
    explanation = json.loads(explain(draft, "j", "--json").stdout)
    assert [(run["step"], run["node"]) for run in explanation["executions"]] == [
        ("cap", CAMERA),
        ("mask", WORKER),
    ]
    ways = [(way["path"], way["size_mb"], way["arrival_s"]) for way in explanation["routes"]]
    assert ways == [([CAMERA, WORKER], 1000, 205), ([WORKER, "alpha"], 600, 320)]
    assert sum(explanation["spent_s"].values()) == 315
    assert explain(draft, "j").stdout.startswith("j was delivered in 5.2 min, 174.8 min before its deadline.")


def test_a_record_tells_which_steps_ran_on_the_ground_and_what_crossed_the_lines(tmp_path):
    draft = Draft(tmp_path)
    with_ground(draft)
    mask_at_alpha(draft)
    told = explain(draft, "j").stdout
    assert f"on {CAMERA}" in told
    assert "cloud_mask  at the station alpha" in told
    assert "alpha > beta" in told


def test_a_late_job_is_put_down_to_its_own_fault_and_no_other(tmp_path):
    draft = Draft(tmp_path)
    draft.postpone(300, 12000)
    draft.fault(250, "blackout", WORKER, for_s=600)
    draft.fault(240, "reboot", SPARE, for_s=600)
    draft.log(400, "alpha", "failure", kind="missed_contact", about=[WORKER], jobs=["j"])
    told = explain(draft, "j").stdout
    assert "delivered late" in told
    assert f"It was set back: fault: blackout of {WORKER} for 10 min." in told
    assert "reboot" not in told


def test_a_late_job_is_not_put_down_to_a_fault_from_before_its_start_alone(tmp_path):
    draft = Draft(tmp_path)
    draft.postpone(300, 12000)
    draft.fault(0, "dropout", SPARE, for_s=6000)
    draft.fault(250, "blackout", WORKER, for_s=600)
    draft.log(400, "alpha", "failure", kind="plan_broken", about=[SPARE, WORKER], jobs=["j"])
    assert (
        f"set back: fault: blackout of {WORKER} for 10 min. That was one of 3" in explain(draft, "j").stdout
    )


def test_a_long_list_of_setbacks_is_cut_unless_all_are_asked_for(tmp_path):
    draft = Draft(tmp_path)
    for time_s in range(20, 320, 15):
        draft.log(time_s, "alpha", "failure", kind="plan_broken", about=[WORKER], jobs=["j"])
        draft.log(time_s + 1, "alpha", "replanned", job="j", about=[WORKER])
    assert "and 8 more" in explain(draft, "j").stdout
    assert explain(draft, "j", "--full").stdout.count("planned it again") == 20


@pytest.mark.parametrize(
    ("code", "said"), [(409, "k was refused: no access."), (422, "k was not a valid job")]
)
def test_a_record_knows_why_a_job_was_turned_away(tmp_path, code, said):
    draft = Draft(tmp_path)
    draft.workload.append(
        {"at": 20, "job": {**draft.job, "key": "k", "deadline_s": 9 if code == 409 else -9}}
    )
    draft.call(20, "submit", code, key="k", reason="refused: no access")
    assert explain(draft, "k").stdout.startswith(said)


def test_a_failed_job_gives_its_reason(tmp_path):
    draft = Draft(tmp_path)
    draft.drop("delivered")
    del draft.history[2:]
    draft.log(610, "alpha", "failed", job="j", reason="out of repairs")
    draft.log(235, WORKER, "failure", kind="operation_failed", jobs=["j"], detail="division by zero")
    told = render(explain_record(draft.write(), "j"))
    assert told.startswith("j failed after 10.0 min: out of repairs.")
    assert f"{WORKER} could not run a step: division by zero" in told


def test_a_mistyped_key_gets_a_suggestion(tmp_path):
    result = explain(Draft(tmp_path), "jj")
    assert result.exit_code == 4
    assert "did you mean j?" in result.stderr


def test_a_live_explanation_follows_the_input_that_comes_last():
    steps = (
        Step("a", "capture"),
        Step("b", "capture"),
        Step("m", "mosaic", ("a", "b")),
        Step("o", "downlink", ("m",)),
    )
    history = JobHistory(
        JobRecord("j", "capturing", "", "routine", start_s=100, due_s=1000, expected_s=1100),
        Job("j", steps),
        (Revision(1, 102, 700, "admitted"), Revision(2, 300, 1100, "plan_broken", ("s9",))),
        (
            PlacedStep("a", 1, "capture", "s1", 585, 600, 10, reported_end_s=600),
            PlacedStep("b", 2, "capture", "s2", 485, 500, 10, reported_end_s=None),
            PlacedStep("m", 2, "mosaic", "s1", 840, 900, 18, reported_end_s=None),
        ),
        (
            PlannedTransfer("b", 2, (0,), 10, "s2", (Leg("s3", 510, 520), Leg("s1", 790, 800))),
            PlannedTransfer("m", 2, (0,), 18, "s1", (Leg("troll", 1090, 1100),)),
        ),
    )
    explanation = explain_history(history)
    spent_s = {
        "command": 2,
        "repair": 198,
        "access": 200,
        "gathering": 300,
        "queue": 40,
        "work": 60,
        "downlink": 200,
    }
    assert explanation.spent_s == spent_s
    assert [run.note for run in explanation.executions] == ["planned", "", "planned"]
    told = render(explanation)
    assert "arrive 1.7 min after its deadline" in told
    assert "could no longer be kept (s9)" in told
    assert "s2 > s3 > s1" in told


@pytest.mark.parametrize("cause", [cause for cause in get_args(Cause) if cause != "admitted"])
def test_every_cause_of_a_new_plan_has_words(cause):
    history = JobHistory(
        JobRecord("j", "cancelled", "", "routine", start_s=100, due_s=1000, expected_s=700, ended_s=400),
        Job("j", (Step("a", "capture"), Step("o", "downlink", ("a",)))),
        (Revision(1, 102, 600, "admitted"), Revision(2, 300, 700, cause, ("s9",))),
        tasks=(),
        transfers=(),
    )
    assert "(s9), so it was planned again" in render(explain_history(history))


def test_a_record_tells_of_turns_and_batteries(tmp_path):
    draft = Draft(tmp_path)
    draft.event("captured").update(turn_deg=12.3, battery_wh=251.2)
    assert f"on {CAMERA}  after a turn of 12°, leaving at least 251 Wh" in explain(draft, "j").stdout
