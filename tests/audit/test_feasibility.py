"""Promise 5: which failure events excuse a late job. The job of `records.py` is due at 310 s and delivered at 325 s."""

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, SPARE, WORKER, Draft

NO_OVERLAP = "names no fault that overlapped anything that the job had reserved or held"


def make_late(draft: Draft) -> None:
    draft.job["deadline_s"] = 300
    draft.summary["late"] = 1


def blame(draft: Draft, at_s: float, node: str, kind: str = "silent") -> None:
    draft.log(at_s, "alpha", "failure", kind=kind, about=[node], jobs=["j"])


def book_nearly_all_of(draft: Draft, store: str, job: str = "j") -> None:
    """Have the job's plan leave too little room in a store for another capture."""
    draft.event("booked", job=job)["room_mb"] = {store: 7500}


def test_late_with_no_failure(draft: Draft) -> None:
    make_late(draft)
    draft.fault(20, "blackout", CAMERA, 20)
    draft.breaks(Rule.LATE, "no failure event names it")


@pytest.mark.parametrize(
    ("faulty", "blamed", "noticed_s", "objection"),
    [
        (CAMERA, CAMERA, 60, None),
        ("gamma", "gamma", 60, NO_OVERLAP),
        (SPARE, SPARE, 60, "names no faulty node that the job relied on"),
        (SPARE, CAMERA, 60, "names no node that had had a fault"),
        (CAMERA, CAMERA, 400, "came after the end"),
        (CAMERA, CAMERA, 324, "was logged only once the job was late"),
    ],
)
def test_a_failure_excuses_only_if_real_relied_on_and_in_time(
    draft: Draft, faulty: str, blamed: str, noticed_s: float, objection: str | None
) -> None:
    make_late(draft)
    draft.fault(20, "blackout", faulty, 20)
    blame(draft, noticed_s, blamed)
    if objection:
        draft.breaks(Rule.LATE, f"silent about {blamed} at {noticed_s:.1f} s {objection}")
    else:
        assert draft.passes().figures["late"] == 1


def test_a_fault_that_was_over_before_the_job_came_is_no_excuse(draft: Draft) -> None:
    make_late(draft)
    draft.fault(1, "blackout", CAMERA, 2)
    blame(draft, 60, CAMERA)
    draft.breaks(Rule.LATE, NO_OVERLAP)


def test_a_fault_after_the_plan_has_done_with_a_node_is_no_excuse(draft: Draft) -> None:
    make_late(draft)
    booked = draft.event("booked")
    booked["nodes"].append(SPARE)
    draft.fault(200, "blackout", SPARE, 20)
    blame(draft, 230, SPARE)
    booked["spans"] = {SPARE: [50, 210]}
    draft.passes()
    booked["spans"] = {SPARE: [50, 90]}
    draft.breaks(Rule.LATE, NO_OVERLAP)


def test_the_stop_of_a_host_is_an_excuse_from_when_it_was_begun_and_no_sooner(draft: Draft) -> None:
    make_late(draft)
    booked = draft.event("booked")
    booked["nodes"].append(SPARE)
    booked["spans"] = {SPARE: [50, 90]}
    draft.fault(200, "reboot", SPARE, 20)
    blame(draft, 230, SPARE)
    draft.event("fault", phase="begin")["struck_s"] = 80
    draft.passes()
    draft.event("fault", phase="begin")["struck_s"] = 120
    draft.breaks(Rule.LATE, NO_OVERLAP)


def test_a_fault_before_a_reservation_counts_only_if_the_reservation_was_given_up_for_it(
    draft: Draft,
) -> None:
    make_late(draft)
    booked = draft.event("booked")
    booked |= {"nodes": [*booked["nodes"], SPARE], "spans": {SPARE: [250, 300]}}
    draft.fault(20, "blackout", SPARE, 20)
    blame(draft, 45, SPARE)
    draft.breaks(Rule.LATE, NO_OVERLAP)
    draft.log(46, "alpha", "replanned", job="j", about=[SPARE])
    draft.passes()


def test_a_reservation_is_also_given_up_by_a_repair_that_only_the_next_leader_logs(draft: Draft) -> None:
    make_late(draft)
    booked = draft.event("booked")
    nodes = booked["nodes"]
    booked |= {"nodes": [*nodes, SPARE], "spans": {SPARE: [250, 300]}, "revision": 1}
    draft.fault(20, "blackout", SPARE, 20)
    blame(draft, 45, SPARE)
    draft.log(60, "beta", "booked", job="j", nodes=nodes, revision=2)
    draft.breaks(Rule.LATE, NO_OVERLAP)
    draft.events[-1]["about"] = [SPARE]
    draft.passes()


