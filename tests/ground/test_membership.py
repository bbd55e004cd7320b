"""A station that has been busy takes nobody for silent before it has read the heartbeats that wait."""

from unittest.mock import Mock

from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Heartbeat
from overfly.model.timeouts import BEAT_WALL_S
from tests.fleets import small


def test_the_first_tick_after_a_lag_still_hears_the_other_sites() -> None:
    fleet, host = small(), Mock(speed=1, frozen_s=0, wall_s=lambda: 0)
    host.name, other, host.now.return_value = *fleet.sites[:2], 100
    membership = Membership(host, fleet)
    membership.hear(Heartbeat(other, 0, 0, sent_s=100))
    membership.stand_in.brief(dict)
    for _ in range(8):
        host.now.return_value += BEAT_WALL_S
        membership.stand_in.look()
    membership.tick()
    assert membership.hears(other) and other not in membership.unheard()
    membership.stand_in.brief(dict)
    host.now.return_value += BEAT_WALL_S
    assert not membership.hears(other)


def test_a_station_that_lags_again_and_again_counts_its_ticks_and_not_seconds() -> None:
    fleet, host = small(), Mock(speed=1, frozen_s=0, wall_s=lambda: 0)
    host.name, other, host.now.return_value = *fleet.sites[:2], 100
    membership = Membership(host, fleet)

    def hears_after(beats: int) -> bool:
        membership.stand_in.brief(dict)
        for _ in range(beats):
            host.now.return_value += BEAT_WALL_S
            membership.stand_in.look()
        membership.tick()
        return membership.hears(other) and other not in membership.unheard()

    hears_after(1)
    host.now.return_value += BEAT_WALL_S / 10
    membership.hear(Heartbeat(other, 0, 0, sent_s=host.now()))
    assert [hears_after(3) for _ in range(9)] == [True] * 7 + [False] * 2
