"""Which sites are named for holding up a submission."""

from pathlib import Path

import pytest

from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Heartbeat
from overfly.runtime.etcd.copies import Copies, mark_new, note_first_start
from tests.ground.one_job import FLEET, LEADER, SITE, HandClock


def started_late(*, is_founding: bool) -> tuple[HandClock, Membership]:
    """The mission clock of a cluster is running before its sites start. One is heard only after the election."""
    clock = HandClock(now_s=500)
    membership = Membership(clock, FLEET)
    membership.is_founding = is_founding
    membership.first_tries.trouble(LEADER)  # The records do not answer yet.
    clock.now_s += 1
    membership.hear(Heartbeat(LEADER, 500, 0, term=1))
    for site in FLEET.sites[1:]:
        membership.hear(Heartbeat(site, 500, 0))
    return clock, membership


@pytest.mark.parametrize(("is_founding", "named"), [(True, set()), (False, set(FLEET.sites))])
def test_the_first_start_of_a_fleet_holds_nobody_up_and_a_restart_does(
    is_founding: bool, named: set[str]
) -> None:
    _, membership = started_late(is_founding=is_founding)
    assert set(membership.first_tries.unseen()[1]) == named


def test_a_site_that_restarts_just_after_the_first_start_is_named() -> None:
    clock, membership = started_late(is_founding=True)
    clock.now_s += 1
    membership.hear(Heartbeat(SITE, clock.now_s, 0))
    assert membership.first_tries.unseen()[1] == (SITE,)


def test_a_site_that_only_tells_of_a_fault_after_the_first_start_is_not_named() -> None:
    clock, membership = started_late(is_founding=True)
    clock.now_s += 1
    membership.hear(Heartbeat(LEADER, 500, 0, term=1, is_past_founding=True))
    membership.hear(Heartbeat(SITE, clock.now_s, 0, is_past_founding=True))
    assert membership.first_tries.unseen()[1] == (SITE,)


def test_a_site_that_restarts_before_the_first_leader_is_named() -> None:
    clock = HandClock(now_s=500)
    membership = Membership(clock, FLEET)
    membership.is_founding = True
    membership.hear(Heartbeat(SITE, 500, 0))
    clock.now_s += 1
    membership.hear(Heartbeat(SITE, clock.now_s, 0))
    for site in FLEET.sites:
        membership.hear(Heartbeat(site, clock.now_s if site == SITE else 500, 0, term=int(site == LEADER)))
    assert SITE in membership.first_tries.unseen()[1]


def test_a_site_that_is_paused_before_the_first_leader_is_named() -> None:
    clock = HandClock(now_s=500)
    membership = Membership(clock, FLEET)
    membership.is_founding = True
    clock.now_s, clock.frozen_s = 1500, 1000
    membership.tick()
    for site in FLEET.sites:
        membership.hear(Heartbeat(site, 500, 0, term=int(site == LEADER)))
    unseen_s, named = membership.first_tries.unseen()
    assert unseen_s >= 1000 and named == (LEADER,)


def test_sites_that_are_cut_off_before_the_first_leader_are_named() -> None:
    clock = HandClock(now_s=500)
    membership = Membership(clock, FLEET)
    membership.is_founding = True
    for second in range(1001):
        clock.now_s = 500 + second
        membership.tick()
        for site in FLEET.sites if second in (0, 1000) else (LEADER,):
            membership.hear(Heartbeat(site, 500, clock.now_s))
    membership.hear(Heartbeat(LEADER, 500, clock.now_s, term=1))
    unseen_s, named = membership.first_tries.unseen()
    assert unseen_s >= 999 and SITE in named


def test_sites_that_are_cut_off_from_their_very_start_are_named() -> None:
    clock = HandClock(now_s=500)
    membership = Membership(clock, FLEET)
    membership.is_founding = True
    for second in range(1001):
        clock.now_s = 500 + second
        membership.tick()
        for site in FLEET.sites if second == 1000 else (LEADER,):
            membership.hear(Heartbeat(site, 500, clock.now_s))
    membership.hear(Heartbeat(LEADER, 500, clock.now_s, term=1))
    unseen_s, named = membership.first_tries.unseen()
    assert unseen_s >= 999 and SITE in named


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_site_that_is_first_heard_late_is_named_only_if_it_had_started_before(has_restarted: bool) -> None:
    clock = HandClock(now_s=500)
    membership = Membership(clock, FLEET)
    membership.is_founding = True
    for second in range(1001):
        clock.now_s = 500 + second
        membership.tick()
        for site in set(FLEET.sites) - {SITE}:
            membership.hear(Heartbeat(site, 500, clock.now_s))
    membership.hear(Heartbeat(SITE, clock.now_s, 0, is_past_founding=has_restarted))
    membership.hear(Heartbeat(LEADER, 500, clock.now_s, term=1))
    assert (SITE in membership.first_tries.unseen()[1]) == has_restarted


def test_a_site_of_a_new_fleet_has_only_one_first_start(tmp_path: Path) -> None:
    assert not note_first_start(tmp_path)
    mark_new(tmp_path)
    assert [note_first_start(tmp_path), note_first_start(tmp_path)] == [True, False]
    assert Copies(tmp_path, print).is_new


def test_a_leader_that_was_replaced_is_named_also_by_a_site_that_heard_it_all_along() -> None:
    """Some of its links were cut. A job that it held up may be admitted only by the next leader but one."""
    clock, membership = started_late(is_founding=True)
    clock.now_s += 1
    membership.hear(Heartbeat(SITE, 500, 0, term=2))
    assert membership.first_tries.unseen()[1] == (LEADER,)