@pytest.mark.parametrize(
    "flaw",
    [
        None,
        "is over before the slot",
        "strikes after the event",
        "slot is after the deadline",
        "slot is after the end",
        "slot was booked after the event",
        "slot had been dropped",
        "job is only late",
    ],
)
def test_a_fault_that_lasts_into_the_slot_of_a_failed_job_is_an_excuse(
    draft: Draft, flaw: str | None
) -> None:
    make_late(draft)
    booked, from_s = draft.event("booked"), 400 if flaw == "slot is after the deadline" else 250
    without = {"nodes": booked["nodes"], "spans": {}}
    with_slot = {"nodes": [*booked["nodes"], SPARE], "spans": {SPARE: [from_s, from_s + 50]}}
    booked |= {"revision": 1} | (without if flaw == "slot was booked after the event" else with_slot)
    if flaw == "slot was booked after the event":
        draft.log(200, "alpha", "booked", job="j", revision=2, **with_slot)
    if flaw == "slot had been dropped":
        draft.log(15, "alpha", "booked", job="j", revision=2, **without)
    if flaw != "job is only late":
        draft.drop("delivered")
        del draft.history[2:]
        ended_s = 200 if flaw == "slot is after the end" else 4000
        draft.log(ended_s, "alpha", "failed", job="j", reason="no new plan could be found")
    at_s = 50 if flaw == "strikes after the event" else 20
    draft.fault(at_s, "pause", SPARE, 200 if flaw == "is over before the slot" else 5000)
    blame(draft, 45, SPARE)
    counts = check(draft.write()).counts
    assert counts[Rule.FAILED] + counts[Rule.LATE] == (flaw is not None)


def test_a_fault_at_a_holder_of_the_data_is_an_excuse(draft: Draft) -> None:
    make_late(draft)
    draft.event("booked")["spans"] = {CAMERA: [10, 205]}
    draft.fault(250, "blackout", CAMERA, 20)
    blame(draft, 280, CAMERA)
    draft.passes()


@pytest.mark.parametrize(
    ("events", "is_excuse"),
    [
        ([("set_aside", 1000)], False),
        ([("set_aside", 500)], True),
        ([("set_aside", 500), ("released", 500)], True),
        ([("set_aside", 1000), ("read_again", 1000)], True),
        ([("set_aside", 1000), ("read_again", 1000), ("set_aside", 1000)], False),
        ([("set_aside", 1000), ("stored", 1000)], True),
        ([("set_aside", 1000), ("stored", 1000), ("released", 1000)], False),
    ],
)
def test_a_copy_that_is_set_aside_makes_no_holder_whose_fault_is_an_excuse(
    draft: Draft, events: list[tuple[str, float]], is_excuse: bool
) -> None:
    make_late(draft)
    draft.event("booked")["spans"] = {CAMERA: [10, 205]}
    for number, (event, size_mb) in enumerate(events):
        draft.piece(210 + 5 * number, CAMERA, event, "cap", size_mb=size_mb, **{"from": WORKER})
    draft.fault(250, "blackout", CAMERA, 20)
    blame(draft, 280, CAMERA)
    assert draft.verdict().counts[Rule.LATE] == (not is_excuse)


def test_a_fresh_fault_at_a_holder_is_no_excuse_once_the_product_is_down(draft: Draft) -> None:
    make_late(draft)
    draft.fault(300, "blackout", CAMERA, 30)
    blame(draft, 324, CAMERA, "late")
    draft.breaks(Rule.LATE, "was logged only once the job was late")


def test_a_site_that_the_job_did_not_wait_for_does_not_reopen_the_list_of_faults(draft: Draft) -> None:
    make_late(draft)
    draft.fault(20, "blackout", CAMERA, 20)
    draft.fault(280, "pause", "gamma", 10)
    blame(draft, 324, CAMERA)
    draft.breaks(Rule.LATE, "was logged only once the job was late")


def keep_in_orbit(draft: Draft) -> None:
    """The product comes down only at 490 s."""
    make_late(draft)
    draft.postpone(300, 170)


def test_a_failure_that_is_logged_after_the_deadline_is_no_excuse_though_the_job_is_in_orbit(
    draft: Draft,
) -> None:
    keep_in_orbit(draft)
    draft.fault(20, "blackout", CAMERA, 20)
    blame(draft, 450, CAMERA)
    draft.breaks(Rule.LATE, "was logged only once the job was late")
    draft.fault(280, "pause", "gamma", 150)  # Ground control may have been unable to log it sooner.
    draft.passes()


