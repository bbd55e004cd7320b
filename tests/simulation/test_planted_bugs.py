"""The tests bite: each story passes as it is, and is caught once one bug is planted."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.dtn.custody import Custody, Transit
from overfly.dtn.packs import Reader
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.jobs.reviews import Reviews
from overfly.ground.records.schema import LiveJob
from overfly.ground.records.writer import Deposed, FencedWriter
from overfly.model.future import spawn
from overfly.model.jobs.job import JobRecord
from overfly.model.messaging.messages import Command
from overfly.model.policy import RepairPolicy
from overfly.satellite import payload
from overfly.satellite.core import SatelliteCore
from tests.simulation.stage import SUBMITTED_S, Stage, chain, diamond, slow_join

Patch = pytest.MonkeyPatch


def a_relayed_product(folder: Path, patch: Patch) -> Stage:
    return Stage(folder, chain())


def release_custody_on_sending(patch: Patch) -> None:
    send = Custody._send

    def send_and_let_go(self: Custody, transit: Transit, reader: Reader) -> None:
        send(self, transit, reader)
        if not transit.held.resting and self._is_current(transit):
            self._store.release([transit.held])

    patch.setattr(Custody, "_send", send_and_let_go)


def a_leader_cut_off_while_it_plans(folder: Path, patch: Patch) -> Stage:
    stage = Stage(folder, chain())
    stage.run(SUBMITTED_S + 2)
    calls = stage.submissions
    assert "a" in calls
    # Only the site that took the client's call can still hear it.
    askers = [s for s in stage.world.fleet.sites if stage.world.machines[s].core.calls.pending]
    stage.isolate(*{stage.leader(), *askers}, for_s=900)
    return stage


def acknowledge_before_the_commit(patch: Patch) -> None:
    commit = FencedWriter.save

    async def commit_later(self: FencedWriter, job: tuple[JobRecord, LiveJob | None], **_: int) -> None:
        if job[1] is None or job[1].plan.revision > 1:
            return await commit(self, job)

        async def in_the_background() -> None:
            with suppress(Deposed):
                await commit(self, job)

        spawn(in_the_background())

    patch.setattr(FencedWriter, "save", commit_later)


def a_leader_paused_for_hours(folder: Path, patch: Patch) -> Stage:
    """It wakes to find its job long overdue, and gives it up. Its successor has delivered it.

    A leader that wakes would first listen to the stations. This one does not, so that only the fence can stop it.
    """
    patch.setattr(FleetState, "informed_s", 0.0)
    stage = Stage(folder, chain(deadline_s=3000))
    stage.strike("pause", stage.until("booked")["node"], for_s=3000 + RepairPolicy().grace_s + 60)
    return stage


def write_without_the_fence(patch: Patch) -> None:
    async def commit(
        self: FencedWriter, put: dict[str, bytes], delete: tuple[str, ...] = (), absent: object = None
    ) -> int | None:
        return await self._records.commit({}, put, delete)

    patch.setattr(FencedWriter, "_try_to_commit", commit)


def a_command_to_join_two_captures(folder: Path, patch: Patch) -> Stage:
    """The ground never orders this. Here a repair's order is bent to read one side from the first capture."""
    stage = Stage(folder, diamond())
    take = SatelliteCore._accept
    side = stage.until("computed")
    maker = stage.world.machines[side["node"]].core
    old = next(output for output in maker.store.jobs["a"] if output.step == side["step"])
    kept = [(held.piece, maker.store.read(held)) for held in maker.store.pieces(old).values()]
    stage.strike("dropout", *stage.holders("a", "cap"))

    def take_bent(self: SatelliteCore, command: Command) -> None:
        tasks = list(command.tasks)
        for i, task in enumerate(tasks):
            if task.output.step == "join" and command.revision == 2:
                for piece, data in kept:
                    self.store.take(piece, data, side["node"])
                tasks[i] = replace(task, inputs=tuple(old if s.step == old.step else s for s in task.inputs))
        take(self, replace(command, tasks=tuple(tasks)))

    patch.setattr(SatelliteCore, "_accept", take_bent)
    return stage


def skip_the_lineage_check(patch: Patch) -> None:
    patch.setattr(
        payload, "merge_lineages", lambda lineages: {s: a for one in lineages for s, a in one.items()}
    )


def a_lost_capture(folder: Path, patch: Patch) -> Stage:
    stage = Stage(folder, slow_join())
    stage.strike("dropout", stage.until("captured")["node"], for_s=9000)
    return stage


def take_each_repair_for_broken(patch: Patch) -> None:
    is_delayed, review_s = JobEstimate.is_delayed.fget, Reviews.next_s
    patch.setattr(
        JobEstimate, "is_delayed", property(lambda self: self._plan.is_repaired or is_delayed(self))
    )
    patch.setattr(
        Reviews,
        "next_s",
        lambda self, plan: self._not_before_s if plan.is_repaired else review_s(self, plan),
    )


@pytest.mark.parametrize(
    ("story", "plant", "caught_by"),
    [
        (a_relayed_product, release_custody_on_sending, "promise-2."),
        (a_leader_cut_off_while_it_plans, acknowledge_before_the_commit, "promise-1.vanished"),
        (a_leader_paused_for_hours, write_without_the_fence, "promise-4.status"),
        (a_command_to_join_two_captures, skip_the_lineage_check, "promise-3.lineage"),
        (a_lost_capture, take_each_repair_for_broken, "repairs:"),
    ],
)
def test_a_planted_bug_is_caught(
    tmp_path: Path, story: Callable[[Path, Patch], Stage], plant: Callable[[Patch], None], caught_by: str
) -> None:
    def caught(folder: str, *plants: Callable[[Patch], None]) -> list[str]:
        with Patch.context() as patch:
            for one in plants:
                one(patch)
            return [p for p in story(tmp_path / folder, patch).judge().problems if p.startswith(caught_by)]

    assert not caught("sound")
    assert caught("planted", plant)
