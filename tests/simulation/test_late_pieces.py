"""A station's disk is too slow to make a piece durable in time."""

from functools import partial
from pathlib import Path

import pytest

from overfly.dtn.late_pieces import LATE
from overfly.ground.network.messages import Forward
from overfly.model.identity import JobId
from overfly.model.jobs.plan import Output
from overfly.runtime.node.ports import store_deadline_s
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.machine import Machine
from tests.pieces import cut
from tests.simulation.stage import Stage, chain

X = Output("x", "cap", 1)


def has_late_pieces(machine: Machine) -> bool:
    return any(machine.disk.labels(LATE))


def with_slow_syncs(tmp_path: Path) -> tuple[Stage, Machine]:
    """Each sync of the leader takes half a wall second, where a piece has a quarter from its last byte to `stored`."""
    stage = Stage(tmp_path, chain())
    stage.run(100)
    machine = stage.world.machines[stage.leader()]

    def slow_sync() -> None:
        stage.world.timeline.now_s += 0.5 * machine.speed

    machine.disk.sync, machine.store_deadline_s = slow_sync, partial(store_deadline_s, machine)
    return stage, machine


@pytest.mark.parametrize("source", ["station", "satellite"])
def test_a_site_whose_syncs_are_slow_stores_a_piece_in_time_when_it_comes_again(
    tmp_path: Path, source: str
) -> None:
    stage, machine = with_slow_syncs(tmp_path)
    [(piece, data)] = cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)
    for times_stored in (0, 1):
        came_s = stage.now_s
        if source == "station":
            machine.core.handle(Forward("punta-arenas", piece, data))
        else:
            machine.core.store.take(piece, data, stage.world.fleet.satellites[0].name, closes_s=came_s + 600)
        assert len(stage.all("stored", job="x")) == times_stored
    assert stage.all("stored", job="x")[0]["t"] <= came_s + 0.25 * machine.speed
    assert machine.core.store.read_whole(piece.output) == data


def test_a_slow_piece_that_never_comes_again_is_deleted(tmp_path: Path) -> None:
    stage, machine = with_slow_syncs(tmp_path)
    machine.core.handle(Forward("punta-arenas", *cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)[0]))
    del machine.disk.sync
    assert has_late_pieces(machine)
    stage.until("delivered")
    stage.run(3000)
    assert not machine.disk.holds_pieces() and not stage.all("stored", job="x")
    assert not has_late_pieces(machine)


def test_a_job_is_delivered_though_no_station_ever_writes_a_piece_in_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def deadline_s(machine: Machine, _: float) -> float:
        return machine.now() - machine.core.fleet.is_station(machine.name)

    monkeypatch.setattr(Machine, "store_deadline_s", deadline_s)
    stage = Stage(tmp_path, chain())
    outcome = stage.judge()
    assert [problem for problem in outcome.problems if not problem.startswith("calm:")] == []
    assert stage.record("a").status == "delivered"


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_station_holds_only_pieces_that_it_has_logged_as_stored(tmp_path: Path, is_triggered: bool) -> None:
    stage, machine = with_slow_syncs(tmp_path)
    [(piece, data)] = cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)
    for _ in range(1 if is_triggered else 2):
        machine.core.handle(Forward("punta-arenas", piece, data))
    del machine.disk.sync
    machine.disk.sync()
    stage.strike("reboot", machine.name, for_s=1)
    stage.run(120)
    assert len(stage.all("started", node=machine.name)) == 2
    assert stage.all("stored", job="x", node=machine.name) or not stage.all("kept", job="x")


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_station_whose_syncs_take_seconds_keeps_a_piece_from_a_satellite(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(100)
    machine = stage.world.machines[stage.leader()]

    def sync() -> None:
        stage.world.timeline.now_s += 3 * machine.speed if is_triggered else 1

    machine.disk.sync, machine.store_deadline_s = sync, partial(store_deadline_s, machine)
    [(piece, data)] = cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)
    for _ in range(2):
        held = machine.core.store.take(
            piece, data, stage.world.fleet.satellites[0].name, closes_s=stage.now_s + 600
        )
    assert held is not None


def test_a_late_piece_that_was_logged_as_stored_outlasts_a_crash_and_another_is_deleted(
    tmp_path: Path,
) -> None:
    stage, machine = with_slow_syncs(tmp_path)
    wait = machine.disk.sync
    machine.disk.sync = lambda: (wait(), MemoryDisk.sync(machine.disk))
    first, second = cut(X, b"12", 2, 20, {}, 9000)
    for piece, data in (first, second, first):
        machine.core.handle(Forward("punta-arenas", piece, data))
    stage.strike("reboot", machine.name, for_s=1)
    stage.run(120)
    assert [(e["offset_mb"], e["size_mb"]) for e in stage.all("kept", job="x")] == [(0, 10)]
    assert not has_late_pieces(stage.world.machines[machine.name])