def test_a_fault_that_struck_after_the_deadline_is_no_excuse(draft: Draft) -> None:
    keep_in_orbit(draft)
    draft.fault(280, "pause", "gamma", 150)
    draft.fault(420, "blackout", CAMERA, 20)
    blame(draft, 450, CAMERA)
    draft.breaks(Rule.LATE, NO_OVERLAP)


def test_without_a_fault_or_an_overrun_no_job_is_set_back(draft: Draft) -> None:
    blame(draft, 100, CAMERA, "missed_access_window")
    draft.breaks(Rule.SET_BACK, f"missed_access_window about {CAMERA} at 100.0 s, in a run without faults")
    draft.log(90, "alpha", "failure", kind="overrun", about=["alpha"], jobs=[], lag_s=5)
    draft.passes()


def test_a_control_site_is_an_excuse_only_if_the_job_had_to_wait_for_it(draft: Draft) -> None:
    make_late(draft)
    draft.fault(1, "pause", "gamma", 100)
    blame(draft, 10.5, "gamma", "admission_held_up")
    draft.breaks(Rule.LATE, NO_OVERLAP)
    draft.call(9, "submit", None, site="gamma")
    draft.workload[0]["at"] = 9
    draft.summary |= dict.fromkeys(("wait_p50_s", "wait_p95_s", "wait_p99_s"), 316)
    draft.passes()


@pytest.mark.parametrize(
    ("booked_s", "struck_s", "is_excused"),
    [(10.5, 15, False), (80, 15, True), (80, 70, False), (80, 140, False)],
)
def test_a_site_is_an_excuse_while_an_admitted_job_waits_for_its_shard(
    draft: Draft, booked_s: float, struck_s: float, is_excused: bool
) -> None:
    make_late(draft)
    draft.event("booked")["t"] = booked_s
    draft.fault(struck_s, "pause", "gamma", 60)
    blame(draft, 150, "gamma", "plan_broken")
    draft.passes() if is_excused else draft.breaks(Rule.LATE, NO_OVERLAP)


def test_a_job_that_is_admitted_only_after_its_deadline_may_be_named_then(draft: Draft) -> None:
    make_late(draft)
    draft.postpone(5, 1000)
    draft.fault(1, "pause", "gamma", 100)
    for row in draft.contacts:
        row[2:4] = row[2] + 1000, row[3] + 1000
    draft.call(10, "submit", None, site="gamma")
    blame(draft, 1010.5, "gamma", "admission_held_up")
    assert not check(draft.write()).counts[Rule.LATE]
    draft.event("failure")["t"] += 100
    assert check(draft.write()).counts[Rule.LATE]


def test_a_product_waits_for_the_sites_from_its_first_landing_though_it_comes_down_again(
    draft: Draft,
) -> None:
    draft.job["deadline_s"], draft.summary["late"] = 400, 1
    draft.postpone(322, 160)
    draft.fault(250, "pause", "gamma", 230)
    blame(draft, 330, "gamma", "delivery_held_up")
    draft.passes()
    draft.stored(484, "alpha", "mask", WORKER)
    draft.passes()


def test_a_site_has_only_so_long_to_recover_and_say_what_it_held_up(draft: Draft) -> None:
    make_late(draft)
    draft.postpone(320, 2000)
    draft.fault(330, "pause", "beta", 100)
    blame(draft, 430 + 620, "beta", "delivery_held_up")
    draft.passes()
    draft.event("failure")["t"] += 1
    draft.breaks(Rule.LATE, "was logged only once the job was late")


@pytest.mark.parametrize(
    ("node", "at_s", "jobs", "touched"),
    [
        (CAMERA, 100, ["j"], True),
        (WORKER, 100, [], True),
        (SPARE, 100, [], False),
        (SPARE, 100, ["j"], False),
        ("gamma", 100, [], False),
        (CAMERA, 2, [], False),
    ],
)
def test_an_overrun_may_cost_time_to_a_job_that_it_touched(
    draft: Draft, node: str, at_s: float, jobs: list[str], touched: bool
) -> None:
    make_late(draft)
    draft.summary["simulated"] = True
    draft.log(at_s, node, "failure", kind="overrun", about=[node], jobs=jobs, lag_s=2)
    if touched:
        assert draft.passes().figures["late_through_overrun"] == 1
    else:
        draft.breaks(Rule.LATE, "no failure event")


