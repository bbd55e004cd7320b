"""Carries out a site's `product` steps: it reads another job's product, and hands it on as that step's output.

The site asks the records whether that job has been delivered, and what the checksum is. So no word from the leader is
needed, and an old disk's product of the same key is never taken. The bytes come from wherever a client's would.

A step takes no time, so it begins ahead of its task, and is tried again for as long as a command has it. All
steps share one `Pace`, since a job may have hundreds that begin together.

A task that is due is *stalled* while the object store fails or keeps it waiting. The leader is told at once, since a
silent store takes longer to time out than the leader takes to replace a late task.
"""

import hashlib
import io
import math
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial

from overfly.ground.products.parts import parts_of
from overfly.ground.products.store import ProductStore
from overfly.ground.records.registry import Registry
from overfly.imaging.products_read import as_taken
from overfly.model.errors import Unavailable
from overfly.model.events.failures import InputUnreadable
from overfly.model.fleets.fleet import Settings
from overfly.model.future import Future, attempt, spawn
from overfly.model.identity import JobId
from overfly.model.jobs.job import Delivery, Outline
from overfly.model.jobs.plan import Output, Task
from overfly.model.large_data import Pace, lack_of_memory
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.messaging.real_sizes import output_bytes
from overfly.model.overruns import REPEAT_S, log_overrun
from overfly.model.ports import Host, next_turn, sleep
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, SAMPLE_WALL_S


