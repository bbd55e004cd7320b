"""A source is moved, repaired and given up by the deadlines of its readers as well as by its own."""

from pathlib import Path

import pytest

from overfly.ground.sequencer import sources
from overfly.ground.sequencer.sources import Sources
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.operations.outage import PlannedOutage
from overfly.model.ports import sleep
from tests.new_orbits import Shift
from tests.simulation.reading import Reading, reader
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_outages import answer, service
from tests.swarm.jobs import Json

GAP_S, DAY_S = 60, 86_400


def staged(folder: Path, *jobs: Json, **more: object) -> Stage:
    stage = Stage(folder, *jobs, shape="ground", gap_s=GAP_S, **more)
    stage.until("booked", job=jobs[-1]["key"])
    return stage


def west(**more: object) -> Json:
    return chain("west", **{"not_before_s": 1800} | more)


def pinned(**more: object) -> Json:
    job = west(**more)
    job["steps"][0]["satellite"] = "s-003"
    return job


def reading(source: str = "west", **more: object) -> Json:
    return reader(source, op="orthorectify", **more)


def tight_deadline_s(folder: Path, *jobs: Json, **more: object) -> float:
    """Return a deadline that leaves the last of these jobs little to spare."""
    record = staged(folder / "probe", *jobs, **more).record(jobs[-1]["key"])
    return 1.1 * (record.expected_s - record.start_s) + 200


def announce_for_camera(stage: Stage) -> None:
    task = stage.plan("west").tasks[0]
    stage.announced_s.append(stage.now_s)
    assert (
        answer(stage, service(stage).announce(PlannedOutage(task.node, task.start_s - 1, 1500))).code == 201
    )


def is_on_time(stage: Stage, key: str) -> bool:
    return stage.record(key).status == "delivered" and stage.record(key).ended_s <= stage.record(key).due_s


@pytest.mark.parametrize("has_new_leader", [False, True])
@pytest.mark.parametrize("lon", [-66, 8])
def test_an_announced_outage_makes_no_reader_late(tmp_path: Path, lon: float, has_new_leader: bool) -> None:
    deadline_s = tight_deadline_s(tmp_path, west(lon=lon), reading())
    stage = staged(tmp_path, west(lon=lon), reading(deadline_s=deadline_s))
    if has_new_leader:
        stage.strike("reboot", stage.leader(), for_s=100)
        stage.run(400)
    announce_for_camera(stage)
    stage.keeps_every_promise()
    assert is_on_time(stage, "joined")


def test_an_announced_outage_makes_no_readers_reader_late(tmp_path: Path) -> None:
    patient = west(), reading(deadline_s=DAY_S)
    deadline_s = tight_deadline_s(tmp_path, *patient, reading("joined", key="last"))
    stage = staged(tmp_path, *patient, reading("joined", key="last", deadline_s=deadline_s))
    announce_for_camera(stage)
    stage.keeps_every_promise()
    assert is_on_time(stage, "last")


@pytest.mark.parametrize("lon", [-66, 8])
def test_a_drain_makes_no_reader_late(tmp_path: Path, lon: float) -> None:
    far, source, later = [Shift(9e4, 9.9e4, {})], west(lon=lon, not_before_s=20_000), {"not_before_s": 19_900}
    camera = staged(tmp_path / "camera", source, shifts=far).plan("west").tasks[0].node
    deadline_s = tight_deadline_s(tmp_path, source, reading(**later), shifts=far)
    drain = Shift(400, 9000, {}, leaving=[camera])
    stage = staged(tmp_path, source, reading(deadline_s=deadline_s, **later), shifts=[drain])
    assert stage.keeps_every_promise().figures["late"] == 0


def test_a_source_moves_for_an_outage_if_its_readers_have_time_and_none_is_set_back(tmp_path: Path) -> None:
    stage = staged(tmp_path, west(), reading(), reading("joined", key="last"))
    announce_for_camera(stage)
    stage.keeps_every_promise()
    assert [(it["job"], it["cause"]) for it in stage.all("replanned")] == [
        (key, "outage") for key in ("west", "joined", "last")
    ]
    assert not stage.all("failure") and is_on_time(stage, "last")


class SlowRepairs(Stage):
    def prepare(self) -> None:
        self.world.planning_delay_s = lambda request: 15 * bool(request.progress)


def test_a_reader_that_comes_while_its_source_is_being_moved_is_not_made_late(tmp_path: Path) -> None:
    stage = SlowRepairs(tmp_path, west(lon=-66), shape="ground")
    stage.until("booked")
    refusal = stage.ask(stage.leader(), "submit", "joined", reading(deadline_s=GAP_S))
    deadline_s = refusal.earliest_deadline_s + GAP_S
    announce_for_camera(stage)
    assert stage.ask(stage.leader(), "submit", "joined", reading(deadline_s=deadline_s)).code == 201
    stage.run(deadline_s)
    assert is_on_time(stage, "joined")


