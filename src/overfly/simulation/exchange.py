"""Carries what the radios send, once a tick, within one process or between several.

This is conservative parallel discrete-event simulation with a fixed time window (Fujimoto, "Parallel and Distributed
Simulation Systems", chapter 3). Satellites affect other nodes only through frames, and frames arrive only on ticks.
So each partition can run from one tick to the next without hearing from the others.

Frames are always encoded, and always handed over in order of sender and receiver. A node therefore sees the same
values in the same order, however the fleet is partitioned.
"""

import mmap
import multiprocessing
import os
from collections import defaultdict
from collections.abc import Callable, Mapping
from multiprocessing.synchronize import Semaphore
from operator import attrgetter
from typing import Literal

from msgspec import Struct, msgpack

from overfly.model.bundles import Bundle, ControlBundle, CustodySignal, DataBundle

_OUTBOX_BYTES = 1 << 32
"""This is address space only. An outbox takes as much memory as its fullest tick."""
_CHECK_WALL_S = 1.0
"""A waiting partition checks this often that the others are still running."""


class Frame(Struct, array_like=True, omit_defaults=True, gc=False):
    """One bundle or one notice, from one end of a contact to the other."""

    sender: str
    receiver: str
    control: ControlBundle | None = None
    signal: CustodySignal | None = None
    data: DataBundle | None = None
    notice: Literal["offer", "cut"] | None = None
    """For a `miss` fault: the sender has offered job data, or the fault has struck the sender."""

    @classmethod
    def of(cls, sender: str, receiver: str, bundle: Bundle) -> "Frame":
        if isinstance(bundle, ControlBundle):
            return cls(sender, receiver, bundle)
        if isinstance(bundle, CustodySignal):
            return cls(sender, receiver, signal=bundle)
        return cls(sender, receiver, data=bundle.loaded())


_encode = msgpack.Encoder(enc_hook=lambda number: number.item()).encode
_decode = msgpack.Decoder(list[Frame]).decode
_by_ends = attrgetter("sender", "receiver")


class Exchange:
    """The exchange of a world that runs in one process."""

    in_lockstep = False
    """Whether `swap` must be called on every tick, even with nothing to send."""

    def swap(self, frames: list[Frame]) -> list[Frame]:
        """Send this tick's frames, and return those that arrive at this process's nodes."""
        return sorted(_decode(_encode(frames)), key=_by_ends)


class SharedExchange(Exchange):
    """An exchange between forked processes. Make it before forking, and then call `join` in each of them.

    On a tick, each partition writes its frames to its outbox in shared memory, waits at a barrier, and then reads its
    share of every outbox. Even and odd ticks have separate outboxes, so one barrier a tick is enough.
    """

    in_lockstep = True

    def __init__(self, partition_of: Mapping[str, int], spins: int) -> None:
        """A partition that waits polls `spins` times before it sleeps, because waking takes longer than most ticks."""
        self._partition_of, self._spins = partition_of, spins
        count, context = max(partition_of.values()) + 1, multiprocessing.get_context("fork")
        self._outboxes = [[_Outbox(count) for _ in range(count)] for _ in range(2)]
        self._ready = [context.Semaphore(0) for _ in range(count)]
        self._ground_ready = context.Semaphore(0)
        self._partition = 0
        self._check_others: Callable[[], None] = lambda: None

    def join(self, partition: int, check_others: Callable[[], None]) -> None:
        """Take part as this partition. `check_others` must raise if a process that it waits for has died."""
        self._partition, self._check_others = partition, check_others

    def swap(self, frames: list[Frame]) -> list[Frame]:
        self._outboxes.reverse()
        outboxes, me, batches = self._outboxes[0], self._partition, defaultdict(list)
        for frame in frames:
            batches[self._partition_of[frame.receiver]].append(frame)
        outboxes[me].write(batches)
        self._meet()
        arrived: list[Frame] = []
        for outbox in outboxes:
            if end := outbox.ends[me]:
                arrived += _decode(outbox.memory[outbox.starts[me] : end])
        return sorted(arrived, key=_by_ends)

    def _meet(self) -> None:
        """Wait until every partition has sent its frames.

        Partition 0 is the ground, which is the busiest. Partition 1 gathers the others for it, so that it seldom waits.
        """
        ground, gatherer, *others = self._ready
        if self._partition == 0:
            self._ground_ready.release()
            self._await(ground)
        elif self._partition == 1:
            for _ in others:
                self._await(gatherer)
            ground.release()
            self._await(self._ground_ready)
            for other in others:
                other.release()
        else:
            gatherer.release()
            self._await(self._ready[self._partition])

    def _await(self, semaphore: Semaphore) -> None:
        acquire = semaphore.acquire
        for _ in range(self._spins):
            if acquire(False):
                return
        while not acquire(timeout=_CHECK_WALL_S):
            self._check_others()


class _Outbox:
    """A batch of frames for each partition, after a table of where each batch starts and ends."""

    def __init__(self, partitions: int) -> None:
        file = os.memfd_create("outbox")
        os.ftruncate(file, _OUTBOX_BYTES)
        self.memory = memoryview(mmap.mmap(file, _OUTBOX_BYTES))
        os.close(file)
        self._no_table = bytes(16 * partitions)
        table = self.memory[: len(self._no_table)].cast("q")
        self.starts, self.ends = table[:partitions], table[partitions:]

    def write(self, batches: Mapping[int, list[Frame]]) -> None:
        end = len(self._no_table)
        self.memory[:end] = self._no_table
        for partition, batch in batches.items():
            data = _encode(batch)
            start, end = end, end + len(data)
            self.memory[start:end], self.starts[partition], self.ends[partition] = data, start, end