def test_an_overrun_may_cost_nothing_else(draft: Draft) -> None:
    draft.drop("delivered")
    del draft.history[2:]
    draft.log(325, "alpha", "failed", job="j", reason="too slow")
    draft.call(400, "status", 200, status="failed", reason="too slow")
    draft.summary |= {"delivered": 0, "failed": 1, "wait_p50_s": None, "wait_p95_s": None, "wait_p99_s": None}
    draft.log(100, "alpha", "failure", kind="overrun", about=[CAMERA], jobs=["j"], lag_s=5)
    draft.breaks(Rule.FAILED, "overrun about e-001")


@pytest.mark.parametrize("is_cloudy", [True, False])
def test_a_job_that_cloud_has_made_late_may_be_broken_by_a_later_fault(draft: Draft, is_cloudy: bool) -> None:
    """The job has settled for its cloudy look, so cloud alone does not excuse its failure."""
    draft.job["deadline_s"] = 300
    draft.job["steps"][0]["max_cloud_percent"] = 20
    draft.drop("delivered")
    draft.drop("released")
    del draft.history[2:]
    if is_cloudy:
        found = {"step": "cap", "attempt": 1, "cloud_percent": 50}
        draft.log(205, WORKER, "failure", kind="cloudy", about=[], jobs=["j"], **found)
    draft.fault(2000, "reboot", "alpha", 20)
    blame(draft, 2100, "alpha")
    draft.log(4000, "alpha", "failed", job="j", reason="no new plan could be found")
    assert check(draft.write()).counts[Rule.FAILED] == (not is_cloudy)


@pytest.mark.parametrize(("planned_s", "is_excused"), [(1000, False), (2500, True)])
def test_cloud_gives_no_more_time_to_log_an_early_fault_than_the_plans_took(
    draft: Draft, planned_s: float, is_excused: bool
) -> None:
    draft.job["deadline_s"] = 300
    draft.job["steps"][0]["max_cloud_percent"] = 20
    draft.drop("delivered")
    del draft.history[2:]
    draft.event("booked")["expected_s"] = planned_s
    draft.log(
        205, WORKER, "failure", kind="cloudy", about=[], jobs=["j"], step="cap", attempt=1, cloud_percent=50
    )
    draft.fault(20, "blackout", CAMERA, 20)
    blame(draft, 2100, CAMERA)
    draft.log(4000, "alpha", "failed", job="j", reason="no new plan could be found")
    assert check(draft.write()).counts[Rule.FAILED] == (not is_excused)


@pytest.mark.parametrize(
    ("down", "is_excused"), [(["alpha"], True), (["gamma"], False), (["gamma", "beta"], True)]
)
def test_commands_that_are_held_back_need_only_the_leader_and_a_majority(
    draft: Draft, down: list[str], is_excused: bool
) -> None:
    make_late(draft)
    draft.event("booked").update(uplink_s=60, spans={})
    for site in down:
        draft.fault(50, "pause", site, 20)
    blame(draft, 75, down[0])
    draft.passes() if is_excused else draft.breaks(Rule.LATE, NO_OVERLAP)


@pytest.mark.parametrize(
    ("flaw", "objection"),
    [
        ({}, None),
        ({"store": SPARE}, "names no store that the job had booked"),
        ({"store": CAMERA}, "names no other job that had data in that store"),
        ({"by": "j"}, "names no other job that had data in that store"),
        ({"by": "nobody"}, "names no other job that had data in that store"),
        ({"about": ["e-005"]}, "names no fault that had set the other job back"),
        ({"about": [WORKER]}, "names no node that had had a fault"),
        ({"t": 324}, "was logged only once the job was late"),
    ],
)
def test_room_that_is_taken_excuses_only_if_a_fault_has_kept_another_jobs_data_there(
    draft: Draft, flaw: dict[str, object], objection: str | None
) -> None:
    make_late(draft)
    draft.workload.append({"at": 10, "job": draft.job | {"key": "k"}})
    draft.log(11, "alpha", "booked", job="k", nodes=[SPARE, "alpha"])
    draft.stored(30, WORKER, "cap", SPARE, job="k")
    draft.fault(20, "blackout", SPARE, 20)
    draft.fault(20, "blackout", "e-005", 20)
    book_nearly_all_of(draft, WORKER)
    draft.log(60, WORKER, "failure", kind="room_taken", about=[SPARE], jobs=["j"], store=WORKER, by="k")
    draft.events[-1] |= flaw
    late = [str(v) for v in check(draft.write()).violations if v.rule == Rule.LATE and "job j" in str(v)]
    assert [objection in message for message in late] == [True] if objection else not late


