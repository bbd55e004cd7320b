"""Records in a dict, that answer on the loop's next turn."""

import asyncio
from collections.abc import Mapping, Sequence
from typing import Any

from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.ports import Entry


class MemoryRecords:
    def __init__(self) -> None:
        self.entries: dict[str, Entry] = {}
        self.reads = 0
        self.down = False

    def get(self, key: str) -> Future[Entry | None]:
        self.reads += 1
        return self._soon(self.entries.get(key))

    def get_many(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        self.reads += 1
        return self._soon([self.entries.get(key) for key in keys])

    def get_applied(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        return self._soon([self.entries.get(key) for key in keys])

    def changed(self, prefix: str, since: int) -> Future[list[Entry]]:
        self.reads += 1
        return self._soon(
            [it for it in self.entries.values() if it.key.startswith(prefix) and it.revision > since]
        )

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> Future[int | None]:
        assert not delete
        revisions = {key: entry.revision for key, entry in self.entries.items()}
        if any(revisions.get(key, 0) != revision for key, revision in expect.items()):
            return self._soon(None)
        revision = 1 + max(revisions.values(), default=0)
        self.entries |= {key: Entry(key, value, revision) for key, value in put.items()}
        return self._soon(revision)

    def _soon(self, value: Any) -> Future[Any]:
        future: Future[Any] = Future()
        settle, outcome = (future.fail, Unavailable()) if self.down else (future.resolve, value)
        asyncio.get_running_loop().call_soon(settle, outcome)
        return future
