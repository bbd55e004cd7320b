"""An operator's consent to a loss holds until the sites have served, and no longer."""

import asyncio
import shutil
from pathlib import Path

from overfly.model.errors import Unavailable
from overfly.runtime.etcd.binary import find_etcd
from overfly.runtime.etcd.member import AfterLoss, Member
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from tests.cluster.etcd_sites import free_addresses, issue_keys
from tests.cluster.test_etcd_witnesses import ignore, running


def test_a_consent_outlasts_a_recovery_that_fails_and_accepts_no_later_loss(tmp_path: Path) -> None:
    members, disk, stalls = free_addresses(1), tmp_path / "disk", [Unavailable("a site has stalled")]
    identity = Identity(issue_keys(members, tmp_path / "keys"), "a", Rejections(ignore))

    def remains() -> bytes:
        if stalls:
            raise stalls.pop()
        return b""

    member = Member(
        "a",
        members,
        disk,
        find_etcd(),
        founding=False,
        log=ignore,
        identity=identity,
        after_loss=AfterLoss(remains=remains),
    )

    async def until(is_lost: bool, serves: bool) -> None:
        while not ((is_lost and member.is_lost()) or (serves and member.replica)):
            await asyncio.sleep(0.02)

    async def scenario() -> None:
        async with running(member):
            await until(is_lost=True, serves=False)
            assert member.accept_loss()
            await until(is_lost=True, serves=True)
            assert member.replica and not stalls
            for copy in disk.glob("member-*"):
                shutil.rmtree(copy)
            while member.replica:
                await asyncio.sleep(0.02)
            await until(is_lost=True, serves=True)
            assert member.is_lost()

    asyncio.run(scenario())
