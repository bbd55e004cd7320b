"""The campaign's verdict passes a right history, and catches each kind of wrong answer."""

from typing import Any

import pytest

from tests.campaign.verdict import Call, wrong_answers


def call_at(time_s: float, call: str, code: int | None, key: str = "job", **more: Any) -> Call:
    return Call(call, key, "oregon", 1, time_s, time_s + 0.5, code, **more)


RIGHT = [
    call_at(0, "submit", None),
    call_at(1, "submit", 201, status="accepted"),
    call_at(2, "product", 409),
    call_at(3, "status", 200, status="delivered", facts={"product": "aa"}),
    call_at(3.2, "status", 200, status="downlinking"),  # It overlaps the call before it.
    call_at(4, "product", 200, status="delivered", facts={"product": "aa"}),
    call_at(5, "list", 200, listed=[("job", "delivered")]),
    call_at(6, "status", 503),
    call_at(0, "add token", 201, "kept", facts={"role": "analyst"}),
    call_at(0, "add token", 201, "revoked"),
    call_at(1, "revoke token", 503, "revoked"),
    call_at(2, "revoke token", 404, "revoked"),
    call_at(3, "use token", 200, "revoked"),
    call_at(4, "use token", 401, "revoked"),
]


def test_a_right_history_passes() -> None:
    assert list(wrong_answers(RIGHT)) == []


@pytest.mark.parametrize(
    ("wrong", "complaint"),
    [
        (call_at(9, "status", 404), "wrong code"),
        (call_at(9, "status", 500), "wrong code"),
        (call_at(9, "clash", 201), "wrong code"),
        (call_at(9, "submit", 201, status="delivered"), "admitted twice"),
        (call_at(9, "submit", 409), "refused after it was admitted"),
        (call_at(9, "status", 200, status="capturing"), "moved backward"),
        (call_at(9, "list", 200, listed=[("job", "accepted")]), "moved backward"),
        (call_at(9, "status", 200, status="cancelled"), "its statuses are"),
        (call_at(9, "status", 200, status="deliveree"), "its statuses are"),
        (call_at(9, "product", 200, facts={"product": "ab"}), "its product changed"),
        (call_at(9, "product", 409), "has no product"),
        (call_at(9, "list", 200, listed=[]), "lacks ['job']"),
        (call_at(9, "list", 200, listed=[("job", "delivered"), ("hob", "delivered")]), "never admitted"),
        (call_at(9, "use token", 200, "revoked"), "revived"),
        (call_at(9, "use token", 401, "kept"), "turned away"),
        (call_at(9, "use token", 200, "kept", facts={"role": "operator"}), "its role changed"),
        (call_at(9, "revoke token", 404, "kept"), "vanished"),
    ],
)
def test_a_wrong_answer_is_caught(wrong: Call, complaint: str) -> None:
    (said,) = wrong_answers([*RIGHT, wrong])
    assert complaint in said
