"""The order desk's jobs, of which no client's history knows."""

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import Draft


def ask(draft: Draft, at_s: float, code: int | None, call: str = "submit", **changes: object) -> None:
    draft.log(at_s, "beta", "desk_asks", job="j", call=call, definition=draft.job | changes)
    if code:
        draft.log(at_s + 1, "beta", "desk_answered", job="j", asked_s=at_s, code=code)


@pytest.fixture
def desk(draft: Draft) -> Draft:
    draft.workload, draft.history = [], []
    draft.summary |= {"jobs": 0, "admitted": 0, "delivered": 0}
    draft.summary |= dict.fromkeys(("wait_p50_s", "wait_p95_s", "wait_p99_s"))
    return draft


@pytest.mark.parametrize("code", [201, 503, None])
def test_a_job_counts_as_submitted_once_the_desk_has_asked(desk: Draft, code: int | None) -> None:
    desk.breaks(Rule.ANSWER, "never admitted")
    ask(desk, 10, code)
    desk.passes()


def test_a_try_that_was_refused_is_not_the_job(desk: Draft) -> None:
    ask(desk, 1, 409, steps=[])
    desk.breaks(Rule.ANSWER, "never admitted")
    ask(desk, 10, 503)
    desk.passes()


def test_its_product_is_held_to_its_captures(desk: Draft) -> None:
    ask(desk, 10, 201)
    desk.event("delivered")["sha256"] = "0" * 64
    desk.breaks(Rule.PRODUCT_BYTES, "but its captures give")


@pytest.mark.parametrize(
    ("call", "code", "rule", "saying"),
    [
        ("submit", 201, Rule.ANSWER, "already admitted"),
        ("submit", 500, Rule.ANSWER, "does not allow"),
        ("cancel", 404, Rule.VANISHED, "was admitted"),
    ],
)
def test_a_wrong_answer(desk: Draft, call: str, code: int, rule: Rule, saying: str) -> None:
    ask(desk, 10, 201)
    ask(desk, 50, code, call)
    desk.breaks(rule, saying)


@pytest.mark.parametrize("code", [201, None])
def test_it_must_end_unless_the_run_ends_first_or_the_desk_cancels_it(desk: Draft, code: int | None) -> None:
    ask(desk, 10, code)
    desk.drop("delivered")
    desk.events = [line for line in desk.events if line.get("step") is None]
    desk.passes()
    desk.log(26_000, "beta", "started")
    assert "never ended" in str(desk.verdict().violations)
    ask(desk, 100, 200, "cancel")
    assert "never ended" not in str(desk.verdict().violations)


def test_a_job_of_another_client_is_held_to_the_rules_by_its_definition(desk: Draft) -> None:
    desk.log(10.2, "alpha", "defined", job="j", submitted_s=10, definition=desk.job)
    desk.passes()
    desk.event("delivered")["sha256"] = "0" * 64
    desk.breaks(Rule.PRODUCT_BYTES, "but its captures give")


def test_a_definition_admits_no_job_that_the_desk_was_refused(desk: Draft) -> None:
    ask(desk, 10, 409)
    desk.log(10.2, "alpha", "defined", job="j", submitted_s=10, definition=desk.job)
    desk.breaks(Rule.ANSWER, "never admitted")
