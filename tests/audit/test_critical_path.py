from itertools import pairwise

from overfly.audit.critical_path import critical_path, time_spent_s
from overfly.audit.job_log import gather_job_logs
from overfly.audit.record import read_record
from tests.audit.records import CAMERA, SPARE, WORKER

PLAIN = {"command": 72, "access": 78, "gathering": 45, "queue": 5, "work": 25, "downlink": 90, "repair": 0}


def path(draft):
    record = read_record(draft.write())
    (log,) = gather_job_logs(record)
    return critical_path(log, record.fleet)


def spent(draft):
    legs = path(draft)
    assert (legs[0].from_s, legs[-1].until_s) == (10, 325)
    assert all(before.until_s == after.from_s for before, after in pairwise(legs))
    return time_spent_s(legs)


def replan(draft, t, node, ordered_s):
    draft.log(t, "alpha", "booked", job="j", nodes=[node], revision=2)
    draft.log(ordered_s, node, "ordered", job="j", revision=2)


def test_the_legs_cover_the_wait_and_say_where_the_job_was(draft):
    assert spent(draft) == PLAIN
    assert [leg.node for leg in path(draft)] == [CAMERA] * 3 + [WORKER] * 3 + ["alpha"]


def test_the_path_follows_the_input_that_came_last_and_not_the_one_made_last(draft):
    draft.job["steps"].append({"id": "near", "op": "capture", "lat": 0.0, "lon": -80.0, "size_mb": 1000})
    draft.job["steps"][1]["inputs"].append("near")
    draft.event("computed")["inputs"]["near"] = 1
    draft.output(190, WORKER, "captured", "near", start=175.0)
    draft.stored(190, WORKER, "near")
    assert spent(draft) == PLAIN
    draft.event("stored", step="near")["t"] = draft.event("captured", step="near")["t"] = 208
    assert spent(draft) == PLAIN | {"command": 71, "access": 127, "gathering": 0, "queue": 2}


def test_a_second_copy_and_a_piece_sent_twice_are_off_the_path(draft):
    draft.stored(209, SPARE, "cap", CAMERA)
    draft.stored(208, WORKER, "cap", CAMERA, size_mb=500)
    assert spent(draft) == PLAIN


def test_a_piece_is_followed_through_its_relay(draft):
    draft.stored(170, SPARE, "cap", CAMERA)
    draft.event("stored", offset_mb=500)["from"] = SPARE
    gathering = [leg[2:] for leg in path(draft) if leg.part == "gathering"]
    assert gathering == [(CAMERA, 160, 170), (SPARE, 170, 205)]


def test_the_time_before_the_plan_that_asked_for_the_capture_is_repair(draft):
    draft.event("booked")["nodes"] = [SPARE, WORKER]
    draft.drop("ordered", node=CAMERA)
    replan(draft, 60.5, CAMERA, 82)
    assert spent(draft) == PLAIN | {"repair": 50, "command": 22}


def test_a_new_plan_for_another_satellite_is_not_repair(draft):
    replan(draft, 100, SPARE, 250)
    assert spent(draft) == PLAIN


def test_data_that_waits_for_new_commands_is_under_repair(draft):
    replan(draft, 280, WORKER, 301)
    assert spent(draft) == PLAIN | {"repair": 66, "downlink": 24}


def test_a_step_that_waits_for_a_busy_processor_is_not_under_repair_though_a_new_command_comes(draft):
    draft.output(210, WORKER, "computed", "mask", job="other", start=190, inputs={"cap": 1})
    replan(draft, 190, WORKER, 209)
    record = read_record(draft.write())
    log = next(log for log in gather_job_logs(record) if log.job)
    assert time_spent_s(critical_path(log, record.fleet)) == PLAIN


def test_only_the_part_of_a_wait_in_which_the_processor_was_free_is_under_repair(draft):
    draft.output(207, WORKER, "computed", "mask", job="other", start=190, inputs={"cap": 1})
    replan(draft, 190, WORKER, 209)
    record = read_record(draft.write())
    log = next(log for log in gather_job_logs(record) if log.job)
    assert time_spent_s(critical_path(log, record.fleet)) == PLAIN | {"repair": 2, "queue": 3}


def test_a_new_command_is_a_repair_only_of_the_wait_that_it_changes(draft):
    replan(draft, 190, WORKER, 209)
    draft.log(301, WORKER, "ordered", job="j", revision=3, tasks=["mask"], transfers=[])
    draft.event("ordered", revision=2).update(tasks=[], transfers=["mask"])
    assert spent(draft) == PLAIN
    draft.event("ordered", revision=3)["transfers"] = ["mask"]
    assert spent(draft) == PLAIN | {"repair": 66, "downlink": 24}


def test_a_first_plan_s_slow_command_is_no_repair_whatever_its_revision(draft):
    replan(draft, 280, SPARE, 290)
    draft.log(301, WORKER, "ordered", job="j")
    for event in draft.events:
        if event["event"] in ("booked", "ordered"):
            event["revision"] = event.get("revision", 1) + 70_000  # As after an accepted loss.
    assert spent(draft) == PLAIN


def test_data_on_a_satellite_that_is_down_is_under_repair(draft):
    draft.piece(265, WORKER, "kept", "mask")
    assert spent(draft) == PLAIN | {"repair": 30, "downlink": 60}


def test_a_record_that_lacks_a_step_gives_no_path(draft):
    draft.drop("captured")
    assert path(draft) == []
