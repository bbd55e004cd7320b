"""A run ends only once the satellites' stores are empty, whatever happens while its clients ask one last time."""

from pathlib import Path

import pytest

from overfly.audit.check import check
from overfly.dtn import store
from overfly.runs.record import FAULTS
from overfly.simulation.run import STRIDE_S, Simulation
from overfly.workloads.faults import Fault, write_faults
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import Submission, write_workload
from tests.simulation.stage import SUBMITTED_S, Stage, chain
from tests.swarm.fleets import SHAPES, contacts_of


def test_an_idle_fleet_brings_back_no_released_piece_when_it_restarts(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("delivered")
    while any(machine.core.store.jobs for machine in stage.world.machines.values()):
        stage.run(60)
    stage.run(300)
    stage.strike("reboot", *stage.world.fleet.names, for_s=60)
    stage.run(600)
    assert stage.all("released") and not stage.all("kept", step="cap")
    assert not any(machine.disk.holds_pieces() for machine in stage.world.machines.values())


def test_a_run_goes_on_if_a_last_reboot_brings_deleted_pieces_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(store, "SETTLE_S", 3600)  # The reboot comes before the last deletes are synced.
    scenario = Scenario(tmp_path / "fleet.toml", tmp_path / "workload.jsonl", None, tmp_path / "record")
    scenario.fleet_path.write_text(SHAPES["dense"].text())
    write_workload(scenario.workload_path, [Submission(SUBMITTED_S, chain())])
    simulation = Simulation(scenario, 0, contacts=contacts_of("dense"))
    simulation.start()
    while not simulation.settled:
        simulation.run(STRIDE_S)
    world = simulation.world
    satellites = (satellite.name for satellite in world.fleet.satellites)
    node = next(name for name in satellites if world.machines[name].disk.after_crash().holds_pieces())
    simulation.injector.add(reboot := Fault(world.timeline.now_s, "reboot", node, for_s=0.5))
    simulation.finish()
    write_faults(scenario.out / FAULTS, [reboot])
    assert check(scenario.out).violations == []
