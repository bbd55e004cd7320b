"""A site that is frozen as it removes a member of etcd leaves enough voters, whenever it wakes."""

import asyncio
from collections import Counter
from dataclasses import dataclass, field
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from overfly.runtime.etcd import rules
from overfly.runtime.etcd.member import Member
from overfly.runtime.etcd.rules import Change, MemberEntry, MemberStatus, Phase

SITES = "abcde"


@dataclass
class Etcd:
    """The membership of a cluster, which takes any change without a condition, as etcd does."""

    entries: dict[str, MemberEntry]
    marks: set[str] = field(default_factory=set)
    fewest_voters: int = len(SITES)


@dataclass
class FrozenClient:
    """It stands still before its call with the number `frozen_at`, until it is `thawed`."""

    etcd: Etcd
    frozen_at: int = -1
    thawed: asyncio.Event = field(default_factory=asyncio.Event)

    async def _call(self) -> None:
        self.frozen_at -= 1
        if self.frozen_at == -1:
            await self.thawed.wait()

    async def role(self) -> tuple[bool, bool]:
        return False, True

    async def membership(self) -> rules.Membership:
        await self._call()
        marks = set(self.etcd.marks)
        await self._call()
        members = tuple(self.etcd.entries.values())
        return rules.Membership(members, tuple(member for member in members if member.label in marks))

    known_membership = membership

    async def mark_as_leaving(self, member: MemberEntry) -> None:
        await self._call()
        self.etcd.marks.add(member.label)

    async def revoke_mark(self, member: MemberEntry) -> None:
        await self._call()
        self.etcd.marks.discard(member.label)

    async def change(self, change: Change) -> None:
        await self._call()
        etcd, label = self.etcd, change.member.label
        if change.verb == "remove":
            etcd.entries.pop(label, None)
        elif change.verb == "add" or label in etcd.entries:
            etcd.entries[label] = replace(change.member, learner=change.verb == "add")
        etcd.fewest_voters = min(etcd.fewest_voters, rules.count_voters(list(etcd.entries.values())))


async def mend(client: FrozenClient, **statuses: MemberStatus | None) -> None:
    """Have a leading site mend the membership. It hears that each site runs its first member, but for `statuses`."""
    heard = {site: MemberStatus(Phase.VOTING, f"{site}1") for site in SITES} | statuses
    heard = {site: status for site, status in heard.items() if status}
    site = Mock(_statuses=heard, _sites=SITES, _tries=Counter(), _status=MemberStatus(Phase.VOTING, "c1"))
    site._exchange = Mock(statuses=heard, ask=AsyncMock())
    await Member._mend(site, client)


@pytest.mark.parametrize("frozen_at", range(12))
def test_a_late_removal_leaves_enough_voters_and_no_member_behind(frozen_at: int) -> None:
    """The first leader replaces the member of site `e`. The next does not hear `e`, and replaces that of `a`."""
    etcd = Etcd({f"{site}1": MemberEntry(f"{site}1", site, number) for number, site in enumerate(SITES)})

    async def play() -> None:
        frozen = FrozenClient(etcd, frozen_at)
        first = asyncio.create_task(mend(frozen, e=MemberStatus(Phase.IDLE, "e2")))
        await asyncio.sleep(0)
        await mend(FrozenClient(etcd), a=MemberStatus(Phase.IDLE, "a2"), e=None)
        frozen.thawed.set()
        await first
        for phase in (Phase.JOINING, Phase.CAUGHT_UP):
            await mend(FrozenClient(etcd), a=MemberStatus(phase, "a2"), e=MemberStatus(Phase.IDLE, "e2"))
        for phase in (Phase.JOINING, Phase.CAUGHT_UP):
            await mend(FrozenClient(etcd), a=MemberStatus(Phase.VOTING, "a2"), e=MemberStatus(phase, "e2"))

    asyncio.run(play())
    assert etcd.fewest_voters == rules.min_voters(len(SITES))
    assert sorted(etcd.entries) == ["a2", "b1", "c1", "d1", "e2"]
    assert rules.count_voters(list(etcd.entries.values())) == len(SITES)
