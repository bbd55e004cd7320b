"""One seed gives one record, however a simulation is spread over processes."""

import os
import signal
from contextlib import closing
from pathlib import Path
from random import Random

import psutil
import pytest

from overfly.audit.check import check
from overfly.model.errors import OverflyError
from overfly.model.fleets.variation import EXACT, Variation
from overfly.processes import parallel
from overfly.simulation import partitions
from overfly.simulation.replicas import InlineReplicas
from overfly.simulation.run import STRIDE_S, Processes, Simulation
from overfly.workloads.faults import STRIKES, Fault, write_faults
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import Submission, write_workload
from tests.fleets import kestrel, small
from tests.simulation.stage import chain, diamond
from tests.swarm.fleets import ALL_SHAPES, contacts_of, fleet_of
from tests.swarm.nemesis import KINDS

SHAPE = "dense"


@pytest.fixture(autouse=True)
def small_shards(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(partitions, "SATELLITES_PER_SHARD", 4)


def faults_of_every_kind(rng: Random, shape: str) -> list[Fault]:
    """Return a fault for each satellite, a second `miss` for some, and faults on the ground."""
    fleet = fleet_of(shape)
    faults = [
        Fault(20, "reboot", fleet.sites[0], for_s=60),
        Fault(900, "isolate", nodes=fleet.sites[1:2], for_s=300),
        Fault(1000, "miss", fleet.stations[-1].name),
        Fault(2000, "pause", fleet.sites[2], for_s=100),
    ]
    for number, satellite in enumerate(fleet.satellites):
        kind = KINDS[number % len(KINDS)]
        for_s, age_s = None if kind in STRIKES else rng.choice((20, 300)), 200 if kind == "rollback" else None
        faults.append(Fault(rng.randrange(300, 4000), kind, satellite.name, for_s=for_s, age_s=age_s))
        faults += [Fault(rng.randrange(300, 4000), "miss", satellite.name)] * (number % 3 == 0)
    return sorted(faults, key=lambda fault: fault.at)


def new_simulation(folder: Path, seed: int, shape: str = SHAPE, variation: Variation = EXACT) -> Simulation:
    folder.mkdir()
    scenario = Scenario(folder / "fleet.toml", folder / "jobs", folder / "faults", folder / "record")
    scenario.fleet_path.write_text(ALL_SHAPES[shape].text())
    jobs = [chain(f"chain-{i}", lon=25 * i - 170) if i % 3 else diamond(f"diamond-{i}") for i in range(14)]
    write_workload(scenario.workload_path, [Submission(10 + i // 3 * 300, job) for i, job in enumerate(jobs)])
    write_faults(scenario.faults_path, faults_of_every_kind(Random(seed), shape), variation)
    return Simulation(scenario, seed, contacts=contacts_of(shape))


def die(*_: object) -> None:
    os.kill(os.getpid(), signal.SIGKILL)


def record_of(
    folder: Path, seed: int, processes: Processes, shape: str = SHAPE, variation: Variation = EXACT
) -> dict[str, bytes]:
    with closing(new_simulation(folder, seed, shape, variation)) as simulation:
        simulation.start(processes)
        while simulation.world.timeline.now_s < simulation.limit_s and not simulation.settled:
            simulation.run(STRIDE_S)
        assert simulation.finish().delivered > 10
    record = folder / "record"
    files = [*record.glob("events/*"), record / "history.jsonl", record / "contacts.csv"]
    return {path.name: path.read_bytes() for path in files}


@pytest.mark.parametrize(
    ("seed", "processes"), [(0, Processes(2, 0)), (1, Processes(0, 1)), (2, Processes(1, 3, spins=10))]
)
def test_the_record_is_the_same_as_in_one_process(tmp_path: Path, seed: int, processes: Processes) -> None:
    spread = record_of(tmp_path / "spread", seed, processes)
    assert spread == record_of(tmp_path / "alone", seed, Processes())
    assert check(tmp_path / "spread" / "record").violations == []


@pytest.mark.parametrize("shards", [1, 3])
def test_shards_on_cores_of_their_own_leave_the_same_record(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, shards: int
) -> None:
    monkeypatch.setattr("overfly.simulation.run.STEPPED_FROM_SATELLITES", 0)
    satellites = len(fleet_of(SHAPE).satellites)
    monkeypatch.setattr("overfly.ground.workers._SATELLITES_FOR_ONE_SHARD", satellites / (shards - 0.5) ** 2)
    others = set(psutil.Process().children())
    spread = record_of(tmp_path / "spread", 0, Processes(1, 2, forks_shards=True))
    assert spread == record_of(tmp_path / "alone", 0, Processes())
    assert check(tmp_path / "spread" / "record").violations == []
    assert set(psutil.Process().children()) <= others


def test_the_world_varies_alike_in_any_number_of_processes(tmp_path: Path) -> None:
    variation = Variation(1, (0.9, 1.3), (0.8, 1.2), (0.8, 1))
    spread = record_of(tmp_path / "spread", 0, Processes(1, 2), variation=variation)
    assert spread == record_of(tmp_path / "alone", 0, Processes(), variation=variation)
    assert check(tmp_path / "spread" / "record").violations == []


def test_booked_passes_open_alike_whichever_processes_their_ends_are_in(tmp_path: Path) -> None:
    spread = record_of(tmp_path / "spread", 0, Processes(2, 0), "crowded")
    assert spread == record_of(tmp_path / "alone", 0, Processes(), "crowded")
    assert any(not row.endswith(b",,0") for row in spread["contacts.csv"].splitlines()[1:])


def test_a_partition_that_is_killed_ends_the_run_with_an_error(tmp_path: Path) -> None:
    others = set(psutil.Process().children())
    with closing(new_simulation(tmp_path / "run", 0)) as simulation:
        simulation.start(Processes(partitions=2))
        victim, _ = set(psutil.Process().children()) - others
        simulation.world.timeline.at(50, lambda: os.kill(victim.pid, signal.SIGKILL))
        with pytest.raises(OverflyError, match=f"process {victim.pid} .* was killed by SIGKILL"):
            simulation.run(STRIDE_S)
    assert set(psutil.Process().children()) <= others


@pytest.mark.parametrize("processes", [Processes(planners=1), Processes(partitions=2)])
def test_a_worker_that_is_killed_while_idle_ends_the_run_with_an_error(
    tmp_path: Path, processes: Processes
) -> None:
    others = set(psutil.Process().children())
    with closing(new_simulation(tmp_path / "run", 0)) as simulation:
        simulation.start(processes)
        simulation.run(1)
        for victim in set(psutil.Process().children()) - others:
            victim.kill()
            os.waitid(os.P_PID, victim.pid, os.WEXITED | os.WNOWAIT)
        with pytest.raises(OverflyError, match="of the simulation was killed by SIGKILL"):
            simulation.run(STRIDE_S)
    assert set(psutil.Process().children()) <= others


def test_a_planner_that_dies_while_planning_ends_the_run_with_an_error(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(InlineReplicas, "answer", die)
    with closing(new_simulation(tmp_path / "run", 0)) as simulation:
        simulation.start(Processes(planners=1))
        with pytest.raises(OverflyError, match="of the simulation was killed by SIGKILL"):
            simulation.run(STRIDE_S)


def test_only_a_large_fleet_on_several_cores_is_partitioned(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.undo()
    assert Processes.fitting(kestrel(), 1) == Processes()
    assert Processes.fitting(small(), 32).partitions == 0
    assert 0 < Processes.fitting(kestrel(), 4).partitions < Processes.fitting(kestrel(), 32).partitions


def test_a_check_in_several_processes_gives_the_same_verdict(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    record_of(tmp_path / "run", 0, Processes())
    record = tmp_path / "run" / "record"
    (record / "events" / "satellites-01.jsonl").unlink()
    alone = check(record)
    assert len(alone.counts) > 3 and alone.counts.total() > len(alone.violations)
    monkeypatch.setattr("overfly.audit.check.FORK_FROM_CONTACTS", 0)
    monkeypatch.setattr(parallel, "usable_cores", lambda: 3)
    assert check(record) == alone

    monkeypatch.setattr("overfly.audit.record.PORTION_BYTES", 1)
    monkeypatch.setattr("overfly.audit.job_log.BATCH_JOBS", 3)
    monkeypatch.setattr("overfly.audit.check.BATCHES_PER_GROUP", 1)
    divided = check(record)
    assert (divided.counts, divided.figures) == (alone.counts, pytest.approx(alone.figures))

    monkeypatch.setattr("overfly.audit.check.check_injection", die)
    with pytest.raises(OverflyError, match="a worker process was killed"):
        check(record)