def without_camera(folder: Path, *readers: Json) -> Stage:
    """The only satellite that may capture for the source is away until long after that would be given up."""
    deadline_s = tight_deadline_s(folder, pinned(deadline_s=DAY_S))
    stage = staged(folder, pinned(deadline_s=deadline_s + 900), *readers)
    stage.strike("dropout", "s-003", for_s=deadline_s + 9 * 3600)
    return stage


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_source_is_not_given_up_while_a_reader_has_time(tmp_path: Path, has_new_leader: bool) -> None:
    stage = without_camera(tmp_path, reading(deadline_s=3 * DAY_S))
    if has_new_leader:
        stage.run(stage.record("west").due_s + 5 * 3600 - stage.now_s)
        stage.strike("reboot", stage.leader(), for_s=600)
    stage.busy_until_s += DAY_S
    stage.keeps_every_promise()
    assert is_on_time(stage, "joined")
    assert stage.record("west").ended_s > stage.record("west").due_s + 6 * 3600


@pytest.mark.parametrize("away_h", [4.5, 6.3, 9])
def test_a_source_captures_again_what_would_expire_before_its_last_tile(
    tmp_path: Path, away_h: float
) -> None:
    source = job(
        "west", ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far"), size_mb=300
    )
    source["steps"][1] |= {"satellite": "s-003", "lon": -139.8}
    deadline_s = tight_deadline_s(tmp_path, source | {"deadline_s": DAY_S}) + 900
    stage = staged(tmp_path, source | {"deadline_s": deadline_s}, reading(deadline_s=3 * DAY_S))
    stage.run(stage.plan("west").tasks[1].start_s - 30 - stage.now_s)
    stage.strike("dropout", "s-003", for_s=deadline_s + away_h * 3600 - stage.now_s)
    stage.busy_until_s += DAY_S
    stage.keeps_every_promise()
    assert is_on_time(stage, "joined")


def test_an_overdue_source_is_given_up_with_its_last_reader(tmp_path: Path) -> None:
    stage = without_camera(tmp_path, reading(deadline_s=3 * DAY_S))
    stage.run(stage.record("west").due_s + 5 * 3600 - stage.now_s)
    assert not stage.record("west").ended
    assert stage.ask(stage.leader(), "cancel", "joined").code == 200
    stage.run(GAP_S)
    assert stage.record("west").status == "failed"


@pytest.mark.parametrize("source", ["west", "joined"])
@pytest.mark.parametrize("is_overdue", [False, True])
def test_no_reader_is_admitted_on_a_source_without_a_plan(
    tmp_path: Path, source: str, is_overdue: bool
) -> None:
    stage = staged(tmp_path, pinned(deadline_s=DAY_S), reading(deadline_s=DAY_S))
    stage.strike("dropout", "s-003", for_s=DAY_S)
    stage.until("failure", jobs=["west"])
    stage.run(stage.record("west").expected_s + 3000 - stage.now_s if is_overdue else GAP_S)
    refusal = stage.ask(stage.leader(), "submit", "late", reading(source, key="late", deadline_s=DAY_S))
    assert (refusal.code, refusal.may_pass) == (409, True) and "has no new plan yet" in refusal.reason


def test_a_reader_is_admitted_once_its_source_has_a_new_plan(tmp_path: Path) -> None:
    stage = staged(tmp_path, west())
    stage.strike("dropout", stage.plan("west").tasks[0].node, for_s=7200)
    stage.until("replanned", job="west")
    stage.run(5)
    assert stage.ask(stage.leader(), "submit", "joined", reading()).code == 201


@pytest.mark.parametrize("slow", ["_refusal", "records"])
def test_a_source_that_ends_while_its_reader_waits_for_a_read_has_its_size(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, slow: str
) -> None:
    stage = Reading(tmp_path)
    [other] = {"west", "east"} - {stage.until("delivered")["job"]}
    stage.run(stage.record(other).expected_s - 8 - stage.now_s)
    assert not stage.record(other).ended
    held = stage.ground_control.sequencer.jobs.sources
    owner = Sources if slow == "_refusal" else type(held._registry)
    plain = getattr(owner, slow)

    async def slowly(*given: object) -> object:
        monkeypatch.undo()
        await sleep(stage.world.machines[stage.leader()], 30)
        return await plain(*given)

    monkeypatch.setattr(owner, slow, slowly)
    assert stage.ask(stage.leader(), "submit", "joined", reader("west", "east")).code == 201
    steps = stage.ground_control.sequencer.jobs.saved["joined"].live.job.product_steps
    assert [step.size_mb for step in steps] == pytest.approx([360, 360])


def test_the_wait_for_a_source_to_be_saved_ends_with_the_term(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, naps = staged(tmp_path, west()), []
    leader = stage.ground_control
    leader.sequencer.committer.unsaved["west"] = {}
    monkeypatch.setattr(sources, "sleep", lambda host, seconds: naps.append(seconds) or sleep(host, seconds))
    stage.world.machines[stage.leader()].core.service.submit(reading(), FIRST_OPERATOR)
    stage.run(30)
    leader.term.resign()
    stage.run(100)
    before = len(naps)
    stage.run(100)
    assert len(naps) == before > 0
