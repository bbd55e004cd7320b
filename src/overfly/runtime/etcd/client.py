"""A gRPC client of the site's own etcd. Every failure is raised as `Unavailable`.

Importing this module loads gRPC, which does not survive a fork. Import it only in a site's API process.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import grpc
from aetcd import rpc

from overfly.model.errors import Unavailable
from overfly.model.timeouts import BEAT_WALL_S, POLL_WALL_S, SILENT_WALL_S
from overfly.runtime.etcd.labels import CLIENT, LOG_KEY, label_of, peer_url, site_tag, socket_name
from overfly.runtime.etcd.rules import Change, MemberEntry, Membership

_OPTIONS = (
    ("grpc.enable_http_proxy", 0),
    ("grpc.default_authority", "localhost"),
    ("grpc.enable_retries", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
)
# With this metadata, an etcd that has no leader refuses a call at once, before proposing anything to Raft.
_NEEDS_LEADER = (("hasleader", "true"),)
_NO_LEADER = "etcdserver: no leader", "raft proposal dropped"
_MARK_TTL_S = 9_000_000_000
"""A mark is a lease, since that changes no revision. This is the longest that etcd allows, about 285 years."""

_Answer = TypeVar("_Answer")


class Leaderless(Unavailable):
    """etcd refused the call without acting on it, because it has no leader, or is handing over the lead."""


class Client:
    def __init__(self, sockets: Path, sites: Iterable[str]) -> None:
        self._sites = {site_tag(site): site for site in sites}
        self._channel = grpc.aio.insecure_channel(f"unix:{sockets / socket_name(CLIENT)}", options=_OPTIONS)
        stubs: Any = rpc  # Generated code, without types.
        self._kv = stubs.KVStub(self._channel)
        self._watch = stubs.WatchStub(self._channel)
        self._cluster = stubs.ClusterStub(self._channel)
        self._leases = stubs.LeaseStub(self._channel)
        self._maintenance = stubs.MaintenanceStub(self._channel)
        self.led_term = 0
        """The latest of Raft's terms in which the local member has been seen to have a leader."""
        self._look_s = 0.0

    async def close(self) -> None:
        await self._channel.close()

    async def append(self, commit: bytes, timeout_s: float) -> None:
        await _call(self._kv.Put, rpc.PutRequest(key=LOG_KEY, value=commit), timeout_s)

    async def agreed_revision(self, timeout_s: float) -> int:
        """Return etcd's latest revision, by an entry in Raft's log that changes nothing: it deletes an absent key."""
        reply = await _call(self._kv.DeleteRange, rpc.DeleteRangeRequest(key=b"\0"), timeout_s)
        return int(reply.header.revision)

    async def recent_revision(self, timeout_s: float) -> int:
        """Return a recent revision, by etcd's own "linearizable" read. That takes a quorum, but writes nothing.

        No answer may rest on it. After a pause of etcd's leader it can be stale, in every release up to 3.4.41 and
        3.5.27 (etcd's issue 20418).
        """
        reply = await _call(self._kv.Range, rpc.RangeRequest(key=b"\0"), timeout_s)
        return int(reply.header.revision)

    async def commit_at(self, revision: int) -> bytes:
        """Return the commit at `revision` from the local etcd's database, or no bytes if there is none.

        The read needs no quorum, so it works on a Raft learner too.
        """
        request = rpc.RangeRequest(key=LOG_KEY, revision=revision, serializable=True)
        reply = await _call(self._kv.Range, request, SILENT_WALL_S)
        return bytes(reply.kvs[0].value) if reply.kvs else b""

    async def commits_after(self, revision: int) -> AsyncIterator[tuple[int, bytes]]:
        """Yield each commit after `revision`, with its own revision. Raises `Unavailable` when etcd's watch ends."""
        create = rpc.WatchCreateRequest(key=LOG_KEY, start_revision=revision + 1)
        with _translated():
            stream = self._watch.Watch()
            await stream.write(rpc.WatchRequest(create_request=create))
            while (reply := await stream.read()) is not grpc.aio.EOF and not reply.canceled:
                for event in reply.events:
                    yield event.kv.mod_revision, event.kv.value
        raise Unavailable("etcd no longer has the commits that this site needs")

    async def compact(self, revision: int) -> None:
        """Have every member drop the commits before `revision` from its database."""
        await _call(self._kv.Compact, rpc.CompactionRequest(revision=revision), SILENT_WALL_S)

    async def move_leader(self, member: MemberEntry) -> None:
        request = rpc.MoveLeaderRequest(targetID=member.member_id)
        await _call(self._maintenance.MoveLeader, request, SILENT_WALL_S)

    async def role(self, timeout_s: float = SILENT_WALL_S) -> tuple[bool, bool]:
        """Return whether the local etcd member is a Raft learner, and whether it is the leader.

        etcd answers only once it has caught up with the log.
        """
        reply = await _call(self._maintenance.Status, rpc.StatusRequest(), timeout_s)
        if reply.leader:
            self.led_term = max(self.led_term, reply.raftTerm)
        return reply.isLearner, reply.leader == reply.header.member_id

    async def until_led_after(self, term: int) -> None:
        """Return once there is a leader of a later term. Hundreds may wait for that, so they share their looks."""
        loop, gap_wall_s = asyncio.get_running_loop(), 2 * POLL_WALL_S
        while self.led_term <= term:
            await asyncio.sleep(gap_wall_s)
            if self.led_term <= term and loop.time() >= self._look_s:
                self._look_s = loop.time() + gap_wall_s
                with suppress(Unavailable):
                    await self.role()

    async def while_led(self, call: Awaitable[_Answer]) -> _Answer:
        """Wait for `call` for as long as etcd says that it has a leader. It needs no disk to say so."""
        answer = asyncio.ensure_future(call)
        try:
            while not (await asyncio.wait([answer], timeout=BEAT_WALL_S))[0]:
                await self.known_members()
            return answer.result()
        finally:
            answer.cancel()
            answer.add_done_callback(lambda ended: ended.cancelled() or ended.exception())

    async def membership(self) -> Membership:
        """Return etcd's current members. An entry in the log comes first, so that they are not stale."""
        await self.agreed_revision(SILENT_WALL_S)
        return await self.known_membership()

    async def known_membership(self) -> Membership:
        """The marks are read first, since one is revoked only after its member has gone."""
        reply = await _call(self._leases.LeaseLeases, rpc.LeaseLeasesRequest(), SILENT_WALL_S)
        marks, members = {lease.ID for lease in reply.leases}, await self.known_members()
        return Membership(members, tuple(member for member in members if _mark_of(member) in marks))

    async def mark_as_leaving(self, member: MemberEntry) -> None:
        request = rpc.LeaseGrantRequest(ID=_mark_of(member), TTL=_MARK_TTL_S)
        await _call(self._leases.LeaseGrant, request, SILENT_WALL_S)

    async def revoke_mark(self, gone: MemberEntry) -> None:
        """Drop the mark of a member that has been removed. One that is left behind does no harm."""
        with suppress(Unavailable):
            await _call(self._leases.LeaseRevoke, rpc.LeaseRevokeRequest(ID=_mark_of(gone)), SILENT_WALL_S)

    async def known_members(self) -> tuple[MemberEntry, ...]:
        """Return etcd's members as the local member knows them, which may be out of date."""
        reply = await _call(self._cluster.MemberList, rpc.MemberListRequest(), SILENT_WALL_S)
        labels = ((label_of(member.peerURLs[0]), member) for member in reply.members)
        return tuple(
            MemberEntry(label, self._sites.get(label.partition("-")[0], ""), member.ID, member.isLearner)
            for label, member in labels
        )

    async def change(self, change: Change) -> None:
        member, cluster = change.member, self._cluster
        method, request = {
            "add": (
                cluster.MemberAdd,
                rpc.MemberAddRequest(peerURLs=[peer_url(member.label)], isLearner=True),
            ),
            "promote": (cluster.MemberPromote, rpc.MemberPromoteRequest(ID=member.member_id)),
            "remove": (cluster.MemberRemove, rpc.MemberRemoveRequest(ID=member.member_id)),
        }[change.verb]
        await _call(method, request, SILENT_WALL_S)


def _mark_of(member: MemberEntry) -> int:
    """A member's id has 64 bits, and that of a lease must be positive with as many."""
    return member.member_id >> 1 or 1


async def _call(method: Any, request: object, timeout_s: float) -> Any:
    with _translated():
        return await method(request, timeout=timeout_s, metadata=_NEEDS_LEADER)


@contextmanager
def _translated() -> Iterator[None]:
    try:
        yield
    except grpc.aio.AioRpcError as error:
        kind = Leaderless if error.details() in _NO_LEADER else Unavailable
        raise kind(error.details()) from None
    except (grpc.aio.UsageError, asyncio.InvalidStateError):
        raise Unavailable("this site's etcd has stopped") from None
    except asyncio.CancelledError:
        task = asyncio.current_task()
        if task is not None and task.cancelling():
            raise
        raise Unavailable("this site's etcd has stopped") from None  # Closing the channel cancels its calls.
