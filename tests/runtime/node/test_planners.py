"""Real worker processes, around a planner whose every answer shows what its replica holds."""

import asyncio
import math
import os
import signal
import socket
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
import uvloop
from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.model.errors import Unavailable
from overfly.model.fleets.almanac import Almanac
from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import Movable, Plan, PlanRequest, Progress, Proposal, Reservations
from overfly.model.jobs.refusals import InternalError, Obstacle, Refusal
from overfly.runtime.node import planners
from overfly.runtime.node.planner_messages import Apply, Reset
from overfly.runtime.node.planners import PlannerPool, start_fork_server

PROGRESS = Progress(Plan("k", 1, (), (), {}, (), 0, Reservations("k")), frozenset(), frozenset(), (), ())


def saying(text: str) -> Refusal:
    """Return an answer that brings `text` back from a worker."""
    return Refusal(InternalError(text))


class EchoPlanner(dict[str, bytes]):
    almanac = Almanac()

    def apply(self, change: list[Reservations]) -> None:
        self.update((new.owner, new.packed) for new in change)

    @property
    def ledger(self) -> "EchoPlanner":
        return self

    is_damaged = True

    def discard_damaged_contacts(self) -> None:
        self.is_damaged = False

    def follow(self, versions: object) -> None:
        pass

    def foresee(self, forecast: object) -> None:
        pass

    def prepare(self, now_s: float) -> None:
        self["prepared"] = f"for {now_s:.0f}".encode()

    def propose(self, request: PlanRequest) -> Proposal:
        if request.job.key == "killed":
            os.kill(os.getpid(), signal.SIGKILL)
        if request.job.key == "bad sector" and self.is_damaged:
            signal.signal(signal.SIGBUS, signal.SIG_DFL)
            os.kill(os.getpid(), signal.SIGBUS)
        if request.job.key == "endless":
            signal.pause()
        if request.job.key.startswith("/") and not Path(request.job.key).exists():
            Path(request.job.key).touch()
            signal.pause()
        if request.job.key == "pid":
            return Proposal.of(saying(str(os.getpid())))
        assert request.job.key != "poison"
        return Proposal.of(saying(b" ".join(sorted(filter(None, self.values()))).decode()))


def request(key: str, priority: Any = "routine", progress: Progress | None = None) -> PlanRequest:
    return PlanRequest(Job(key, (), priority), 0, 0, 1, progress=progress)


def with_pool(workers: int, scenario: Callable[[PlannerPool], Awaitable[None]]) -> None:
    async def main() -> None:
        pool = PlannerPool(fork_server, lambda *_, **__: None, lambda: None)
        running = asyncio.create_task(pool.run(workers))
        await asyncio.wait_for(scenario(pool), 60)
        running.cancel()

    planner: Any = EchoPlanner()
    with start_fork_server(planner) as fork_server:
        uvloop.run(main())


def test_every_worker_and_every_replacement_holds_what_is_booked() -> None:
    async def scenario(pool: PlannerPool) -> None:
        async def replicas() -> set[Plan | Refusal]:
            return {(await awaited(answer)).answer for answer in [pool.plan(request("k")) for _ in range(9)]}

        pool.apply([Reservations("old", b"old")])
        assert await replicas() == {saying("old")}
        pool.reset()
        for job, packed in (("a", b"a"), ("b", b"first"), ("c", b"c")):
            pool.apply([Reservations(job, packed)])
        pool.apply([Reservations("b", b"b"), Reservations("c")])
        assert await replicas() == {saying("a b")}
        for _ in range(3):
            with pytest.raises(Unavailable):
                await awaited(pool.plan(request("killed")))
        assert await replicas() == {saying("a b")}
        assert "planner failed" in (await awaited(pool.plan(request("poison")))).answer.reason
        assert await replicas() == {saying("a b")}

    with_pool(3, scenario)


def test_workers_that_have_stood_by_serve_a_new_leader_and_no_site_disturbs_a_borrower() -> None:
    async def scenario(pool: PlannerPool) -> None:
        pool.stand_by((), [Reservations(job, job.encode()) for job in "abc"])
        pool.reset()
        pool.apply([Reservations("a", b"a"), Reservations("b", b"new")])
        assert (await awaited(pool.plan(request("k")))).answer == saying("a new")
        pool.update(borrower := object(), Reset())
        pool.stand_by((), ())
        assert pool.update(borrower, Apply(()))
        pool.note_gone(borrower)
        pool.stand_by((), ())
        assert not pool.update(borrower, Apply(()))

    with_pool(1, scenario)