@pytest.mark.parametrize(
    ("flaw", "objection"),
    [
        ({}, None),
        ({"t": 100}, "names a contact over which the job had nothing to send just then"),
        ({"start": 300}, "names no contact that the node had just then"),
        ({"peer": "beta"}, "names no contact that the node had just then"),
        ({"by": "nobody"}, "names no job that had data to copy from that node"),
        ({"t": 305, "start": 300}, "names a job of which no spare was sent in that time"),
        ({"about": ["e-005"]}, "names no fault that can have taken a copy of the other job's data"),
        ({"about": [WORKER]}, "names no node that had had a fault"),
        ({"t": 324, "start": 300}, "link_taken about"),
    ],
)
def test_link_time_that_is_taken_excuses_only_if_a_fault_has_hit_the_data_that_took_it(
    draft: Draft, flaw: dict[str, object], objection: str | None
) -> None:
    make_late(draft)
    draft.workload.append({"at": 10, "job": draft.job | {"key": "k"}})
    draft.log(11, "alpha", "booked", job="k", nodes=[SPARE, "alpha"])
    draft.stored(30, WORKER, "cap", SPARE, job="k")
    draft.fault(20, "blackout", SPARE, 20)
    draft.fault(20, "blackout", "e-005", 20)
    draft.stored(199, "alpha", "cap", WORKER, job="k")
    draft.log(
        190, WORKER, "failure", kind="link_taken", about=[SPARE], jobs=["j"], by="k", peer="alpha", start=80
    )
    draft.events[-1] |= flaw
    late = [str(v) for v in check(draft.write()).violations if v.rule == Rule.LATE and "job j" in str(v)]
    assert [objection in message for message in late] == [True] if objection else not late


@pytest.mark.parametrize(("was_displaced", "blamed"), [(True, "e-005"), (False, "e-005"), (True, "e-006")])
def test_a_job_that_has_lost_its_room_to_a_fault_may_take_anothers_for_the_same(
    draft: Draft, was_displaced: bool, blamed: str
) -> None:
    make_late(draft)
    for key, nodes in (("k", [SPARE, WORKER]), ("first", ["e-005", SPARE])):
        draft.workload.append({"at": 10, "job": draft.job | {"key": key}})
        draft.log(11, "alpha", "booked", job=key, nodes=nodes)
        draft.stored(30, nodes[1], "cap", nodes[0], job=key)
    draft.fault(20, "blackout", "e-005", 20)
    book_nearly_all_of(draft, WORKER)
    book_nearly_all_of(draft, SPARE, "k")
    taken = {"kind": "room_taken", "about": ["e-005", "e-006"]}
    if was_displaced:
        draft.log(50, SPARE, "failure", jobs=["k"], store=SPARE, by="first", **taken)
    draft.log(60, WORKER, "failure", jobs=["j"], store=WORKER, by="k", **taken | {"about": [blamed]})
    late = [v for v in check(draft.write()).violations if v.rule == Rule.LATE and "job j" in str(v)]
    assert bool(late) != (was_displaced and blamed == "e-005")


@pytest.mark.parametrize(
    ("node", "from_s", "for_s", "is_cause"),
    [
        (WORKER, 60, 40, True),
        ("alpha", 60, 40, True),
        (WORKER, 55, 10, False),  # It was back before its pass.
        ("e-002", 60, 40, False),  # It could have heard only from the store.
        (SPARE, 60, 40, False),  # It lies beside the way.
    ],
)
def test_only_a_node_on_the_way_of_the_word_of_a_jobs_end_can_have_lost_it(
    draft: Draft, node: str, from_s: float, for_s: float, is_cause: bool
) -> None:
    make_late(draft)
    draft.contacts.append([CAMERA, "e-002", 50, 500, 200, 0])
    draft.workload.append({"at": 10, "job": draft.job | {"key": "k"}})
    draft.stored(30, CAMERA, "cap", job="k")
    draft.log(40, "beta", "failed", job="k", reason="given up")
    draft.piece(340, CAMERA, "released", "cap", job="k")
    draft.fault(from_s, "blackout", node, for_s)
    book_nearly_all_of(draft, CAMERA)
    draft.log(140, CAMERA, "failure", kind="room_taken", about=[node], jobs=["j"], store=CAMERA, by="k")
    late = [v for v in check(draft.write()).violations if v.rule == Rule.LATE and "job j" in str(v)]
    assert bool(late) != is_cause
