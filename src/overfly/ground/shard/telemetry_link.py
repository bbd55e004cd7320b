"""A shard's work as a *link shard*: it verifies, decodes and vets the telemetry of its share of the satellites.

It remembers nothing but the next batch for the sequencer, so any shard can take its place. The sequencer alone knows
what has been read before, and alone rejects telemetry. What a lost shard had is sent again: see `network/outbox.py`.
"""

from collections.abc import Callable

from overfly.dtn.signatures import UNREADABLE, Signatory
from overfly.ground.stream import messages as said
from overfly.ground.stream.batches import BatchTimer
from overfly.ground.stream.telemetry import Divided, check_downlinked
from overfly.model.codec import Message
from overfly.model.fleets.fleet import Fleet
from overfly.model.messaging.vetting import Implausible
from overfly.model.ports import ShardHost

_MOST_WAITING = 100_000
_MOST_DOUBTFUL = 4
"""So many go into a batch, and the rest are dropped. Otherwise a station could flood the sequencer with forgeries."""


class TelemetryLink:
    def __init__(self, host: ShardHost, fleet: Fleet) -> None:
        self._host, self._fleet = host, fleet
        self._signatory = Signatory(host, bytes, on_ground=True)
        self._timer = BatchTimer(host, self._send_batch)
        self._is_attached = False
        self._to_sequencer: Callable[[Message], None] | None = None
        self._sound: list[said.Verified] = []
        self._doubtful: list[bytes] = []

    def attach(self) -> None:
        """Keep what comes for a new sequencer, until that is ready."""
        self._is_attached = True

    def detach(self) -> None:
        """Keep nothing, since the stations send it all again in the next term."""
        self._is_attached, self._to_sequencer, self._sound, self._doubtful = False, None, [], []

    def flush(self, to_sequencer: Callable[[Message], None]) -> None:
        """Send a sequencer that is ready all that waits, and its batches from now on."""
        self._to_sequencer = to_sequencer
        self._send_batch()

    def open(self, body: bytes) -> None:
        if not self._is_attached or len(self._sound) >= _MOST_WAITING:
            return
        try:
            telemetry, signature = self._signatory.verify_telemetry(body)
            check_downlinked(self._fleet, telemetry, self._host.now())
            self._sound.append(said.Verified(Divided.of(telemetry), signature))
        except (Implausible, *UNREADABLE):
            if len(self._doubtful) < _MOST_DOUBTFUL:
                self._doubtful.append(body)
        self._timer.send_or_set()

    def _send_batch(self) -> None:
        if self._to_sequencer and (self._sound or self._doubtful):
            batch = said.TelemetryBatch(tuple(self._sound), tuple(self._doubtful))
            self._sound, self._doubtful = [], []
            self._to_sequencer(batch)
