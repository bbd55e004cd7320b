"""A link lasts as long as the token that made it."""

import asyncio
import hashlib
import hmac
from unittest.mock import Mock

import aiohttp
import pytest
from msgspec.structs import replace
from starlette.responses import Response

from overfly.api.guards.right_clock import with_right_clock
from overfly.api.products.links import Grant, path_of
from overfly.model.calls.backup import TokenHash
from overfly.model.calls.principal import Principal
from overfly.model.ports import Entry
from overfly.security import connections
from overfly.security.token_table import Token
from overfly.security.tokens import Tokens, initial_records
from tests.api.test_limits import Site, code_of, with_site
from tests.credentials import identity_of
from tests.runtime.memory_records import MemoryRecords


def test_a_new_first_token_ends_only_the_links_that_the_old_one_made() -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        async def code(maker: Token | None) -> int:
            grant = Grant("k", "f00", maker.digest.hex()[:16] if maker else "", 2**40)
            async with session.get(site.url + path_of(grant, before, maker)) as response:
                return response.status

        before, site.respond = (
            Tokens(MemoryRecords(), "the old first token"),
            Response(headers={"ETag": '"f00"'}),
        )
        await site.analyst("ada")
        ada = await site.tokens.for_links("ada")
        from_the_mark = replace(ada, link_key=ada.digest[:8].ljust(32, b"\0"))
        assert [await code(maker) for maker in (ada, None, from_the_mark)] == [200, 404, 404]
        for text in ("", "a", "e30", "%C3%A9", "W1tb"):
            async with session.get(f"{site.url}/links/{text}/0") as response:
                assert response.status == 404
        await site.tokens.revoke("ada")
        assert await code(ada) == 403

    with_site(scenario)


def test_the_hash_in_a_backup_signs_no_link() -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        site.respond = Response(headers={"ETag": '"f00"'})
        digest = hashlib.sha256((await site.tokens.add(Principal("ada", "analyst"))).encode()).digest()
        text = path_of(Grant("k", "f00", digest.hex()[:16], 2**40), site.tokens).split("/")[2]
        signature = hmac.digest(digest, text.encode(), "sha256")[:16].hex()
        assert await code_of(session, f"{site.url}/links/{text}/{signature}") == 404

    with_site(scenario)


def test_a_token_from_a_backup_gets_one_key_for_its_links_at_all_sites() -> None:
    async def scenario() -> None:
        records, restored = (
            MemoryRecords(),
            initial_records([TokenHash(64 * "a", Principal("ada", "analyst"))]),
        )
        records.entries = {key: Entry(key, value, 1) for key, value in restored.items()}
        one, other = await asyncio.gather(*(Tokens(records, "root").for_links("ada") for _ in range(2)))
        assert one == other == await Tokens(records, "root").with_mark(16 * "a") and one.link_key

    asyncio.run(scenario())


def test_only_a_valid_link_earns_its_address_more_handshakes(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(connections, "HANDSHAKES_PER_S", 1e-4)
    monkeypatch.setattr(connections, "HANDSHAKE_BURST", 2.5)

    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        async def codes(until_unix_s: int) -> set[int]:
            url = site.url.replace("http", "https") + path_of(
                Grant("k", "f00", "", until_unix_s), site.tokens
            )
            return {await code_of(session, url, {"Connection": "close"}) for _ in range(10)}

        site.respond = Response(headers={"ETag": '"f00"'})
        assert await codes(2**40) == {200}
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(codes(0), 1)

    with_site(scenario, identity_of("oregon"))


def test_a_link_is_judged_only_by_a_clock_that_the_site_takes_to_be_right() -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        links = [site.url + path_of(Grant("k", "f00", "", until_s), site.tokens) for until_s in (1, 2**40)]
        for is_wrong, codes in ((False, [403, 200]), (True, [503, 503])):
            membership = Mock(has_just_woken=False, knows_the_time=not is_wrong, is_behind=False)
            site.respond = with_right_clock(Response(headers={"ETag": '"f00"'}), membership)
            assert [await code_of(session, link) for link in links] == codes

    with_site(scenario)