def test_a_late_piece_that_is_read_again_only_after_its_pass_waits_for_the_next_one(tmp_path: Path) -> None:
    stage, machine = with_slow_syncs(tmp_path)
    take = partial(machine.core.store.take, *cut(X, b"1", 1, 10, {}, 9000)[0], "s-000")
    closes_s = stage.now_s + 1
    assert not take(closes_s=closes_s) and not take(closes_s=closes_s)
    slow_sync, machine.disk.sync = machine.disk.sync, partial(MemoryDisk.sync, machine.disk)
    stage.run(6000)
    machine.disk.sync = slow_sync
    assert take(closes_s=stage.now_s + 1)


def test_no_late_piece_is_given_up_while_the_rest_of_its_output_is_being_written(tmp_path: Path) -> None:
    stage, machine = with_slow_syncs(tmp_path)
    del machine.disk.sync
    machine.store_deadline_s = lambda _: stage.now_s - 1
    for piece, data in 2 * cut(X, bytes(50), 50, 500, {}, 9e4):
        machine.core.store.take(piece, data, "punta-arenas")
        stage.run(machine.speed)
    assert len(stage.all("stored", job="x", node=machine.name)) == 50


def test_a_simulated_station_writes_no_piece_while_its_loop_is_busy(tmp_path: Path) -> None:
    """Otherwise the pieces of its passes could keep a slow disk busy for good, and no timer would ever fire."""
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    hops = (hop for transfer in stage.plan("a").transfers for hop in transfer.route)
    down = next(hop for hop in hops if stage.world.fleet.is_station(hop.to))
    while not stage.all("stored", node=down.to):
        stage.until("stored")
    stage.lag(down.to, 60)
    stage.run(59)
    assert len({event["t"] for event in stage.all("stored", node=down.to)}) == 1
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_a_slow_piece_goes_when_its_job_ends(tmp_path: Path) -> None:
    stage, machine = with_slow_syncs(tmp_path)
    [(piece, data)] = cut(X, b"1", 1, 10, {}, 9000)
    machine.core.store.take(piece, data, stage.world.fleet.satellites[0].name, closes_s=stage.now_s + 600)
    assert has_late_pieces(machine)
    machine.core.store.release_job(JobId("x", X.era))
    assert not has_late_pieces(machine)


@pytest.mark.parametrize("shape", ["five-sites", "ground"])
@pytest.mark.parametrize("has_ended", [False, True], ids=["before the end", "after it"])
def test_a_station_that_has_only_a_slow_piece_of_a_product_hears_that_its_job_has_ended(
    tmp_path: Path, shape: str, has_ended: bool
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=1200), shape=shape)
    stage.until("booked")
    [(piece, data)] = cut(stage.plan("a").tasks[-1].output, b"1", 1, 10, {}, 9e4, is_product=True)
    if has_ended:
        stage.until("archived")
    machines = [stage.world.machines[station.name] for station in stage.world.fleet.stations]
    for machine in machines:
        machine.store_deadline_s = lambda _: -1
        machine.core.store.take(piece, data, "s-000", closes_s=stage.now_s + 600)
        del machine.store_deadline_s
    assert all(map(has_late_pieces, machines))
    stage.run(600)
    if not has_ended:
        assert all(map(has_late_pieces, machines))
        stage.until("delivered")
        stage.run(600)
    assert not any(map(has_late_pieces, machines))
    assert stage.ask(stage.leader(), "product", "a").code == 200


def test_a_slow_piece_that_has_gone_bad_is_not_confirmed_until_good_bytes_are_durable(tmp_path: Path) -> None:
    stage, machine = with_slow_syncs(tmp_path)
    [(piece, data)] = cut(X, b"1", 1, 10, {}, 9000)
    machine.core.handle(Forward("punta-arenas", piece, data))
    [(key, label)] = machine.disk.labels(LATE)
    machine.disk.put(LATE, key, label, b"2")
    for times_stored in (0, 1):
        machine.core.handle(Forward("punta-arenas", piece, data))
        assert len(stage.all("stored", job="x")) == times_stored
    assert machine.core.store.read_whole(X) == data and not has_late_pieces(machine)
