"""Delivers the simulated radios' frames at fixed intervals (ticks), within one process or between several.

This is conservative parallel discrete-event simulation with a fixed time window (Fujimoto, "Parallel and Distributed
Simulation Systems", chapter 3). A partition is the set of nodes that one process simulates. Satellites affect other
nodes only through frames, and frames arrive only on ticks, so each partition can run from one tick to the next without
hearing from the others.

Frames are serialized even within one process, and are always delivered sorted by sender and receiver. A node therefore
sees the same values in the same order, however the fleet is partitioned.
"""

import mmap
import multiprocessing
import os
from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import partial
from multiprocessing.synchronize import Semaphore
from operator import attrgetter
from typing import Literal

from msgspec import Struct

from overfly.model import codec
from overfly.model.messaging.bundles import Bundle, ControlBundle, CustodySignal, DataBundle
from overfly.model.timeouts import SILENT_WALL_S
from overfly.processes.memory_file import memory_file

_OUTBOX_BYTES = 1 << 32
"""The size of each outbox's memory mapping. Only the pages that have been written use physical memory."""


class Frame(Struct, array_like=True, omit_defaults=True, gc=False):
    """One message sent over a simulated contact: either a bundle, or a notice from one end's radio to the other's."""

    sender: str
    receiver: str
    control: ControlBundle | None = None
    signal: CustodySignal | None = None
    data: DataBundle | None = None
    notice: Literal["offer", "cut", "call", "cancel", "resume", "listen"] | None = None
    """Set instead of a bundle.

    "offer" means that the sender has queued job data, which triggers any `miss` fault pending at the receiver. "cut"
    means that such a fault at the sender has cut the contact. "call" means that the sender has pointed for a booked
    pass that begins on this tick and ends at `until_s`. "cancel" means that it will not point for its standing contact
    from `from_s` until then, and "resume" takes that back. "listen" means that it has had no word of its pass from
    `from_s`, and would answer a hail.
    """
    until_s: float = 0
    from_s: float = 0

    @classmethod
    def of(cls, sender: str, receiver: str, bundle: Bundle) -> "Frame":
        if isinstance(bundle, ControlBundle):
            return cls(sender, receiver, bundle)
        if isinstance(bundle, CustodySignal):
            return cls(sender, receiver, signal=bundle)
        return cls(sender, receiver, data=bundle.loaded())


_decode = partial(codec.decode_bare, kind=list[Frame])
_by_ends = attrgetter("sender", "receiver")


class Exchange:
    """Delivers frames between nodes when the whole simulation runs in one process."""

    in_lockstep = False
    """Whether `swap` must be called on every tick, even with nothing to send."""

    def swap(self, frames: list[Frame]) -> list[Frame]:
        """Send this tick's frames, and return those that arrive at this process's nodes."""
        return sorted(_decode(codec.encode_bare(frames)), key=_by_ends)


class SharedExchange(Exchange):
    """Delivers frames between the forked processes of a simulation.

    Each process runs one partition of the nodes. Create the exchange before forking, and then call `join` in each
    process.

    On each tick, every partition writes its frames to its outbox in shared memory, waits at a barrier, and then reads
    the frames addressed to it from all outboxes. Even and odd ticks use separate outboxes, so a fast partition cannot
    overwrite frames that a slow one is still reading, and one barrier a tick is enough.
    """

    in_lockstep = True

    def __init__(self, partition_of: Mapping[str, int], spins: int) -> None:
        """Set up the shared memory and the barrier.

        `partition_of` maps each node's name to its partition number. At the barrier, a process polls `spins` times
        before it sleeps, because waking from sleep takes longer than simulating most ticks.
        """
        self._partition_of, self._spins = partition_of, spins
        count, context = max(partition_of.values()) + 1, multiprocessing.get_context("fork")
        self._outboxes = [[_Outbox(count) for _ in range(count)] for _ in range(2)]
        self._ready = [context.Semaphore(0) for _ in range(count)]
        self._ground_ready = context.Semaphore(0)
        self._partition = 0
        self._check_others: Callable[[], None] = lambda: None

    def join(self, partition: int, check_others: Callable[[], None]) -> None:
        """Make the calling process act as `partition` in the exchange.

        `check_others` is called periodically during a long wait, and must raise an exception if another process has
        died.
        """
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
        """Wait at the barrier until every partition has written its frames for this tick.

        Partition 0 runs the ground stations and is the busiest. To spare it work, partition 1 collects the arrival
        signals of the remaining partitions and releases them afterwards, so partition 0 synchronizes only with
        partition 1.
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
        while not acquire(timeout=SILENT_WALL_S):
            self._check_others()


class _Outbox:
    """Shared memory that holds the frames that one partition sends on a tick, in a batch for each receiving partition.

    The memory starts with a table of each batch's start and end offsets.
    """

    def __init__(self, partitions: int) -> None:
        file = memory_file("outbox")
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
            data = codec.encode_bare(batch)
            start, end = end, end + len(data)
            self.memory[start:end], self.starts[partition], self.ends[partition] = data, start, end
