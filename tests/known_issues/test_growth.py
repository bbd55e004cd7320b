"""What the job records keep of jobs that were archived long ago, and of tokens that are gone."""

import asyncio
from pathlib import Path

from overfly.ground.records.schema import DIGEST
from overfly.model.calls.principal import Principal
from overfly.model.calls.sessions import SIGN_OUTS, Session
from overfly.security.tokens import Tokens
from tests.known_issues.marks import known_issue, promised
from tests.runtime.memory_records import MemoryRecords
from tests.simulation.stage import Stage, chain
from tests.simulation.test_setbacks import submit


@known_issue("the records keep a digest of every segment of the archive")
def test_the_records_do_not_grow_with_the_archive(tmp_path: Path) -> None:
    stage, counts = Stage(tmp_path, chain(), shape="dense"), []
    for key in "bcd":
        stage.until("archived")
        counts.append(len(stage.world.cluster.changed(DIGEST, 0)))
        assert submit(stage, chain(key), waited_s=0).code == 201
    with promised():
        assert counts[-1] == counts[-2]


@known_issue("nothing deletes the list of a token's sessions that were signed out")
def test_the_records_keep_no_sign_outs_of_a_revoked_token() -> None:
    async def sign_out_and_revoke() -> None:
        tokens = Tokens(records, "root")
        token = await tokens.add(Principal("ada", "analyst"))
        await tokens.sign_outs.end(Session.numbered(token.encode(), "run", 1).mark, 1)
        await tokens.revoke("ada")

    records = MemoryRecords()
    asyncio.run(sign_out_and_revoke())
    with promised():
        assert not any(key.startswith(SIGN_OUTS) for key in records.entries)
