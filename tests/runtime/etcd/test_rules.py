"""The decisions of a control site, as tables."""

import pytest
from msgspec.structs import replace

from overfly.runtime.etcd import rules
from overfly.runtime.etcd.lineage import Mark
from overfly.runtime.etcd.rules import MemberEntry, MemberStatus, Phase, Position


def members(labels: str) -> tuple[MemberEntry, ...]:
    """`a1` is a's first member; a learner ends in `?`."""
    return tuple(MemberEntry(label[:2], label[0], 0, label.endswith("?")) for label in labels.split())


def idle(term: int = 0, entry: int = 0, label: str = "x2", generation: int = 0, of: int = 0) -> MemberStatus:
    """With a log `of` that generation, or with none."""
    return MemberStatus(Phase.IDLE, label, Position(of, term, entry) if term else Position(), generation)


def voter(label: str, *, quorate: bool = False) -> MemberStatus:
    return MemberStatus(Phase.VOTING, label, quorate=quorate, members=members("a1 b1 c1"))


NEW = replace(idle(), new=True)


@pytest.mark.parametrize(
    ("statuses", "moves"),
    [
        ({"a": idle(9, 9), "b": voter("b1", quorate=True)}, {"a": "join"}),
        ({"a": idle(9, 9), "b": idle(1, 1)}, {}),
        ({"a": idle(9, 9), "b": idle(1, 1), "c": voter("c1")}, {}),
        ({"a": idle(9, 9), "b": idle(1, 1), "c": MemberStatus(Phase.CLAIMING, "c2")}, {}),
        ({"a": idle(9, 9), "b": idle(1, 1), "c": MemberStatus(Phase.LOOKING, "c2")}, {}),
        ({"a": idle(2, 50), "b": idle(2, 51), "c": idle()}, {"b": "recover"}),
        ({"a": idle(3, 10), "b": idle(2, 51), "c": idle()}, {"a": "recover"}),
        ({"a": idle(900, 900), "b": idle(), "c": idle(1, 5, of=2)}, {"c": "recover"}),
        ({"a": idle(2, 5), "b": idle(2, 5), "c": idle()}, {"b": "recover"}),
        ({"a": idle(2, 5), "b": idle(2, 5), "c": idle(generation=1)}, {"a": "recover"}),
        ({"a": NEW, "b": NEW, "c": NEW}, {"b": "recover"}),
        ({"a": NEW, "b": NEW, "c": idle()}, {}),
        ({"a": NEW, "b": NEW, "c": idle(2, 5)}, {}),
        ({"a": idle(), "b": idle(), "c": idle()}, {}),
        ({"a": idle(), "b": idle(), "c": replace(idle(), damaged=True)}, {}),
        ({"a": idle(2, 5), "b": idle(), "c": replace(idle(), damaged=True)}, {}),
        ({"a": idle(2, 5), "b": idle(2, 4), "c": replace(idle(2, 9), damaged=True)}, {"c": "recover"}),
        ({"a": idle(2, 5), "b": idle(), "c": replace(idle(2, 9), damaged=True)}, {}),
        ({"a": idle(2, 5), "b": idle(), "c": replace(idle(), accepted=frozenset({"x2"}))}, {"a": "recover"}),
        ({"a": idle(2, 5), "b": idle(label="b3"), "c": replace(idle(), accepted=frozenset({"x2"}))}, {}),
    ],
)
def test_idle_sites_join_a_quorum_or_all_elect_the_newest_log(
    statuses: rules.Statuses, moves: dict[str, str]
) -> None:
    for site, status in statuses.items():
        if status.phase is Phase.IDLE:
            assert rules.next_move(site, statuses, 3) == moves.get(site, "wait")


@pytest.mark.parametrize(
    ("statuses", "awaits"),
    [
        ({"a": idle(), "b": idle(), "c": voter("c1"), "d": voter("d1")}, True),
        ({"a": idle(), "b": idle(), "c": idle()}, True),
        ({"a": idle(), "b": voter("b1"), "c": voter("c1"), "d": voter("d1")}, False),
        ({"a": idle(), "b": idle(), "c": voter("c1", quorate=True)}, False),
        ({"a": idle(), "b": idle()}, False),
        (dict.fromkeys("abcde", idle()), False),
    ],
)
def test_most_sites_wait_for_the_silent_ones_only_if_too_few_voters_are_left(
    statuses: rules.Statuses, awaits: bool
) -> None:
    assert rules.awaits_silent_sites(statuses, 5) == awaits


def descended(*generations: int, since: int = 0) -> MemberStatus:
    return replace(idle(1, 1, of=generations[-1]), generations=frozenset(generations), since=since)


