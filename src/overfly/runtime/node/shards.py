"""Runs a leader's shards in its site's own process."""

from collections.abc import Callable
from dataclasses import dataclass

from overfly.contacts.plan import ContactPlan
from overfly.ground.site import shard_core
from overfly.model.codec import Message
from overfly.model.fleet import Fleet
from overfly.model.ports import ShardHost, ShardLoss


@dataclass
class _InlineShard:
    send: Callable[[Message], None]
    end: Callable[[], None]


@dataclass
class InlineShards:
    _host: ShardHost
    _fleet: Fleet
    _contacts: ContactPlan

    def start(self, hear: Callable[[Message], None], lost: Callable[[ShardLoss], None]) -> _InlineShard:
        shard = shard_core(self._host, self._fleet, self._contacts, hear)
        return _InlineShard(shard.link.receive, shard.term.resign)
