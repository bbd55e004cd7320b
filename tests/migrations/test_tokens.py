"""The single table of tokens that format 5 stored is moved into slots, once."""

import asyncio
import hashlib

import pytest

from overfly.backup.kinship import signs_of_records
from overfly.model import codec
from overfly.model.calls.principal import TOKENS, Principal
from overfly.model.errors import Unavailable
from overfly.model.ports import Entry
from overfly.runtime.migrations.tokens import token_upgrade
from overfly.security.tokens import Tokens
from tests.runtime.memory_records import MemoryRecords

HOLDERS = {b"hers": Principal("ada", "analyst"), b"his": Principal("bo", "operator")}
TABLE = codec.encode({hashlib.sha256(token).digest(): holder for token, holder in HOLDERS.items()})


def test_sites_that_read_the_old_table_at_once_all_take_its_tokens_and_none_brings_one_back() -> None:
    async def scenario() -> None:
        records = MemoryRecords()
        records.entries[TOKENS] = Entry(TOKENS, TABLE, 1)
        *sites, late = (Tokens(records, "root", upgrade=token_upgrade) for _ in range(4))
        records.down = True
        with pytest.raises(Unavailable):
            await late.holder(b"hers")
        records.down = False
        assert await asyncio.gather(*(site.holder(b"hers") for site in sites)) == [HOLDERS[b"hers"]] * 3
        assert token_upgrade({key: it.value for key, it in records.entries.items()}) == {}
        await sites[0].revoke("ada")
        assert [await late.holder(token) for token in HOLDERS] == [None, HOLDERS[b"his"]]

    asyncio.run(scenario())


def test_a_restore_knows_a_folder_by_the_tokens_of_its_old_table() -> None:
    signs = {("token", hashlib.sha256(token).hexdigest()) for token in HOLDERS}
    assert set(signs_of_records({TOKENS: TABLE})) == signs