@pytest.mark.parametrize(
    ("copies", "is_lost", "winner"),
    [
        ([descended(0, 10), descended(0, 10, 20), descended(0, 30)], True, "b"),
        ([descended(0, 10), descended(0, 10, 20), descended(0, 15)], False, "b"),
        ([descended(0, 10), descended(0, 10), descended(0, 10, 30)], False, "c"),
        ([descended(0, 10), descended(0, 10, 20), descended(0, 10, 30)], False, "c"),
        ([descended(0, 10), descended(0, 10), descended(30, since=30)], False, "c"),
        ([descended(0, 10), descended(0, 10), idle(1, 1, of=30)], False, "c"),
        ([descended(0, 10), idle(), descended(0, 30)], False, "c"),
    ],
)
def test_a_log_that_does_not_descend_from_those_of_most_sites_is_never_elected(
    copies: list[MemberStatus], is_lost: bool, winner: str
) -> None:
    statuses = dict(zip("abc", copies, strict=True))
    assert rules.awaits_operator(statuses, 3) == is_lost
    statuses["a"] = replace(statuses["a"], accepted=rules.labels_of(statuses))
    assert [site for site in statuses if rules.next_move(site, statuses, 3) == "recover"] == [winner]


@pytest.mark.parametrize("newest", [descended(20), descended(20, 30)])
def test_a_log_from_before_lineages_is_not_foreign_for_listing_no_ancestors(newest: MemberStatus) -> None:
    statuses = {"a": descended(10), "b": descended(10), "c": newest}
    assert not rules.awaits_operator(statuses, 3)
    assert [site for site in statuses if rules.next_move(site, statuses, 3) == "recover"] == ["c"]


def test_a_generation_is_higher_than_any_noted_or_logged() -> None:
    assert rules.next_generation({"a": idle(7, 1, of=2), "b": idle()}) == 3
    assert rules.next_generation({"a": idle(1, 1, of=2), "b": idle(generation=5)}) == 6


@pytest.mark.parametrize(
    ("again", "holds"),
    [
        ({"b": idle(label="b2")}, True),
        ({}, False),
        ({"b": idle(label="b3")}, False),
        ({"b": MemberStatus(Phase.CLAIMING, "b2")}, False),
    ],
)
def test_a_claim_holds_only_if_the_others_stayed_idle(again: rules.Statuses, holds: bool) -> None:
    assert rules.claim_holds("a", {"a": idle(), "b": idle(label="b2")}, again) == holds


@pytest.mark.parametrize(
    ("statuses", "outlook"),
    [
        ({"a": voter("a1", quorate=True), "b": idle(), "c": idle()}, "fine"),
        ({"a": voter("a1"), "b": idle()}, "fine"),
        ({"a": voter("a1"), "b": idle(), "c": idle()}, "hopeless"),
        ({"a": voter("a1"), "b": voter("b1"), "c": idle()}, "doubtful"),
        ({"a": voter("a1"), "b": voter("b1", quorate=True)}, "doubtful"),
        ({"a": voter("a0"), "b": voter("b1", quorate=True)}, "hopeless"),
        ({"a": MemberStatus(Phase.VOTING, "a2"), "b": idle(), "c": idle()}, "doubtful"),
        ({"a": MemberStatus(Phase.JOINING, "a2"), "b": idle(), "c": idle()}, "hopeless"),
    ],
)
def test_a_member_stands_down_only_when_that_can_help(statuses: rules.Statuses, outlook: str) -> None:
    assert rules.outlook("a", statuses, 3) == outlook


@pytest.mark.parametrize(
    ("membership", "returned", "change"),
    [
        ("a1 b1 c1 d1 e1", {}, None),
        ("a1 b1 c1 d1 e1", {"a2": Phase.JOINING}, "remove a1"),
        ("b1 c1 d1 e1", {"a2": Phase.JOINING, "b2": Phase.JOINING}, "add a2"),
        ("b1 c1 d1 e1 a2?", {"a2": Phase.JOINING, "b2": Phase.JOINING}, None),
        ("b1 c1 d1 e1 a2?", {"a2": Phase.CAUGHT_UP, "b2": Phase.JOINING}, "promote a2"),
        ("b1 c1 d1 e1 a2", {"a2": Phase.VOTING, "b2": Phase.JOINING}, "remove b1"),
        ("b1 c1 d1 e1 a2?", {"b2": Phase.JOINING}, "remove a2"),
        ("b1 c1 d1 e1 a2?", {"a3": Phase.JOINING}, "remove a2"),
        ("b1 c1 d1 e1 b2?", {"b2": Phase.CAUGHT_UP}, "promote b2"),
        ("b1 c1 d1 e1 b2", {"b2": Phase.VOTING}, "remove b1"),
        ("a1 c1 d1 e1 a2", {}, "remove a1"),
        ("a1 c1 d1 e1 a2 b2", {"b2": Phase.VOTING}, "remove a1"),
        ("a1 c1 d1 a2", {}, None),
    ],
)
def test_the_membership_never_falls_below_four_of_five(
    membership: str, returned: dict[str, Phase], change: str | None
) -> None:
    statuses = {site: replace(voter(f"{site}1"), quorate=True) for site in "cde"}
    statuses |= {label[0]: MemberStatus(phase, label) for label, phase in returned.items()}
    chosen = rules.next_change(members(membership), statuses, 5)
    assert (chosen and f"{chosen.verb} {chosen.member.label}") == change


