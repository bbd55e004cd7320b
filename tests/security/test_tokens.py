import asyncio

import pytest

from overfly.model.errors import InputError, NotFound, Refused, Unavailable
from overfly.model.principal import FIRST_OPERATOR, Principal
from overfly.security.rejections import LINES_A_MINUTE, Rejections
from overfly.security.tokens import FRESH_WALL_S, KEY, Tokens
from tests.runtime.memory_records import MemoryRecords

ADA, BO = Principal("ada", "analyst"), Principal("bo", "operator")


def test_a_token_works_at_once_at_every_site_until_it_is_revoked() -> None:
    async def scenario() -> None:
        records, wall_s = MemoryRecords(), 0.0
        here, there = (Tokens(records, "root", lambda: wall_s) for _ in range(2))
        assert await there.holder(b"guess") is None
        ada, bo = await asyncio.gather(here.add(ADA), there.add(BO))
        assert [await there.holder(t.encode()) for t in (ada, bo, "root")] == [ADA, BO, FIRST_OPERATOR]
        assert ada.encode() not in records.entries[KEY].value
        assert bytes.fromhex(ada) not in records.entries[KEY].value

        await here.revoke("ada")
        assert await here.holder(ada.encode()) is None
        wall_s += FRESH_WALL_S
        assert await there.holder(ada.encode()) is None
        assert await there.holders() == [BO]

        for error, mistake in (
            (Refused, here.add(BO)),
            (InputError, here.add(Principal("", "analyst"))),
            (NotFound, here.revoke("ada")),
        ):
            with pytest.raises(error):
                await mistake

        records.down, wall_s = True, wall_s + FRESH_WALL_S
        assert await there.holder(b"root") == FIRST_OPERATOR
        with pytest.raises(Unavailable):
            await there.holder(bo.encode())

    asyncio.run(scenario())


def test_a_flood_of_strangers_fills_neither_the_records_nor_the_log() -> None:
    async def flood(tokens: Tokens) -> None:
        assert not any(await asyncio.gather(*(tokens.holder(b"%d" % i) for i in range(1000))))

    records = MemoryRecords()
    asyncio.run(flood(Tokens(records, "root")))
    assert records.reads <= 2

    lines, wall_s = [], 0.0
    reject = Rejections(lambda event, **fields: lines.append(fields), lambda: wall_s)
    for _ in range(1000):
        reject("api", "somebody", "no valid token")
    wall_s += 60
    reject("api", "somebody", "no valid token")
    assert len(lines) == LINES_A_MINUTE + 1
    assert lines[-1]["unlogged"] == 1000 - LINES_A_MINUTE
