"""Reads and writes the job records through this site's own replica of them. It implements the `Records` port.

Reads are retried until the call times out. A write is retried only if it is known not to have happened.

A leader resigns if a call fails, so a call must not fail for slow disks or a busy host. Once etcd has taken it, it goes
on for as long as this site keeps its quorum, until it is stuck.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TypeVar

from overfly.aio.duties import start_duty
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.ports import Entry, Prefixes, Reads
from overfly.model.timeouts import POLL_WALL_S, RECORDS_WALL_S, SAMPLE_WALL_S, STUCK_WALL_S
from overfly.runtime.etcd.client import Leaderless
from overfly.runtime.etcd.member import Member
from overfly.runtime.etcd.replica import Replica
from overfly.runtime.etcd.state import State, encode_commit

T = TypeVar("T")


class EtcdRecords:
    def __init__(self, member: Member, enough: float = math.inf) -> None:
        """A read needs no barrier if the replica has got as far as the revision `enough`."""
        self._member, self._enough = member, enough

    def as_of(self, revision: int) -> Reads:
        return EtcdRecords(self._member, revision)

    def get(self, key: str) -> Future[Entry | None]:
        return self._read(lambda state: state.get(key))

    def peek(self, key: str) -> Entry | None:
        """Return an entry as this site has it just now, if it serves. That is no read, and may be out of date."""
        return replica.state.get(key) if (replica := self._member.replica) else None

    def get_many(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        return self._read(lambda state: [state.get(key) for key in keys])

    def get_applied(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        return self.as_of(0).get_many(keys)

    def applied_revisions(self, prefix: str) -> Future[dict[str, int]]:
        own = EtcdRecords(self._member, 0)
        return own._read(lambda state: {entry.key: entry.revision for entry in state.changed(prefix, 0)})

    def changed(self, prefix: Prefixes, since: int) -> Future[list[Entry]]:
        return self._read(lambda state: state.changed(prefix, since))

    def scan(self, prefix: str, after: str = "", limit: int = 500) -> Future[list[Entry]]:
        return self._read(lambda state: state.scan(prefix, after, limit))

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> Future[int | None]:
        commit = encode_commit(expect, put, delete)
        return self._start(lambda replica, left_s: replica.commit(commit, left_s), retry_on=Leaderless)

    def _read(self, look: Callable[[State], T]) -> Future[T]:
        async def read(replica: Replica, timeout_s: float) -> T:
            has_enough = replica.state.progress.revision >= self._enough
            return look(replica.state if has_enough else await replica.current(timeout_s))

        return self._start(read, retry_on=Unavailable)

    def _start(
        self, call: Callable[[Replica, float], Awaitable[T]], retry_on: type[Unavailable]
    ) -> Future[T]:
        future: Future[T] = Future()
        loop = asyncio.get_running_loop()
        deadline_s, stuck_s = loop.time() + RECORDS_WALL_S, loop.time() + STUCK_WALL_S

        async def while_served(replica: Replica) -> T:
            answer = asyncio.ensure_future(call(replica, stuck_s - loop.time()))
            try:
                await asyncio.wait([answer], timeout=deadline_s - loop.time())
                while not answer.done():
                    if self._member.replica is not replica:
                        raise Unavailable("this site has lost its quorum")
                    await asyncio.wait([answer], timeout=SAMPLE_WALL_S)
                return answer.result()
            finally:
                answer.cancel()

        # The future is settled in a loop callback and not in this task, so that an exception in the core's own
        # callbacks reaches the loop's exception handler at once.
        async def attempt() -> None:
            error = Unavailable("this site has not caught up with a majority")
            while (replica := self._member.replica) is not None and loop.time() < deadline_s:
                try:
                    loop.call_soon(future.resolve, await while_served(replica))
                    return
                except Unavailable as failure:
                    error = failure
                if not isinstance(error, retry_on):
                    break
                await asyncio.sleep(POLL_WALL_S)
            # The delay keeps a caller that retries at once from spinning.
            loop.call_later(POLL_WALL_S, future.fail, error)

        start_duty(attempt())
        return future