@pytest.mark.parametrize(
    ("membership", "tries", "change"),
    [
        ("b1 c1 d1 e1", {"a": 1}, "add b2"),
        ("b1 c1 d1 e1 a2?", {"a": 1}, None),
        ("b1 c1 d1 e1 a2?", {"a": 2}, "remove a2"),
        ("b1 c1 d1 e1 a2?", {"a": 2, "b": 1}, None),
    ],
)
def test_a_site_that_keeps_failing_to_join_gives_way(
    membership: str, tries: dict[str, int], change: str | None
) -> None:
    statuses = {site: replace(voter(f"{site}1"), quorate=True) for site in "cde"}
    statuses |= {site: MemberStatus(Phase.JOINING, f"{site}2") for site in "ab"}
    chosen = rules.next_change(members(membership), statuses, 5, tries)
    assert (chosen and f"{chosen.verb} {chosen.member.label}") == change


@pytest.mark.parametrize("sites", range(1, 8))
def test_the_least_quorum_is_a_majority_of_the_sites(sites: int) -> None:
    assert rules.min_voters(sites) <= sites < 2 * (rules.min_voters(sites) // 2 + 1)


def test_the_cluster_is_steady_only_while_every_site_votes_with_a_quorum() -> None:
    steady = {site: voter(f"{site}1", quorate=True) for site in "abc"}
    assert rules.is_steady(steady, 3)
    assert not rules.is_steady({site: steady[site] for site in "ab"}, 3)
    for changed in (
        voter("c1"),
        voter("c2", quorate=True),
        idle(),
        replace(steady["c"], members=members("a1 c1")),
    ):
        assert not rules.is_steady(steady | {"c": changed}, 3)


def test_sites_that_have_all_just_started_wait_for_a_witness_or_an_operator() -> None:
    alone = {site: replace(idle(2, entry, f"{site}2"), unwitnessed=True) for entry, site in enumerate("abc")}
    assert rules.next_move("c", alone, 3) == "wait"
    assert not rules.is_lost(alone, 3), "so an operator's word begins an ordinary recovery"
    assert rules.next_move("c", alone | {"a": replace(alone["a"], unwitnessed=False)}, 3) == "recover"
    consent = replace(alone["a"], accepted=rules.labels_of(alone))
    assert rules.next_move("c", alone | {"a": consent}, 3) == "recover"


def test_etcds_lead_stays_where_it_is_while_a_site_joins() -> None:
    follower = MemberStatus(Phase.VOTING, "a-1", quorate=True)
    sites = {"a": follower, "b": replace(follower, label="b-1", leads=True)}
    assert rules.may_take_lead_from("a", sites) == "b" and rules.may_take_lead_from("b", sites) is None
    assert rules.may_take_lead_from("a", sites | {"c": MemberStatus(Phase.JOINING, "c-2")}) is None


@pytest.mark.parametrize("has_stalled", [True, False])
def test_a_consent_to_a_loss_outlasts_a_stall_that_changes_no_copy(has_stalled: bool) -> None:
    sites = {name: MemberStatus(phase=Phase.IDLE, label=f"{name}-1", damaged=True) for name in "abc"}
    assert rules.is_lost(sites, 3)
    sites["a"] = replace(sites["a"], accepted=rules.labels_of(sites))
    if has_stalled:
        sites["b"] = replace(sites["b"], label="b-2")
    assert rules.has_consent(sites)


def test_a_consent_that_only_ends_a_wait_accepts_no_loss_that_shows_later() -> None:
    sites = {name: replace(idle(2, 5, label=f"{name}-1"), unwitnessed=True) for name in "abc"}
    sites["a"] = replace(sites["a"], accepted=rules.labels_of(sites), accepts_no_loss=True)
    assert not rules.awaits_operator(sites, 3)
    shown = {name: replace(status, lacks=frozenset([Mark(0, 99)])) for name, status in sites.items()}
    assert rules.awaits_operator(shown, 3)
