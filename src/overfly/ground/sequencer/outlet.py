"""Does all that a shard does to the world, other than writing the records: it logs, signs and sends.

So a shard has no keys, files or connections, and nothing that it does takes effect once its epoch is over.
"""

from functools import partial
from typing import get_args

from overfly.ground.bugs import Bug
from overfly.ground.sequencer.fence import OrderFence
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.ground.sequencer.shards import Owner, Shards
from overfly.ground.stream import messages as said
from overfly.ground.uplink import Uplinks
from overfly.model.ports import Host


class Outlet:
    def __init__(
        self, host: Host, shards: Shards, uplinks: Uplinks, fence: OrderFence, jobs: LiveJobs
    ) -> None:
        self._host, self._uplinks, self._jobs = host, uplinks, jobs
        for kind in get_args(said.Deed):
            shards.hear(kind, self._do)
        shards.hear(said.Fenced, lambda word: fence.add(partial(self._do_fenced, shards.of(word.key), word)))

    def _do_fenced(self, owner: Owner, fenced: said.Fenced) -> None:
        if owner.is_open:
            for deed in fenced.deeds:
                self._do(deed)

    def _do(self, deed: said.Deed) -> None:
        match deed:
            case said.Log():
                self._host.log(deed.event, **deed.fields)
            case said.Tell():
                self._uplinks.tell(deed.station, deed.message)
            case said.Transmit():
                try:
                    self._uplinks.send(deed.satellite, deed.telecommand, deed.way)
                except Exception as error:
                    self._jobs.log_bug(deed.key, Bug.of(error))  # To the job, that is a lost telecommand.
