"""Calls to the local etcd. Any failure is `Unavailable`.

Importing this module loads gRPC, which does not survive a fork: import it only in a site's porter.
"""

import asyncio
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import grpc
from aetcd import rpc

from overfly.model.errors import Unavailable
from overfly.model.ports import Entry
from overfly.runtime.etcd.labels import label_of, peer_url, site_tag
from overfly.runtime.etcd.rules import Change, Seat

_OPTIONS = (
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
)
# Without a leader etcd then refuses at once, before it has proposed anything.
_NEEDS_LEADER = (("hasleader", "true"),)
_NO_LEADER = "etcdserver: no leader"
_UPKEEP_TIMEOUT_S = 1.0


class Leaderless(Unavailable):
    """etcd turned the call away without acting on it."""


class Client:
    def __init__(self, endpoint: str, sites: Iterable[str]) -> None:
        self._sites = {site_tag(site): site for site in sites}
        self._channel = grpc.aio.insecure_channel(endpoint, options=_OPTIONS)
        stubs: Any = rpc  # Generated code, without types.
        self._kv = stubs.KVStub(self._channel)
        self._cluster = stubs.ClusterStub(self._channel)
        self._maintenance = stubs.MaintenanceStub(self._channel)

    async def close(self) -> None:
        await self._channel.close()

    async def read(
        self, start: bytes, end: bytes, limit: int, timeout_s: float, since: int = 0
    ) -> list[Entry]:
        """Linearizable. With no `end`, just the key `start`; with `since`, only what was written after it."""
        newer = since + 1 if since else 0  # with any filter, etcd reads the whole range in spite of the limit
        request = rpc.RangeRequest(key=start, range_end=end, limit=limit, min_mod_revision=newer)
        reply = await _call(self._kv.Range, request, timeout_s)
        return [Entry(pair.key.decode(), pair.value, pair.mod_revision) for pair in reply.kvs]

    async def read_each(self, keys: Sequence[str], timeout_s: float) -> list[Entry | None]:
        """A transaction that only reads is linearizable too, and is not written to the log."""
        request = rpc.TxnRequest()
        for key in keys:
            request.success.add().request_range.key = key.encode()
        reply = await _call(self._kv.Txn, request, timeout_s)
        found = (response.response_range.kvs for response in reply.responses)
        return [
            Entry(key, pairs[0].value, pairs[0].mod_revision) if pairs else None
            for key, pairs in zip(keys, found, strict=True)
        ]

    async def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str], timeout_s: float
    ) -> int | None:
        request = rpc.TxnRequest()
        for key, revision in expect.items():
            request.compare.add(key=key.encode(), target=rpc.Compare.MOD, mod_revision=revision)
        for key, value in put.items():
            request.success.add(request_put=rpc.PutRequest(key=key.encode(), value=value))
        for key in delete:
            request.success.add(request_delete_range=rpc.DeleteRangeRequest(key=key.encode()))
        reply = await _call(self._kv.Txn, request, timeout_s)
        return int(reply.header.revision) if reply.succeeded else None

    async def standing(self, timeout_s: float = _UPKEEP_TIMEOUT_S) -> tuple[bool, bool]:
        """Whether it is a learner, and whether it leads. etcd answers only once it has caught up."""
        reply = await _call(self._maintenance.Status, rpc.StatusRequest(), timeout_s)
        return reply.isLearner, reply.leader == reply.header.member_id

    async def seats(self) -> tuple[Seat, ...]:
        """The membership, no older than this call: the read makes the member catch up first."""
        await self.read(b"\0", b"", 1, _UPKEEP_TIMEOUT_S)
        reply = await _call(self._cluster.MemberList, rpc.MemberListRequest(), _UPKEEP_TIMEOUT_S)
        labels = ((label_of(member.peerURLs[0]), member) for member in reply.members)
        return tuple(
            Seat(label, self._sites.get(label.partition("-")[0], ""), member.ID, member.isLearner)
            for label, member in labels
        )

    async def change(self, change: Change) -> None:
        seat, cluster = change.seat, self._cluster
        method, request = {
            "add": (cluster.MemberAdd, rpc.MemberAddRequest(peerURLs=[peer_url(seat.label)], isLearner=True)),
            "promote": (cluster.MemberPromote, rpc.MemberPromoteRequest(ID=seat.member_id)),
            "remove": (cluster.MemberRemove, rpc.MemberRemoveRequest(ID=seat.member_id)),
        }[change.verb]
        await _call(method, request, _UPKEEP_TIMEOUT_S)


async def _call(method: Any, request: object, timeout_s: float) -> Any:
    try:
        return await method(request, timeout=timeout_s, metadata=_NEEDS_LEADER)
    except grpc.aio.AioRpcError as error:
        kind = Leaderless if error.details() == _NO_LEADER else Unavailable
        raise kind(error.details()) from None
    except grpc.aio.UsageError:
        raise Unavailable("this site's etcd has stopped") from None
    except asyncio.CancelledError:
        task = asyncio.current_task()
        if task is not None and task.cancelling():
            raise
        raise Unavailable("this site's etcd has stopped") from None  # Closing the channel cancels its calls.
