"""Promises 1 and 4: what clients are told."""

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, WORKER, Draft


def test_an_admitted_job_that_is_not_found(draft: Draft) -> None:
    draft.call(100, "status", 404)
    draft.breaks(Rule.VANISHED, "got 404, but the job was admitted")


def test_not_knowing_is_always_allowed(draft: Draft) -> None:
    draft.call(5, "status", 404)
    draft.call(100, "status", 503)
    draft.call(110, "cancel", None)
    draft.call(120, "product", 409)
    draft.passes()


def never_deliver(draft: Draft) -> None:
    draft.drop("delivered")
    del draft.history[2:]
    draft.call(600, "status", 503)
    draft.summary |= {"delivered": 0, "wait_p50_s": None, "wait_p95_s": None, "wait_p99_s": None}
    draft.events = [line for line in draft.events if line["event"] != "released"]


def test_a_job_that_never_ends(draft: Draft) -> None:
    never_deliver(draft)
    draft.breaks(Rule.VANISHED, "never ended", also=(Rule.STORES_EMPTY,))


def test_a_job_may_wait_for_a_majority_of_sites(draft: Draft) -> None:
    never_deliver(draft)
    draft.call(44_000, "status", 503)
    draft.fault(330, "pause", "alpha")
    draft.breaks(Rule.VANISHED, "never ended", also=(Rule.STORES_EMPTY,))
    draft.fault(330, "pause", "beta")
    draft.breaks(Rule.STORES_EMPTY, "still on e-000")


def test_a_lost_acknowledgement_is_followed_by_200(draft: Draft) -> None:
    draft.history[0]["code"] = 200
    draft.breaks(Rule.ANSWER, "first submission")
    draft.history[0] |= {"sent": 12, "returned": 13}
    draft.call(10, "submit", None)
    draft.passes()


@pytest.mark.parametrize(
    ("code", "saying"),
    [(201, "key was already admitted"), (409, "same job"), (422, "job is valid"), (500, "does not allow")],
)
def test_the_same_job_again(draft: Draft, code: int, saying: str) -> None:
    draft.workload.append({"at": 50, "job": draft.job})
    draft.call(50, "submit", 200)
    draft.passes()
    draft.history[-1] |= {"code": code, "reason": "no"}
    draft.breaks(Rule.ANSWER, saying)


def test_another_job_under_the_same_key(draft: Draft) -> None:
    draft.workload.append({"at": 50, "job": {**draft.job, "priority": "urgent"}})
    draft.call(50, "submit", 409, reason="key taken", line=1)
    draft.passes()
    draft.history[-1]["code"] = 200
    draft.breaks(Rule.ANSWER, "taken by another job")


def test_an_invalid_job(draft: Draft) -> None:
    draft.workload.append({"at": 50, "job": {"key": "bad", "steps": []}})
    draft.call(50, "submit", 422, key="bad")
    draft.passes()
    draft.history[-1]["code"] = 201
    draft.breaks(Rule.ANSWER, "job is invalid", also=(Rule.VANISHED,))


def test_a_refusal_leaves_the_key_free(draft: Draft) -> None:
    draft.workload.insert(0, {"at": 1, "job": {**draft.job, "deadline_s": 60}})
    draft.call(1, "submit", 409, reason="refused: no access in time")
    assert draft.passes().figures["wait_p50_s"] == 315


def test_a_refused_job_counts_as_infinite_and_does_not_exist(draft: Draft) -> None:
    draft.workload.append({"at": 50, "job": {**draft.job, "key": "k"}})
    draft.call(50, "submit", 409, key="k", reason="refused: no access in time")
    draft.summary |= {"jobs": 2, "refused": 1, "wait_p95_s": None, "wait_p99_s": None}
    assert draft.passes().figures["wait_p95_s"] is None
    draft.log(50, "alpha", "booked", job="k", nodes=[])
    draft.breaks(Rule.ANSWER, "never admitted")


def test_a_line_that_is_never_submitted(draft: Draft) -> None:
    draft.workload.append({"at": 50, "job": {**draft.job, "key": "k"}})
    draft.breaks(Rule.CLIENTS, "never submitted", also=(Rule.SUMMARY,))


def test_status_moves_backward(draft: Draft) -> None:
    draft.call(222, "status", 200, status="capturing")
    draft.passes()
    draft.call(224, "status", 200, status="capturing")
    draft.breaks(Rule.STATUS, "shows capturing, after status at beta")


def test_a_stale_answer_after_the_delivery(draft: Draft) -> None:
    draft.call(330, "status", 200, status="downlinking")
    draft.breaks(Rule.STATUS, "the log of alpha showed delivered")


def test_two_endings(draft: Draft) -> None:
    draft.call(500, "cancel", 409)
    draft.passes()
    draft.history[-1]["code"] = 200
    draft.breaks(Rule.STATUS, "ended as delivered at 325.0 s and cancelled")


def test_a_job_is_cancelled_only_on_request(draft: Draft) -> None:
    never_deliver(draft)
    for node, step in ((CAMERA, "cap"), (WORKER, "cap"), (WORKER, "mask")):
        draft.piece(340, node, "released", step)
    draft.call(330, "status", 200, status="cancelled")
    draft.breaks(Rule.STATUS, "unasked")
    draft.call(325, "cancel", None)
    draft.passes()
