"""Promise 5: a failure event states what was observed, and blames no node that had no part in it."""

from pathlib import Path

import pytest

from overfly.audit.check import check
from overfly.audit.record import read_record
from overfly.audit.verdict import Rule
from overfly.ground.network.first_try import ThisTry
from overfly.model.bundles import ControlBundle
from overfly.model.principal import Principal
from overfly.model.variation import Variation
from overfly.runs.calls import Call
from overfly.simulation.machine import Machine
from overfly.simulation.radios import Radios
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer
from tests.simulation.test_setbacks import naming, submit
from tests.swarm.seeds import play


def test_a_delivery_that_is_held_up_names_no_healthy_site_that_had_no_part_in_it(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=3000))
    stage.until("computed", step="ortho")
    leader, sites = stage.leader(), set(stage.world.fleet.sites)
    landings = {transfer.destination for transfer in stage.plan("a").transfers}
    assert leader not in landings
    stopped = [leader, *sorted(sites - landings - {leader})[:2]]
    stage.strike("pause", *stopped, for_s=7200)
    stage.keeps_every_promise()
    named = [set(event["about"]) for event in stage.all("failure", kind="delivery_held_up")]
    assert named
    assert not any(sites <= about for about in named)


def test_a_host_that_keeps_up_logs_no_overrun(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """A simulated host is never behind. A mistake in pacing is planted, which brings a piece after its deadline."""
    stage = Stage(tmp_path, chain())
    stage.until("computed", step="ortho")
    late = list[str]()

    def just_missed(machine: Machine, _: float) -> float:
        late.append(machine.name)
        return machine.now() - 1

    monkeypatch.setattr(Machine, "store_deadline_s", just_missed)
    stage.run(stage.plan("a").delivery_s - stage.now_s)
    assert late
    assert not stage.all("failure", kind="overrun")


def test_the_route_of_a_piece_that_is_only_late_is_not_blamed(tmp_path: Path) -> None:
    """Steps are slow, but links keep their rates and no node fails. Several worlds vary who reports first."""
    blamed = set[str]()
    for seed in range(6):
        slow = Variation(seed, step_time=(1, 3))
        stage = Stage(
            tmp_path / str(seed), *map(chain, "abcdef"), shape="sites-only", gap_s=30, variation=slow
        )
        assert stage.judge().figures["delivered"] == 6
        blamed.update(node for event in stage.all("failure", kind="plan_broken") for node in event["about"])
    assert not blamed & set(stage.world.fleet.sites)


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_job_that_fits_is_not_refused_for_a_crowd_that_came_before_it(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain("first"))
    stage.run(10_000)
    first_try = ThisTry(None if is_triggered else 0, crowded_wall_s=3000 / stage.world.timeline.speed)
    jobs = stage.world.machines[stage.leader()].core.service
    said = answer(stage, jobs.submit(chain(deadline_s=1800), Principal("ada", "analyst"), this_try=first_try))
    assert said.code in (201, 409)
    assert said.code == 201, said.reason


def test_a_lost_try_looks_like_none_so_the_event_that_excuses_it_claims_no_wait(tmp_path: Path) -> None:
    """In one world the client first tried at the site that was down. In the other it had not tried at all."""
    seen = []
    for has_tried in (True, False):
        stage = Stage(tmp_path / str(has_tried), chain("first"))
        stage.run(10_000)
        first_s, down, job = stage.now_s, stage.world.fleet.sites[-1], chain(deadline_s=2500)
        stage.strike("reboot", down, for_s=20)
        stage.run(1)
        if has_tried:
            stage.world.call(down, Call("submit", "a", job))
        stage.run(1499)
        assert submit(stage, job, waited_s=None).record.expected_s > first_s + 1 + job["deadline_s"]
        assert [(event["kind"], down in event["about"]) for event in naming(stage)] == [
            ("admission_in_doubt", True)
        ]
        seen.append(stage.events)
    assert seen[0] == seen[1]


@pytest.mark.parametrize(("lost_for_s", "kind"), [(110, "commands_held_up"), (2000, "overrun")])
def test_a_slow_write_of_a_plan_is_put_down_only_to_a_site_that_has_just_been_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, lost_for_s: float, kind: str
) -> None:
    stage = Stage(tmp_path, chain("first"))
    stage.run(10_000)
    stage.strike("pause", lost := stage.world.fleet.sites[-1], for_s=5000)
    stage.run(lost_for_s)
    monkeypatch.setattr("overfly.simulation.records.ONE_WAY_S", 10)
    assert submit(stage, chain(), waited_s=0).code == 201
    assert [(e["kind"], lost in e["about"]) for e in naming(stage)] == [(kind, kind != "overrun")]


def test_a_broken_plan_names_some_node_that_has_had_a_fault(tmp_path: Path) -> None:
    play(102000009, tmp_path)
    record = read_record(tmp_path / "record")
    broken = [failure for failure in record.failures if failure.kind == "plan_broken"]
    assert broken
    for failure in broken:
        struck = {node for f in record.faults if f.t <= failure.t for node in (f.node, *f.nodes)}
        assert not struck.isdisjoint(failure.about)


def test_a_window_that_a_late_command_misses_is_not_put_down_to_the_satellite(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    capture = stage.plan("a").tasks[0]
    stations = [station.name for station in stage.world.fleet.stations]
    stage.strike("blackout", *stations, for_s=capture.target.until_s - stage.now_s)
    stage.until("ordered", node=capture.node, revision=1)
    stage.keeps_every_promise()
    assert naming(stage)
    assert not [event for event in naming(stage) if set(event["about"]).isdisjoint(stations)]


def test_a_job_whose_commands_are_lost_blames_no_healthy_node(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    transmit = Radios.transmit

    def lose_control_bundles(radios: Radios, sender: str, peer: str, bundle: object) -> None:
        if stage.now_s > 4000 or not isinstance(bundle, ControlBundle):
            transmit(radios, sender, peer, bundle)
        else:
            stage.disturb("noise", (sender, peer))

    monkeypatch.setattr(Radios, "transmit", lose_control_bundles)
    stage = Stage(tmp_path, chain(deadline_s=3000))
    assert stage.judge().figures["late"] == 1
    broken = [
        str(it) for it in check(tmp_path / "record").violations if it.rule in (Rule.LATE, Rule.SET_BACK)
    ]
    assert not broken
