"""Keeps a job's data from ending the station that handles it.

A station whose loop stands for seconds is taken for lost, so the work is spread over many turns. One that runs out of
memory is killed, and a repair would bring the same work to the next, so the job fails instead.
"""

from overfly.model.ports import Clock, Host, call_next_turn, next_turn

BYTES_PER_TURN = 16_000_000


def fits_a_turn(size_bytes: float) -> bool:
    return size_bytes <= BYTES_PER_TURN


def lack_of_memory(host: Host, needed_bytes: float) -> str | None:
    """Return the reason with which a step must fail, unless the host has so much memory free."""
    if fits_a_turn(needed_bytes) or needed_bytes <= (free_bytes := host.room().memory_bytes):
        return None
    return (
        f"it needs {needed_bytes / 1e6:,.0f} MB more of memory, and the host of {host.name} has "
        f"{free_bytes / 1e6:,.0f} MB free; split the job"
    )


class Pace:
    """Lets all who share it handle `BYTES_PER_TURN` in one turn, or one thing that is larger."""

    def __init__(self, clock: Clock) -> None:
        self._clock, self._spent_bytes = clock, 0.0

    async def allow(self, size_bytes: float) -> bool:
        """Wait for a turn that has time for so many bytes, and return whether that was a later one."""
        has_waited = False
        while self._spent_bytes and not fits_a_turn(self._spent_bytes + size_bytes):
            has_waited = True
            await next_turn(self._clock)
        if not self._spent_bytes:
            call_next_turn(self._clock, self._begin_turn)
        self._spent_bytes += size_bytes
        return has_waited

    def _begin_turn(self) -> None:
        self._spent_bytes = 0
