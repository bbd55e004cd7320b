"""Does the deeds that a shard cannot do by itself: see `shard/deeds.py`. It reads no message that it passes on."""

from functools import partial

from overfly.ground.sequencer.fence import OrderFence
from overfly.ground.sequencer.sharding.shards import ShardLink, Shards
from overfly.ground.stream import messages as said
from overfly.model.events.event import PassedOn
from overfly.model.future import Future
from overfly.model.ports import StationHost


class Outlet:
    def __init__(self, host: StationHost, shards: Shards, fence: OrderFence) -> None:
        self._host, self._shards, self._fence = host, shards, fence
        shards.serve(said.Log, self._do_at_once)
        shards.serve(said.Relay, self._do_at_once)
        shards.serve(said.Fenced, self._put_behind_fence)

    async def _do_at_once(self, deed: said.Deed) -> said.Done:
        return self._do(deed)

    def _put_behind_fence(self, fenced: said.Fenced) -> Future[said.Done]:
        done = Future[said.Done]()
        self._fence.add(partial(self._let_through, self._shards.of(fenced.key), fenced, done))
        return done

    def _let_through(self, owner: ShardLink, fenced: said.Fenced, done: Future[said.Done]) -> None:
        if owner.is_open:
            done.resolve(self._do(*fenced.deeds))

    def _do(self, *deeds: said.Deed) -> said.Done:
        for deed in deeds:
            if isinstance(deed, said.Log):
                self._host.log(PassedOn(deed.event, deed.fields))
            else:
                self._host.tell(deed.station, deed.encoded)
        return said.Done(self._host.witness.sealed)
