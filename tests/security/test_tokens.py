import asyncio
import hashlib
import random
from contextlib import nullcontext
from itertools import count
from unittest.mock import Mock

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.ground.records.audit_log import search
from overfly.ground.records.families import after_loss
from overfly.model import codec
from overfly.model.calls.audit_log import TrailQuery, entry_key
from overfly.model.calls.principal import FIRST_OPERATOR, Principal, Quota, QuotaChange
from overfly.model.errors import InputError, NotFound, Refused, Unavailable
from overfly.model.future import spawn
from overfly.model.ports import Entry
from overfly.runtime.migrations.tokens import token_upgrade
from overfly.security import token_table
from overfly.security.rejections import LINES_A_MINUTE, Rejections
from overfly.security.token_table import KEY
from overfly.security.tokens import FRESH_WALL_S, Tokens, hashes_in, new_first_token
from tests.runtime.memory_records import MemoryRecords

ADA, BO = Principal("ada", "analyst"), Principal("bo", "operator")


def test_a_token_works_at_once_at_every_site_until_it_is_revoked() -> None:
    async def scenario() -> None:
        records, wall_s = MemoryRecords(), 0.0
        here, there = (Tokens(records, "root", lambda: wall_s) for _ in range(2))
        assert await there.holder(b"guess") is None
        ada, bo = await asyncio.gather(here.add(ADA), there.add(BO))
        assert [await there.holder(t.encode()) for t in (ada, bo, "root")] == [ADA, BO, FIRST_OPERATOR]
        stored = b"".join(entry.value for entry in records.entries.values())
        assert ada.encode() not in stored and bytes.fromhex(ada) not in stored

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


def test_each_change_at_any_site_has_one_entry_in_the_audit_trail_and_a_refused_one_has_none() -> None:
    async def scenario() -> None:
        records = MemoryRecords()
        here, there = (Tokens(records, "root", now=count().__next__) for _ in range(2))
        made = await asyncio.gather(here.add(ADA), there.add(BO))
        with pytest.raises(Refused):
            await here.add(ADA, BO)
        await there.change_quota("ada", QuotaChange(jobs=5), BO)
        await here.revoke("ada", BO)

        entries = (await awaited(spawn(search(records, TrailQuery())))).entries
        assert [(e.number, e.by, e.action, e.subject) for e in entries] == [
            (4, "bo", "token_revoked", "ada"),
            (3, "bo", "quota_changed", "ada"),
            (2, "(first token)", "token_added", "bo"),
            (1, "(first token)", "token_added", "ada"),
        ]
        assert (
            entries[1].detail
            == "from 10,000 jobs and a fair share of storage to 5 jobs and a fair share of storage"
        )
        assert records.entries[entry_key("tokens", 4)].revision == records.entries[KEY].revision
        assert not any(token in repr(entries) for token in made)

    asyncio.run(scenario())


