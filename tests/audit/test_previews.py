"""A preview was asked for, was captured, came down through contacts that count it, and could be fetched when logged."""

from pathlib import Path

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, WORKER, Draft

FIGURES = "first_preview_p50_s", "first_preview_p95_s"


@pytest.fixture
def draft(tmp_path: Path) -> Draft:
    """The preview of 1 MB crosses to the worker, and comes down in its first pass."""
    draft = Draft(tmp_path)
    draft.job["preview"] = True
    draft.contacts[0][5] = draft.contacts[2][5] = 1.1
    draft.output(165, "beta", "previewed", "cap")
    draft.summary |= dict.fromkeys(FIGURES, 155)
    return draft


def log_at(draft: Draft, time_s: float) -> None:
    draft.event("previewed")["t"] = time_s
    draft.summary |= dict.fromkeys(FIGURES, time_s - 10)


def test_a_preview_that_keeps_the_rules_passes_and_gives_the_figures(draft: Draft) -> None:
    draft.output(166, "gamma", "previewed", "cap")
    assert [draft.passes().figures[name] for name in FIGURES] == [155, 155]


def test_only_a_job_that_asks_gets_one(draft: Draft) -> None:
    del draft.job["preview"]
    draft.breaks(Rule.PREVIEW, "asked for none")


@pytest.mark.parametrize("fields", [{"attempt": 2}, {"step": "mask", "t": 330}, {"t": 150}])
def test_it_is_of_a_capture_that_has_been_taken(draft: Draft, fields: dict[str, object]) -> None:
    draft.event("previewed").update(fields)
    log_at(draft, draft.event("previewed")["t"])
    draft.breaks(Rule.PREVIEW, "no such capture")


@pytest.mark.parametrize("contact", [0, 2])
def test_each_contact_on_its_way_counts_a_thousandth_of_its_capture(draft: Draft, contact: int) -> None:
    draft.contacts[contact][5] = 0.9
    draft.contacts[3][5] = 5
    draft.breaks(Rule.PREVIEW, "1 MB in `control_mb`")


def test_it_cannot_come_down_before_a_pass(draft: Draft) -> None:
    draft.contacts[2][3], draft.contacts[3][5] = 150, 1.1
    draft.breaks(Rule.PREVIEW, "led to the ground by then")
    log_at(draft, 302)
    draft.passes()


def test_it_crosses_in_no_hail(draft: Draft) -> None:
    draft.contacts[2] += ["", 1]
    draft.breaks(Rule.PREVIEW, "led to the ground by then")


def test_it_crosses_in_no_blackout(draft: Draft) -> None:
    draft.fault(150, "blackout", "alpha", 30)
    draft.breaks(Rule.PREVIEW, "led to the ground by then")


def test_the_passes_count_all_previews_together(draft: Draft) -> None:
    draft.log(11, "alpha", "booked", job="j", nodes=[CAMERA, WORKER, "alpha"])
    draft.output(176, CAMERA, "captured", "cap", attempt=2, start=161.0)
    draft.output(180, "beta", "previewed", "cap", attempt=2)
    assert any("previews have 2.00 MB" in violation.message for violation in draft.verdict().violations)


def test_only_a_control_site_serves_one(draft: Draft) -> None:
    draft.event("previewed")["node"] = WORKER
    draft.breaks(Rule.PREVIEW, "no client can fetch it")


def test_a_site_that_is_cut_off_serves_none(draft: Draft) -> None:
    draft.fault(50, "isolate", "gamma", 200, nodes=["gamma"])
    draft.passes()
    draft.event("previewed")["node"] = "gamma"
    draft.breaks(Rule.PREVIEW, "cut off from the job records")


@pytest.mark.parametrize(
    ("unreached", "spares_records", "is_cut_off"),
    [(["alpha", "beta"], False, True), (["alpha", "beta"], True, False), (["beta"], False, False)],
)
def test_a_site_that_has_lost_some_links_serves_one_only_if_it_still_reaches_most_records(
    draft: Draft, unreached: list[str], spares_records: bool, is_cut_off: bool
) -> None:
    draft.fault(50, "isolate", "gamma", 200, nodes=["gamma"])
    links = [["gamma", site] for site in unreached]
    draft.event("fault", phase="begin").update(links=links, spares_records=spares_records)
    draft.event("previewed")["node"] = "gamma"
    if is_cut_off:
        draft.breaks(Rule.PREVIEW, "cut off from the job records")
    else:
        draft.passes()


@pytest.mark.parametrize("removal", [{"jobs": ["j"]}, {"before_s": 400}])
def test_none_comes_once_the_product_is_removed(draft: Draft, removal: dict[str, object]) -> None:
    for event in ("removal_asked", "removal_found"):
        draft.log(450, "beta", event, **removal)
    draft.passes()
    log_at(draft, 590)
    draft.breaks(Rule.PREVIEW, "product was removed")


@pytest.mark.parametrize("name", FIGURES)
def test_the_summary_has_the_time_to_the_first(draft: Draft, name: str) -> None:
    draft.summary[name] = 100
    draft.breaks(Rule.SUMMARY, f"{name} is 100")
    del draft.summary[name]
    draft.breaks(Rule.SUMMARY, f"{name} is missing")


def test_a_job_with_none_counts_its_whole_wait(draft: Draft) -> None:
    draft.drop("previewed")
    draft.breaks(Rule.SUMMARY, "first_preview_p50_s is 155")
    draft.summary |= dict.fromkeys(FIGURES, 315)
    draft.passes()


def test_previews_and_job_data_together_fit_in_a_contact(draft: Draft) -> None:
    draft.contacts[3][5] = 10_000
    draft.breaks(Rule.VOLUME, "besides")