def test_a_bad_sector_in_a_contact_table_does_not_kill_every_later_worker() -> None:
    async def scenario(pool: PlannerPool) -> None:
        answer = None
        while answer is None:
            with suppress(Unavailable):
                answer = await awaited(pool.plan(request("bad sector")))

    with_pool(1, scenario)


def test_repairs_go_first_then_urgent_jobs_and_exchanges_last() -> None:
    async def scenario(pool: PlannerPool) -> None:
        answered: list[str] = []
        requests = [
            request("1"),
            replace(request("regrouping", progress=PROGRESS), aim="improve", regroup=()),
            replace(request("exchange", "urgent", PROGRESS), aim="improve", moves=Movable({})),
            request("2"),
            request("urgent", "urgent"),
            request("repair", progress=PROGRESS),
        ]
        answers = [pool.plan(asked) for asked in requests]
        for asked, answer in zip(requests, answers, strict=True):
            answer.when_done(lambda key=asked.job.key: answered.append(key))
        await awaited(answers[2])
        assert answered == ["repair", "urgent", "1", "2", "regrouping", "exchange"]

    with_pool(1, scenario)


def test_frozen_workers_are_replaced_and_their_requests_answered() -> None:
    async def scenario(pool: PlannerPool) -> None:
        pool.apply([Reservations("a", b"a")])
        pids: set[int] = set()
        while len(pids) < 3:
            answers = [pool.plan(request("pid")) for _ in range(3)]
            pids.update([int((await awaited(answer)).answer.cause.name) for answer in answers])
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        answers = [pool.plan(request("k")) for _ in range(3)]
        assert [(await awaited(answer)).answer for answer in answers] == [saying("a")] * 3

    with_pool(3, scenario)


def test_an_idle_worker_is_kept_ready_for_the_present() -> None:
    async def scenario(pool: PlannerPool) -> None:
        keeping = asyncio.create_task(pool.keep_ready(lambda: 7200))
        while (await awaited(pool.plan(request("k")))).answer != saying("for 7200"):
            await asyncio.sleep(0.2)
        keeping.cancel()

    with_pool(1, scenario)


def test_a_slow_request_keeps_no_other_waiting() -> None:
    async def scenario(pool: PlannerPool) -> None:
        slow = pool.plan(request("endless"))
        assert (await awaited(pool.plan(request("k")))).answer == saying("")
        assert not slow.done

    with_pool(1, scenario)


def test_a_job_that_takes_too_long_to_plan_is_refused_and_a_repair_is_given_longer(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def scenario(pool: PlannerPool) -> None:
        repair = pool.plan(request("endless", progress=PROGRESS))
        assert (await awaited(pool.plan(request("endless")))).answer == Refusal(Obstacle.TOO_SLOW_TO_PLAN)
        assert not repair.done
        monkeypatch.setattr(planners, "HUNG_WALL_S", 60)
        assert (await awaited(pool.plan(request("k")))).answer == saying("")

    monkeypatch.setattr(planners, "HUNG_WALL_S", 0.5)
    with_pool(2, scenario)


@pytest.mark.parametrize("progress", [None, PROGRESS])
def test_a_request_whose_worker_stands_still_without_being_stopped_goes_to_another(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, progress: Progress | None
) -> None:
    """That is how a frozen cgroup or a disk that hangs looks. Here only the first worker to get the request waits."""

    async def scenario(pool: PlannerPool) -> None:
        answer = pool.plan(request(str(tmp_path / "asked"), progress=progress))
        # Until it has begun to wait, a worker that is only starved would look still too.
        while not (tmp_path / "asked").exists():
            await asyncio.sleep(0.01)
        monkeypatch.setattr(planners, "FROZEN_WALL_S", 0.5)
        assert (await awaited(answer)).answer == saying("")

    monkeypatch.setattr(planners, "FROZEN_WALL_S", math.inf)
    with_pool(1, scenario)


def test_a_pool_that_has_lost_its_fork_server_ends_with_that_one_error() -> None:
    fork_server, its_end = socket.socketpair()
    its_end.close()
    pool = PlannerPool(fork_server, lambda *_, **__: None, lambda: None)
    with fork_server, pytest.raises(BrokenPipeError):
        uvloop.run(pool.run(4))


def test_the_fork_server_outlives_a_moment_at_which_all_its_children_have_ended(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def scenario(pool: PlannerPool) -> None:
        with pytest.raises(Unavailable):
            await awaited(pool.plan(request("killed")))
        assert (await awaited(pool.plan(request("k")))).answer == saying("")

    wait = os.waitpid
    monkeypatch.setattr(
        os, "waitpid", lambda pid, _: wait(pid, 0)
    )  # It looks only once its one worker has died.
    with_pool(1, scenario)
