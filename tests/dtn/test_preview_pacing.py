"""Previews take no time that a job has booked."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from overfly.dtn.preview_pacing import PreviewPacer
from overfly.model.messaging.bundles import DataBundle, is_preview
from tests.dtn.samples import control_bundle, data_bundle
from tests.dtn.test_pacing import CONTROL_BYTES_PER_S, drain, pacer

PREVIEW = replace(control_bundle(), preview_mb=30)
"""It takes three seconds, and a data bundle ten."""


def link_until(end_s: float = 1000) -> PreviewPacer:
    return PreviewPacer(pacer(end_s), end_s)


def test_a_preview_takes_the_airtime_of_its_modelled_size_and_waits_for_a_control_bundle() -> None:
    link = link_until()
    link.offer_preview(PREVIEW, 100, 5)
    link.offer_control(control_bundle(), CONTROL_BYTES_PER_S, 6)
    assert drain(link) == [(7, control_bundle()), (9, PREVIEW)]


@pytest.mark.parametrize(
    ("piece", "across_s"),
    [
        (data_bundle(slot=(2, 12)), [12, 13]),
        (data_bundle(slot=(50, 60), detours=1), [12, 13]),
        (data_bundle(slot=(4, 14)), [13, 3]),
    ],
    ids=["in its slot", "without a slot", "early"],
)
def test_a_preview_goes_ahead_only_of_a_piece_that_is_early(piece: DataBundle, across_s: list[float]) -> None:
    link = link_until()
    link.offer_preview(PREVIEW, 100, 0)
    link.offer_data_bundle(piece, 2)
    assert [at_s for at_s, _ in sorted(drain(link), key=lambda it: is_preview(it[1]))] == across_s


def test_a_pause_is_no_airtime() -> None:
    link = link_until()
    link.offer_preview(PREVIEW, 100, 0)
    link.delay(100, 101)
    assert drain(link) == [(103, PREVIEW)]


def test_one_that_cannot_cross_comes_back_and_holds_up_no_other() -> None:
    link, large = link_until(10), replace(PREVIEW, preview_mb=200)
    for preview in (large, PREVIEW):
        link.offer_preview(preview, 100, 0)
    assert drain(link) == [(3, PREVIEW)] and link.unsent() == [large]


@given(
    st.lists(st.tuples(st.sampled_from((0, 0, 2, 7)), st.integers(0, 40)), max_size=10),
    st.lists(st.floats(0, 150), max_size=30),
)
def test_every_piece_ends_within_its_slot_and_the_link_keeps_to_its_rate(
    gaps_and_leads_s: list[tuple[int, int]], previews_s: list[float]
) -> None:
    offers, slot_s, link, left = [(at_s, PREVIEW) for at_s in previews_s], 0, link_until(), []
    for sequence, (gap_s, lead_s) in enumerate(gaps_and_leads_s):
        slot_s += gap_s + 10
        offers.append((max(0, slot_s - lead_s), data_bundle(sequence, slot=(slot_s, slot_s + 10))))
    for at_s, bundle in sorted(offers, key=lambda it: it[0]):
        left += drain(link, at_s)
        link.offer_preview(bundle, 100, at_s) if is_preview(bundle) else link.offer_data_bundle(bundle, at_s)
    left += drain(link)
    assert len(left) == len(offers)
    assert all(
        is_preview(bundle) or at_s <= bundle.source_route.route[0].end_s + 1e-3 for at_s, bundle in left
    )
    airtimes_s = [3 if is_preview(bundle) else 10 for _, bundle in left]
    assert all(sum(airtimes_s[: i + 1]) <= at_s + 1e-3 for i, (at_s, _) in enumerate(left))
