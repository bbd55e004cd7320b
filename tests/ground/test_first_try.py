"""Which sites are named for holding up a submission."""

import pytest

from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Heartbeat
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


@pytest.mark.xfail(
    reason="a cluster forgets what came before its first leader", raises=AssertionError, strict=True
)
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
