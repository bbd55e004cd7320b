"""Reads and writes the job records through this site's own replica of them. It implements the `Records` port.

Reads are retried until the call times out. A write is retried only if it is known not to have happened.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TypeVar

from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.ports import Entry
from overfly.model.timeouts import POLL_WALL_S, RECORDS_WALL_S
from overfly.runtime.etcd.client import Leaderless
from overfly.runtime.etcd.member import Member
from overfly.runtime.etcd.replica import Replica
from overfly.runtime.etcd.state import State, encode_commit

T = TypeVar("T")


class EtcdRecords:
    def __init__(self, member: Member) -> None:
        self._member = member
        self._calls: set[asyncio.Task[None]] = set()

    def get(self, key: str) -> Future[Entry | None]:
        return self._read(lambda state: state.get(key))

    def get_many(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        return self._read(lambda state: [state.get(key) for key in keys])

    def changed(self, prefix: str, since: int) -> Future[list[Entry]]:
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
            return look(await replica.current(timeout_s))

        return self._start(read, retry_on=Unavailable)

    def _start(
        self, call: Callable[[Replica, float], Awaitable[T]], retry_on: type[Unavailable]
    ) -> Future[T]:
        future: Future[T] = Future()
        loop = asyncio.get_running_loop()
        deadline_s = loop.time() + RECORDS_WALL_S

        # The future is settled in a loop callback and not in this task, so that an exception in the core's own
        # callbacks reaches the loop's exception handler at once.
        async def attempt() -> None:
            error = Unavailable("this site has not caught up with a majority")
            while (replica := self._member.replica) is not None and (left_s := deadline_s - loop.time()) > 0:
                try:
                    loop.call_soon(future.resolve, await call(replica, left_s))
                    return
                except Unavailable as failure:
                    error = failure
                if not isinstance(error, retry_on):
                    break
                await asyncio.sleep(POLL_WALL_S)
            # The delay keeps a caller that retries at once from spinning.
            loop.call_later(POLL_WALL_S, future.fail, error)

        task = loop.create_task(attempt())
        self._calls.add(task)
        task.add_done_callback(self._calls.discard)
        return future
