from collections import Counter, deque
from collections.abc import Callable
from functools import partial

import pytest

from overfly.model.future import Future, spawn
from overfly.model.shares import TURN_WALL_S, Share, Shares


class Loop:
    """A loop whose clock moves only by the work that is done on it."""

    def __init__(self) -> None:
        self.wall_s, self.had_s, self._soon = 0.0, Counter[Share](), deque[Callable[[], None]]()
        self.shares = Shares(lambda: self.wall_s, self._soon.append)

    def work(self, share: Share, for_s: float) -> None:
        self.wall_s += for_s
        self.had_s[share] += for_s

    def flood(self, share: Share, each_s: float) -> None:
        async def for_ever() -> None:
            while True:
                await self.shares.turn(share)
                self.work(share, each_s)

        spawn(for_ever())

    def turn(self, times: int = 1) -> None:
        for _ in range(times):
            self._soon.popleft()()

    def part(self, share: Share) -> float:
        return self.had_s[share] / self.had_s.total()


def test_each_queue_has_its_share_however_long_the_pieces_of_the_others_are() -> None:
    loop = Loop()
    for share, each_s in zip(Share, (0.0002, 0.005, 0.03), strict=True):
        loop.flood(share, each_s)
    loop.turn(500)
    assert list(map(loop.part, Share)) == pytest.approx([0.5, 0.4, 0.1], abs=0.01)


def test_a_queue_uses_what_the_others_leave_and_they_save_none_of_it_up() -> None:
    loop = Loop()
    loop.flood(Share.REVIEWS, 0.001)
    loop.turn(100)
    assert loop.wall_s >= 100 * TURN_WALL_S
    loop.had_s.clear()
    loop.flood(Share.NEWS, 0.001)
    loop.turn(12)
    assert loop.part(Share.REVIEWS) == pytest.approx(1 / 6, abs=0.02)


def test_a_reply_waits_in_no_queue_and_the_next_booking_waits_for_it_to_be_paid() -> None:
    loop, reply, begun = Loop(), Future[None](), Future[None]()

    async def commit() -> None:
        await loop.shares.counted(Share.BOOKINGS, reply)
        loop.work(Share.BOOKINGS, 0.04)

    loop.flood(Share.NEWS, 0.001)
    spawn(commit())
    reply.resolve(None)
    assert loop.had_s == {Share.BOOKINGS: 0.04}
    loop.shares.add(Share.BOOKINGS, partial(begun.resolve, None))
    loop.turn(4)
    assert not begun.done
    loop.turn(2)
    assert begun.done


@pytest.mark.parametrize(("rest_s", "pieces"), [(0, 2), (0.2, 17), (3, 34)])
def test_a_turn_is_short_unless_the_rest_of_the_loop_has_taken_long(rest_s: float, pieces: int) -> None:
    loop = Loop()
    loop.flood(Share.NEWS, 0.006)
    loop.wall_s += rest_s
    loop.turn()
    assert round(loop.had_s[Share.NEWS] / 0.006) == pieces
