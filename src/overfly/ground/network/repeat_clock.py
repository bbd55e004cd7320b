"""Flow control from the stations to a shard: no report is repeated while the last may lie unread.

A station repeats its report on a job until it hears of the job's end, and only a shard that keeps up can end a job. So
repeats could keep a shard behind for good. They are therefore timed by a clock that *stands still* while the job's
shard is behind, wherever on the way the reports wait. The shard counts that time, and the leader's heartbeats bring the
count to the stations. The shard lets a report expire by the same clock, so it takes no pause for a loss.

The longer the shard was behind, the slower is the clock's *pace* at first, which also spaces the shard's own requests
for reports. So it settles at what the shard can bear. A report with news never waits.
"""

from collections.abc import Iterable

from overfly.ground.key_slots import shard_of

_SLOWER, _FASTER, _SLOWEST = 0.8, 0.02, 0.02
"""The pace is multiplied by the first at each heartbeat that finds the shard behind, and otherwise gains the second."""


class RepeatClock:
    """A shard's count of the time that its clock of repeats has lost."""

    def __init__(self, now_s: float) -> None:
        self.started_s = self._counted_s = now_s
        self.stood_s, self.pace = 0.0, 1.0

    def count(self, now_s: float, *, is_behind: bool) -> None:
        self.pace = max(_SLOWEST, self.pace * _SLOWER) if is_behind else min(1.0, self.pace + _FASTER)
        self.stood_s += (now_s - self._counted_s) * (1 if is_behind else 1 - self.pace)
        self._counted_s = now_s


class ToldClocks:
    """What a station last heard of the shards' counts."""

    def __init__(self) -> None:
        self._stood_s: tuple[float, ...] = ()
        self._term, self._sent_s = 0, 0.0

    def delays_s(
        self, term: int, sent_s: float, stood_s: tuple[float, ...], jobs: Iterable[str]
    ) -> dict[str, float]:
        """Take in the counts of a leader's heartbeat. Return by how much the jobs' repeats are put off, if any is."""
        if (term, sent_s) < (self._term, self._sent_s):
            return {}
        before_s = self._stood_s if term == self._term else stood_s
        self._term, self._sent_s, self._stood_s = term, sent_s, stood_s
        # A shard that replaces another counts from nothing.
        more_s = [
            now if now < before else now - before for before, now in zip(before_s, stood_s, strict=False)
        ]
        return {job: more_s[shard_of(job, len(more_s))] for job in jobs} if any(more_s) else {}
