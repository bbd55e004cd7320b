"""Promises 3 and 5: one right product on two sites, on time unless a real fault explains why not."""

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, Draft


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


@pytest.mark.parametrize(("hosts", "after_s", "is_fair"), [(2, 1.9, True), (2, 2.1, False), (1, 0.1, False)])
def test_hosts_clocks_may_differ_also_for_a_job_whose_client_has_waited(
    draft: Draft, hosts: int, after_s: float, is_fair: bool
) -> None:
    draft.summary["hosts"] = hosts
    draft.event("delivered")["wait_s"] = 100  # Ground control has not seen all of its client's wait.
    draft.event("stored", node="beta")["t"] = draft.event("delivered")["t"] + after_s
    if is_fair:
        draft.passes()
    else:
        draft.breaks(Rule.GROUND_COPIES, "is at 1 ground sites")


def test_a_site_that_releases_a_product(draft: Draft) -> None:
    draft.piece(500, "beta", "released", "mask")
    draft.breaks(Rule.GROUND_COPIES, "released by beta")


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_product_goes_only_once_its_owner_or_a_policy_has_removed_it(
    draft: Draft, is_deleted: bool
) -> None:
    delivered = draft.event("delivered")
    asked = {
        "t": 490,
        "node": "alpha",
        "event": "removal_asked",
        "jobs": ["other"],
        "before_s": delivered["t"] - 60,
    }
    draft.events.append(asked)
    draft.piece(500, "beta", "released", "mask")
    draft.breaks(Rule.GROUND_COPIES, "released by beta")
    asked |= {"jobs": [delivered["job"]]} if is_deleted else {"before_s": delivered["t"] + 60}
    draft.breaks(Rule.GROUND_COPIES, "released by beta")
    draft.events.append(asked | {"t": 530, "node": "gamma", "event": "removal_found"})
    draft.passes()
    asked["t"] = 520
    draft.breaks(Rule.GROUND_COPIES, "released by beta")


def test_a_product_answers_410_only_once_it_is_removed_and_never_comes_back(draft: Draft) -> None:
    draft.call(500, "product", 410)
    draft.breaks(Rule.ANSWER, "neither its owner nor a policy")
    draft.events.append({"t": 490, "node": "alpha", "event": "removal_asked", "before_s": 480})
    draft.breaks(Rule.ANSWER, "neither its owner nor a policy")
    draft.log(491, "alpha", "expired", products_s=480)
    draft.passes()
    draft.call(600, "product", 200, sha256=draft.event("delivered")["sha256"])
    draft.breaks(Rule.ANSWER, "came back")


def test_a_product_is_copied_again_after_a_site_loses_it(draft: Draft) -> None:
    draft.fault(450, "dropout", "beta", 100)
    draft.call(20_000, "status", 200, status="delivered")
    draft.breaks(Rule.GROUND_COPIES, "lost its copy on beta")
    draft.stored(570, "gamma", "mask", "alpha")
    assert draft.passes().figures["product_copy_p100_s"] == 120


def test_a_product_that_nobody_could_fetch(draft: Draft) -> None:
    draft.history[3]["code"] = 503
    draft.breaks(Rule.VANISHED, "never fetched")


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


@pytest.mark.parametrize(
    ("decided_s", "blamed_s", "is_fair"), [(324.5, 324.9, True), (324.5, 324.4, False), (300, 322.5, False)]
)
def test_a_lost_copy_counts_only_if_its_site_is_blamed_while_the_delivery_is_being_written(
    draft: Draft, decided_s: float, blamed_s: float, is_fair: bool
) -> None:
    draft.event("stored", node="beta")["t"] = 321
    draft.fault(322, "dropout", "beta", 10)
    draft.event("delivered")["wait_s"] = decided_s - draft.history[0]["sent"]
    draft.log(blamed_s, "alpha", "failure", kind="late", about=["beta"], jobs=[])
    draft.stored(340, "beta", "mask", "alpha")
    if is_fair:
        draft.passes()
    else:
        draft.breaks(Rule.GROUND_COPIES, "is at 1 ground sites")


def test_sites_on_unlimited_lines_have_less_than_two_hours_to_copy_a_product_again(draft: Draft) -> None:
    draft.fault(450, "dropout", "beta", 100)
    draft.stored(4000, "gamma", "mask", "alpha")
    draft.breaks(Rule.GROUND_COPIES, "lost its copy on beta")


@pytest.mark.parametrize(
    ("made_to_lag", "stood", "lag_s", "is_excused"),
    [
        (["alpha"], ["alpha"], 3000, True),
        (["beta", "gamma"], ["beta", "gamma"], 3000, True),
        (["gamma"], ["gamma"], 3000, False),
        (["alpha"], ["alpha"], 500, False),
        (["alpha"], [], 3000, False),
        (["gamma"], ["alpha"], 3000, False),
    ],
)
def test_a_lag_excuses_a_lost_copy_only_while_its_holder_or_most_sites_were_made_to_stand_still(
    draft: Draft, made_to_lag: list[str], stood: list[str], lag_s: float, is_excused: bool
) -> None:
    draft.fault(450, "dropout", "beta", 100)
    draft.log(600, made_to_lag[0], "disturbance", kind="lag", nodes=made_to_lag, for_s=3000)
    for site in stood:
        draft.log(3600, site, "failure", kind="overrun", about=[site], jobs=[], lag_s=lag_s, work="timer")
    draft.stored(4000, "gamma", "mask", "alpha")
    if is_excused:
        draft.passes()
    else:
        draft.breaks(Rule.GROUND_COPIES, "lost its copy on beta")


@pytest.mark.parametrize(
    ("stops_loop", "killed_s", "is_excused"),
    [(True, 3500, True), (False, 3500, False), (True, 700, False), (True, 3700, False)],
    ids=["stopped until killed", "only slow", "soon restarted", "logged no overrun though it could"],
)
def test_a_holder_that_is_killed_while_its_loop_is_stopped_needs_no_overrun(
    draft: Draft, stops_loop: bool, killed_s: float, is_excused: bool
) -> None:
    draft.fault(450, "dropout", "beta", 100)
    draft.log(600, "alpha", "disturbance", kind="lag", nodes=["alpha"], for_s=3000, stops_loop=stops_loop)
    draft.fault(killed_s, "reboot", "alpha", 10)
    draft.piece(killed_s + 11, "alpha", "kept", "mask")
    draft.stored(4000, "gamma", "mask", "alpha")
    if is_excused:
        draft.passes()
    else:
        draft.breaks(Rule.GROUND_COPIES, "lost its copy on beta")


@pytest.mark.parametrize(
    ("down_s", "lag_s", "is_excused"), [(3400, 3000, True), (3400, 500, False), (700, 3000, False)]
)
def test_a_lost_copy_is_excused_only_while_one_other_site_is_down_and_the_last_stands_still(
    draft: Draft, down_s: float, lag_s: float, is_excused: bool
) -> None:
    draft.fault(450, "dropout", "beta", down_s)
    draft.log(600, "gamma", "disturbance", kind="lag", nodes=["gamma"], for_s=3000)
    draft.log(3600, "gamma", "failure", kind="overrun", about=["gamma"], jobs=[], lag_s=lag_s, work="timer")
    draft.stored(4000, "gamma", "mask", "alpha")
    if is_excused:
        draft.passes()
    else:
        draft.breaks(Rule.GROUND_COPIES, "lost its copy on beta")
