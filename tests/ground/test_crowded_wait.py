"""A job that was turned away counts from when it first came, and from no earlier."""

from unittest.mock import Mock

from overfly.ground.leader import Leader
from overfly.ground.network.turned_away import TurnedAway, mark_of

MARK = mark_of("ada", "a")


def crowded_s(known: TurnedAway, told: dict[int, float]) -> float:
    """Return the wait of a try that its site received at 100 s, and the leader at 103 s."""
    leader = Mock(_turned_away=known)
    leader.state.now_s, leader.state.membership.first_tries.retry_s = 103, 60
    return Leader._crowded_s(
        leader, Mock(who=Mock(owner="ada"), job=Mock(key="a"), received_s=100, turned_away_s=told)
    )


def test_the_way_to_the_leader_adds_nothing_to_a_wait_that_it_knew_of() -> None:
    (known := TurnedAway()).add({MARK: 0}, 90, 60)
    assert crowded_s(known, {}) == 10


def test_the_way_to_the_leader_takes_nothing_from_a_wait_that_the_site_states() -> None:
    assert crowded_s(TurnedAway(), {MARK: 10}) == 10
