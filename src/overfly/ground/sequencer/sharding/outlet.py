"""Does all that a shard does to the world, other than writing the records: it logs, signs and sends.

So nothing that a shard does takes effect once its epoch is over, wherever it runs.
"""

from functools import partial
from typing import get_args

from overfly.ground.bugs import Bug
from overfly.ground.sequencer.fence import OrderFence
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.ground.sequencer.sharding.shards import ShardLink, Shards
from overfly.ground.stream import messages as said
from overfly.ground.uplink import Uplinks
from overfly.model.events.event import PassedOn
from overfly.model.future import Future
from overfly.model.ports import Host


class Outlet:
    def __init__(
        self, host: Host, shards: Shards, uplinks: Uplinks, fence: OrderFence, jobs: LiveJobs
    ) -> None:
        self._host, self._shards, self._uplinks, self._fence, self._jobs = host, shards, uplinks, fence, jobs
        self._last_fenced = at_once = Future[None]()
        at_once.resolve(None)
        for kind in get_args(said.Deed):
            shards.hear(kind, self._do)
        shards.hear(said.Fenced, self._put_behind_fence)
        shards.serve(said.AwaitDeeds, lambda _: self._last_fenced)
        shards.serve(said.Echo, lambda _: at_once)

    def _put_behind_fence(self, fenced: said.Fenced) -> None:
        self._last_fenced = Future()
        self._fence.add(partial(self._do_fenced, self._shards.of(fenced.key), fenced, self._last_fenced))

    def _do_fenced(self, owner: ShardLink, fenced: said.Fenced, done: Future[None]) -> None:
        if owner.is_open:
            for deed in fenced.deeds:
                self._do(deed)
        done.resolve(None)

    def _do(self, deed: said.Deed) -> None:
        match deed:
            case said.Log():
                self._host.log(PassedOn(deed.event, deed.fields))
            case said.Tell():
                self._uplinks.tell(deed.station, deed.message)
            case said.Transmit():
                try:
                    self._uplinks.send(deed.satellite, deed.telecommand, deed.way)
                except Exception as error:
                    self._jobs.log_bug(deed.key, Bug.of(error))  # To the job, that is a lost telecommand.
