"""Promises 3 and 5: one right product on two sites, on time unless a real fault explains why not."""

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, SPARE, Draft


def test_two_products(draft: Draft) -> None:
    draft.events.append({**draft.event("delivered"), "t": 330, "node": "beta"})
    draft.passes()
    draft.events[-1]["sha256"] = "other"
    draft.breaks(Rule.ONE_PRODUCT, "beta another at 330.0 s")


def test_a_client_gets_other_bytes(draft: Draft) -> None:
    draft.call(500, "product", 200, sha256="other")
    draft.breaks(Rule.ONE_PRODUCT, "gave other")


def test_a_product_from_another_attempt_than_it_names(draft: Draft) -> None:
    draft.output(175, CAMERA, "captured", "cap", attempt=2, start=160)
    draft.event("delivered")["attempts"]["cap"] = 2
    draft.breaks(Rule.LINEAGE, "mask#1 read {'cap': 1}")


def test_a_product_that_its_captures_do_not_give(draft: Draft) -> None:
    draft.event("captured")["start"] = 144
    draft.breaks(Rule.PRODUCT_BYTES, "its captures give")


def test_a_product_at_one_site(draft: Draft) -> None:
    draft.event("stored", node="beta")["t"] = 330
    draft.breaks(Rule.GROUND_COPIES, "is at 1 ground sites")


def test_a_site_that_lets_a_product_go(draft: Draft) -> None:
    draft.piece(500, "beta", "released", "mask")
    draft.breaks(Rule.GROUND_COPIES, "let go by beta")


def test_a_product_is_copied_again_after_a_site_loses_it(draft: Draft) -> None:
    draft.fault(450, "dropout", "beta", 100)
    draft.call(20_000, "status", 200, status="delivered")
    draft.breaks(Rule.GROUND_COPIES, "lost its copy on beta")
    draft.stored(570, "gamma", "mask", "alpha")
    assert draft.passes().figures["product_copy_p100_s"] == 120


def test_a_product_that_nobody_could_fetch(draft: Draft) -> None:
    draft.history[3]["code"] = 503
    draft.breaks(Rule.VANISHED, "never fetched")


def make_late(draft: Draft) -> None:
    draft.job["deadline_s"] = 300
    draft.summary["late"] = 1


def test_late_with_no_failure(draft: Draft) -> None:
    make_late(draft)
    draft.fault(20, "blackout", CAMERA, 20)
    draft.breaks(Rule.LATE, "no failure event names it")


@pytest.mark.parametrize(
    ("faulty", "blamed", "noticed_s", "excused"),
    [
        (CAMERA, CAMERA, 60, True),
        ("gamma", "gamma", 60, True),
        (SPARE, SPARE, 60, False),
        (SPARE, CAMERA, 60, False),
        (CAMERA, CAMERA, 400, False),
    ],
)
def test_a_failure_excuses_only_if_earlier_real_and_relied_on(
    draft: Draft, faulty: str, blamed: str, noticed_s: float, excused: bool
) -> None:
    make_late(draft)
    draft.fault(20, "blackout", faulty, 20)
    draft.log(noticed_s, "alpha", "failure", kind="silent", about=[blamed], jobs=["j"])
    if excused:
        assert draft.passes().figures["late"] == 1
    else:
        draft.breaks(Rule.LATE, f"silent about {blamed}")


def test_an_overrun_may_cost_time(draft: Draft) -> None:
    make_late(draft)
    draft.log(100, "host", "failure", kind="overrun", about=[], jobs=[])
    assert draft.passes().figures["late_through_overrun"] == 1


def test_an_overrun_may_cost_nothing_else(draft: Draft) -> None:
    draft.drop("delivered")
    del draft.history[2:]
    draft.log(325, "alpha", "failed", job="j", reason="too slow")
    draft.call(400, "status", 200, status="failed", reason="too slow")
    draft.summary |= {"delivered": 0, "failed": 1, "wait_p50_s": None, "wait_p95_s": None, "wait_p99_s": None}
    draft.log(100, "alpha", "failure", kind="overrun", about=[CAMERA], jobs=["j"])
    draft.breaks(Rule.FAILED, "overrun about e-001")


@pytest.mark.parametrize(("stored_s", "erased_s", "is_fair"), [(324.5, 324.7, True), (321, 322, False)])
def test_a_second_copy_counts_within_the_skew_though_its_site_is_blamed_just_after(
    draft: Draft, stored_s: float, erased_s: float, is_fair: bool
) -> None:
    draft.event("stored", node="beta")["t"] = stored_s
    draft.fault(erased_s, "dropout", "beta", 10)
    draft.log(324.9, "alpha", "failure", kind="late", about=["beta"], jobs=[])
    draft.stored(340, "beta", "mask", "alpha")
    if is_fair:
        draft.passes()
    else:
        draft.breaks(Rule.GROUND_COPIES, "is at 1 ground sites")