class Taker:
    def __init__(
        self,
        host: Host,
        settings: Settings,
        registry: Registry,
        products: ProductStore,
        lead_s: float,
        on_taken: Callable[[Task, bytes, float], None],
        on_failed: Callable[[Task, str], None],
        on_stalled: Callable[[str], None],
    ) -> None:
        """A step begins `lead_s` before its task is due. `on_taken` gets the task, the bytes and their size in MB.

        `on_stalled` gets a job's key when `stalled` has changed for it.
        """
        self._host, self._registry, self._products = host, registry, products
        self._lead_s, self._on_taken, self._on_stalled = lead_s, on_taken, on_stalled
        self._settings, self._pace, self._on_failed = settings, Pace(host), on_failed
        self._overran_s: dict[str, float] = {}
        """When each job was last named in an overrun."""
        self._stalled: set[Task] = set()
        self._logged: set[Task] = set()
        """The tasks for which the object store has been named in a failure."""
        self._tasks: dict[str, dict[Output, Task]] = {}
        """The tasks that each job's command has, and that have yet to be done."""

    def assign(
        self, job: str, tasks: Iterable[Task], sources: Mapping[str, JobId], outlines: Mapping[str, Outline]
    ) -> None:
        """Replace a job's tasks. `sources` and `outlines` have the job and the ground that each step stands for."""
        old, new = self._tasks.pop(job, {}), {task.output: task for task in tasks}
        if new:
            self._tasks[job] = new
        for task in (task for task in new.values() if old.get(task.output) != task):
            begin = partial(self._begin, task, sources[task.output.step], outlines.get(task.output.step, ()))
            self._host.at(max(self._host.now(), task.start_s - self._lead_s), begin)

    def cancel(self, job: str) -> None:
        self._tasks.pop(job, None)
        self._overran_s.pop(job, None)

    def stalled(self, job: str) -> list[Output]:
        """Return the outputs of a job's overdue tasks that wait only for the object store."""
        return [output for output, task in self._tasks.get(job, {}).items() if task in self._stalled]

    def _is_wanted(self, task: Task) -> bool:
        return self._tasks.get(task.output.job, {}).get(task.output) == task

    def _begin(self, task: Task, source: JobId, outline: Outline) -> None:
        spawn(self._take(task, source, outline))

    async def _take(self, task: Task, source: JobId, outline: Outline) -> None:
        while self._is_wanted(task):
            is_stalled = False
            if delivery := await self._delivery(source):
                if (data := await self._read(task, source.key, delivery)) is not None and self._is_wanted(
                    task
                ):
                    del self._tasks[task.output.job][task.output]
                    self._forget(task)
                    return self._on_taken(task, as_taken(data, outline), delivery.size_mb)
                is_stalled = await self._is_held_up_by_store(task, source.key, delivery)
            if is_stalled:
                self._name_store(task, source.key)
            self._note_stalled(task, is_stalled=is_stalled)
            await sleep(self._host, max(ON_TIME_S, SAMPLE_WALL_S * self._host.speed))
        self._forget(task)

    def _forget(self, task: Task) -> None:
        self._stalled.discard(task)
        self._logged.discard(task)

    def _note_stalled(self, task: Task, *, is_stalled: bool) -> None:
        if is_stalled != (task in self._stalled) and self._is_wanted(task):
            self._stalled ^= {task}
            self._on_stalled(task.output.job)

    def _name_store(self, task: Task, key: str) -> None:
        """Nobody else would log it: the leader sees only a late task."""
        if task not in self._logged:
            self._logged.add(task)
            self._host.log(InputUnreadable([self._host.name], [task.output.job], key))

    async def _watch(self, task: Task, key: str, reading: Future[bytes | None]) -> None:
        """Stall a task if this read from the object store makes it late. A short wait is not yet a failure."""
        host = self._host
        await sleep(host, max(BEAT_WALL_S * host.speed, task.start_s - host.now()))
        if not reading.done:
            self._note_stalled(task, is_stalled=True)
            await sleep(host, CALL_WALL_S * host.speed)
            if task in self._stalled and self._is_wanted(task):
                self._name_store(task, key)

    async def _read_part(self, task: Task, key: str, delivery: Delivery, index: int) -> bytes | None:
        if (part := await self._products.read_at_sites(key, delivery, index)) is not None:
            return part
        if not (reading := attempt(self._products.read_upload(key, delivery, index))).done:
            spawn(self._watch(task, key, reading))
        return await reading

    async def _delivery(self, source: JobId) -> Delivery | None:
        with suppress(Unavailable):
            record = await self._registry.record(source.key)
            return record.delivery if record and record.job_id == source else None
        return None

    async def _read(self, task: Task, key: str, delivery: Delivery) -> bytes | None:
        """Return a product, in a turn that has time to store it too."""
        data, digest, due_s = io.BytesIO(), hashlib.sha256(), max(task.start_s, self._host.now())
        size_bytes = (
            delivery.parts.size_bytes if delivery.parts else output_bytes(self._settings, delivery.size_mb)
        )
        for index in parts_of(delivery):
            await self._keep_pace(task, due_s, size_bytes / delivery.part_count)
            if not self._is_wanted(task):
                return None
            if lack := lack_of_memory(self._host, 2 * size_bytes - data.tell()):
                del self._tasks[task.output.job][task.output]
                self._on_failed(task, lack)
                return None
            if (part := await self._read_part(task, key, delivery, index)) is None:
                return None
            data.write(part)
            digest.update(part)
            await next_turn(self._host)
        await self._keep_pace(task, due_s, data.tell())
        return data.getvalue() if digest.hexdigest() == delivery.sha256 else None

    async def _keep_pace(self, task: Task, due_s: float, size_bytes: float) -> None:
        """Wait for a turn. If that makes a read late, the host is too slow for the clock, and says so."""
        host, job = self._host, task.output.job
        if await self._pace.allow(size_bytes) and self._is_wanted(task):
            quiet_until_s = self._overran_s.get(job, -math.inf) + REPEAT_S
            if host.now() > max(due_s + ON_TIME_S, quiet_until_s):
                self._overran_s[job] = host.now()
                log_overrun(host.log, host.name, host.now() - due_s, [job], "tasks")

    async def _is_held_up_by_store(self, task: Task, key: str, delivery: Delivery) -> bool:
        is_due = self._host.now() >= task.start_s - ON_TIME_S
        return is_due and await self._products.is_uploaded(key, delivery) is None and self._is_wanted(task)
