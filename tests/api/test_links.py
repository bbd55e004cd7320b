"""A link lasts as long as the token that made it."""

import aiohttp
from starlette.responses import Response

from overfly.api.links import Grant, path_of
from overfly.model.backup import TokenHash
from overfly.security.tokens import Tokens
from tests.api.test_limits import Site, with_site
from tests.runtime.memory_records import MemoryRecords


def test_a_new_first_token_ends_only_the_links_that_the_old_one_made() -> None:
    async def scenario(site: Site, session: aiohttp.ClientSession) -> None:
        async def code(maker: TokenHash | None) -> int:
            grant = Grant("k", "f00", maker.sha256[:16] if maker else "", 2**40)
            async with session.get(site.url + path_of(grant, before, maker)) as response:
                return response.status

        before, site.respond = (
            Tokens(MemoryRecords(), "the old first token"),
            Response(headers={"ETag": '"f00"'}),
        )
        await site.analyst("ada")
        ada = await site.tokens.hash_of("ada")
        from_the_mark = TokenHash(ada.sha256[:16].ljust(64, "0"), ada.holder)
        assert [await code(maker) for maker in (ada, None, from_the_mark)] == [200, 404, 404]
        for text in ("", "a", "e30", "%C3%A9", "W1tb"):
            async with session.get(f"{site.url}/links/{text}/0") as response:
                assert response.status == 404
        await site.tokens.revoke("ada")
        assert await code(ada) == 403

    with_site(scenario)
