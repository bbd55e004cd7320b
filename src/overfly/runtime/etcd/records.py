"""The `Records` port on this site's own etcd member.

Reads are retried until the call's time is up. A write is retried only if it is known not to have happened.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TypeVar

from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.ports import Entry
from overfly.runtime.etcd.client import Client, Leaderless
from overfly.runtime.etcd.member import Member

T = TypeVar("T")

TIMEOUT_S = 1.5
RETRY_AFTER_S = 0.03
_PAST_UTF8 = b"\xff"


class EtcdRecords:
    def __init__(self, member: Member) -> None:
        self._member = member
        self._calls: set[asyncio.Task[None]] = set()

    def get(self, key: str) -> Future[Entry | None]:
        async def read(client: Client, timeout_s: float) -> Entry | None:
            return next(iter(await client.read(key.encode(), b"", 1, timeout_s)), None)

        return self._start(read, retry_on=Unavailable)

    def get_many(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        return self._start(lambda client, left_s: client.read_each(keys, left_s), retry_on=Unavailable)

    def changed(self, prefix: str, since: int) -> Future[list[Entry]]:
        start, end = prefix.encode(), prefix.encode() + _PAST_UTF8
        return self._start(
            lambda client, left_s: client.read(start, end, 0, left_s, since), retry_on=Unavailable
        )

    def scan(self, prefix: str, after: str = "", limit: int = 500) -> Future[list[Entry]]:
        start = max(prefix.encode(), after.encode() + b"\0")
        end = prefix.encode() + _PAST_UTF8
        return self._start(
            lambda client, left_s: client.read(start, end, limit, left_s), retry_on=Unavailable
        )

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> Future[int | None]:
        terms = dict(expect), dict(put), tuple(delete)  # The caller may reuse its own before they are sent.
        return self._start(lambda client, left_s: client.commit(*terms, left_s), retry_on=Leaderless)

    def _start(self, call: Callable[[Client, float], Awaitable[T]], retry_on: type[Unavailable]) -> Future[T]:
        future: Future[T] = Future()
        loop = asyncio.get_running_loop()
        deadline_s = loop.time() + TIMEOUT_S

        # Settled from the loop, so that a bug in the waiting core reaches the loop's handler at once.
        async def attempt() -> None:
            error = Unavailable("this site has not caught up with a majority")
            while (client := self._member.client) is not None and (left_s := deadline_s - loop.time()) > 0:
                try:
                    loop.call_soon(future.resolve, await call(client, left_s))
                    return
                except Unavailable as failure:
                    error = failure
                if not isinstance(error, retry_on):
                    break
                await asyncio.sleep(RETRY_AFTER_S)
            loop.call_later(RETRY_AFTER_S, future.fail, error)  # Paces a caller that asks again at once.

        task = loop.create_task(attempt())
        self._calls.add(task)
        task.add_done_callback(self._calls.discard)
        return future