def test_many_tokens_are_made_together_or_not_at_all_and_decoded_once(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def scenario() -> None:
        records = MemoryRecords()
        here, there = Tokens(records, "root"), Tokens(records, "root")
        await here.add(Principal("first", "analyst", Quota(jobs=7), "t0"))
        holders = [Principal(f"a{number}", "analyst", team=f"t{number % 9}") for number in range(1000)]
        for error, last in (
            (Refused, [Principal("first", "analyst")]),
            (InputError, holders[:1]),
            (InputError, [ADA, BO]),
        ):
            with pytest.raises(error):
                await here.add_all([*holders[:-1], *last])
        made = await here.add_all(holders)
        monkeypatch.setattr(token_table, "_decode", decode := Mock(wraps=token_table._decode))
        found = [await there.holder(token.encode(), 0) for token in made]
        assert [holder.name for holder in found] == [
            holder.name for holder in holders
        ] and decode.call_count == 1 + len(holders)
        assert {holder.quota.jobs for holder in found if holder.team == "t0"} == {7}
        [entry] = (await awaited(spawn(search(records, TrailQuery(subject="a999"))))).entries
        assert entry.number == 1001

    asyncio.run(scenario())


def test_a_flood_of_strangers_fills_neither_the_records_nor_the_log() -> None:
    async def flood(tokens: Tokens) -> None:
        assert not any(await asyncio.gather(*(tokens.holder(b"%d" % i) for i in range(1000))))

    records = MemoryRecords()
    asyncio.run(flood(Tokens(records, "root")))
    assert records.reads <= 2

    lines, wall_s = [], 0.0
    reject = Rejections(lambda event: lines.append(event.line()[1]), lambda: wall_s)
    for _ in range(1000):
        reject("api", "somebody", "no valid token")
    wall_s += 60
    reject("api", "somebody", "no valid token")
    assert len(lines) == LINES_A_MINUTE + 1
    assert lines[-1]["unlogged"] == 1000 - LINES_A_MINUTE


def test_a_revocation_that_was_given_up_spares_a_token_that_was_made_since() -> None:
    async def scenario() -> None:
        records, ada, made = MemoryRecords(), Principal("ada", "analyst"), []
        slow, other = Tokens(records, "secret"), Tokens(records, "secret")
        await other.add(ada)

        async def gives_up_just_after() -> bool:
            if made:
                return False
            await other.revoke("ada")
            made.append(await other.add(ada))
            return True

        with pytest.raises(Unavailable):
            await slow.revoke("ada", is_waiting=gives_up_just_after)
        assert await other.holder(made[0].encode(), 0) == ada

    asyncio.run(scenario())


def test_changes_to_different_tokens_at_once_ask_each_client_once() -> None:
    async def scenario() -> None:
        tokens, asked = Tokens(MemoryRecords(), "secret"), count()

        async def is_waiting() -> bool:
            return next(asked) >= 0

        holders = [Principal(f"analyst-{number}", "analyst") for number in range(8)]
        await asyncio.gather(*(tokens.add(holder, is_waiting=is_waiting) for holder in holders))
        assert await tokens.holders() == holders and next(asked) == len(holders)

    asyncio.run(scenario())


def test_a_first_token_that_was_replaced_is_refused_even_while_the_records_cannot_be_read() -> None:
    async def scenario() -> None:
        records, old, new = MemoryRecords(), new_first_token(), new_first_token()
        ada, site = await Tokens(records, old).add(ADA), Tokens(records, new)
        records.down = True
        assert [await site.holder(it.encode()) for it in (old, new)] == [None, FIRST_OPERATOR]
        with pytest.raises(Unavailable):
            await site.holder(ada.encode())

    asyncio.run(scenario())


@pytest.mark.parametrize("seed", range(20))
def test_each_site_has_the_tokens_that_a_plain_table_would_have(seed: int) -> None:
    """They begin as one value, as format 5 has them. Sites miss changes, and even accepted losses."""
    draw, records = random.Random(seed), MemoryRecords()
    table = {f"old-{n}": Principal(f"n{n}", "analyst", Quota(jobs=3), "ports") for n in range(3)}
    stored = codec.encode({hashlib.sha256(token.encode()).digest(): it for token, it in table.items()})
    records.entries[KEY], ever = Entry(KEY, stored, 1), set(table)

    async def change(site: Tokens, name: str) -> None:
        own = next((token for token, it in table.items() if it.name == name), "")
        match draw.choice(4 * ["add", "revoke", "quota"] + ["loss"]):
            case "add":
                new = Principal(name, "analyst", team=draw.choice(["ports", UNSET]))
                quota = next((it.quota for it in table.values() if it.owner == new.owner), new.quota)
                with pytest.raises(Refused) if own else nullcontext():
                    table[await site.add(new)] = replace(new, quota=quota)
            case "revoke":
                with nullcontext() if table.pop(own, None) else pytest.raises(NotFound):
                    await site.revoke(name)
            case "quota" if own:
                owner, asked = table[own].owner, QuotaChange(jobs=draw.randrange(99))
                await site.change_quota(draw.choice([name, owner]), asked)
                for token, it in table.items():
                    table[token] = replace(it, quota=asked.applied_to(it.quota)) if it.owner == owner else it
            case "loss":
                left = after_loss({key: it.value for key, it in records.entries.items()}).records
                records.entries = {key: records.entries[key] for key in left}
                table.clear()

    async def scenario() -> None:
        sites = [Tokens(records, "root", upgrade=token_upgrade) for _ in range(5)]
        for _ in range(150):
            await change(draw.choice(sites), f"n{draw.randrange(6)}")
            ever.update(table)
            site, values = draw.choice(sites), {key: it.value for key, it in records.entries.items()}
            assert [await site.holder(token.encode(), 0) for token in ever] == list(map(table.get, ever))
            assert (
                {it.holder for it in hashes_in(values | token_upgrade(values))}
                == set(await site.holders())
                == set(table.values())
            )
            assert sum(key.startswith(KEY) for key in values) <= 1 + 2 * 6

    asyncio.run(scenario())


def test_a_revocation_waits_neither_for_its_operators_flood_nor_for_a_client_that_does_not_answer() -> None:
    async def scenario() -> None:
        tokens = Tokens(MemoryRecords(), "root")
        await tokens.add(BO)
        silent = asyncio.create_task(tokens.add(ADA, is_waiting=asyncio.Future))
        flood = (tokens.add(Principal(f"n{number}", "analyst"), BO) for number in range(100))
        await asyncio.gather(*flood, tokens.revoke("bo"), return_exceptions=True)
        assert BO not in (holders := await tokens.holders()) and len(holders) <= 3
        silent.cancel()

    asyncio.run(scenario())
