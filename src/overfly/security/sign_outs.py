"""The sessions of the console that have been signed out, which every site reads from its own copy of the records.

    sessions/MARK    the numbers of the latest sessions of one token that have ended

Numbers rise with the time of the sign-in. Once a token has `KEPT` of them, all earlier sessions count as ended too, so
an entry has a fixed size. `Tokens.holder` sees to it that the copy is as fresh as the tokens are.
"""

import asyncio

from overfly.aio.bridge import awaited
from overfly.model import codec
from overfly.model.calls.sessions import SIGN_OUTS
from overfly.model.errors import Unavailable
from overfly.model.ports import Entry, Records

KEPT = 100


class SignOuts:
    def __init__(self, records: Records) -> None:
        self._records, self._turn = records, asyncio.Lock()
        self._ended: dict[str, list[int]] = {}

    async def has_ended(self, mark: str, number: int, *, may_guess: bool = True) -> bool:
        """If the site's copy cannot be read, go by what was last read, or raise `Unavailable` unless it `may_guess`."""
        try:
            [entry] = await awaited(self._records.get_applied([SIGN_OUTS + mark]))
            self._take(mark, entry)
        except Unavailable:
            if not may_guess:
                raise
        ended = self._ended.get(mark, [])
        return number in ended or (len(ended) == KEPT and number < ended[0])

    async def end(self, mark: str, number: int) -> None:
        """Raise `Unavailable` if the other sites may not know of it. It has ended at this one all the same."""
        key = SIGN_OUTS + mark
        self._take(mark, None, number)
        async with self._turn:
            while True:
                self._take(mark, entry := await awaited(self._records.get(key)))
                expect, put = {key: entry.revision if entry else 0}, {key: codec.encode(self._ended[mark])}
                if entry and entry.value == put[key]:
                    return
                if await awaited(self._records.commit(expect, put)) is not None:
                    return

    def _take(self, mark: str, entry: Entry | None, *numbers: int) -> None:
        stored = codec.decode(entry.value, list[int]) if entry else ()
        self._ended[mark] = sorted({*self._ended.get(mark, ()), *stored, *numbers})[-KEPT:]
