"""Whom the ground believes to be down, and what an operator sees: one incident for each fault."""

from pathlib import Path

import pytest

from overfly.dtn.agent import Agent
from overfly.reports.measures import measure
from overfly.reports.report import page
from overfly.workloads.faults import Kind
from overfly.workloads.workload import Submission
from tests.simulation.stage import Stage, chain
from tests.swarm.trial import Trial


def stations(stage: Stage) -> list[str]:
    return [station.name for station in stage.world.fleet.stations]


def test_when_all_stations_are_dark_they_are_blamed_and_no_satellite_is(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("delivered")
    stage.strike("blackout", *stations(stage), for_s=3 * 3600)
    stage.run(3 * 3600 - 60)
    assert stage.ground_control.state.down().keys() == set(stations(stage))
    stage.run(3600)
    assert not stage.ground_control.state.to_avoid()
    assert sorted(i.about for i in stage.incidents()) == [(name,) for name in sorted(stations(stage))]
    assert not stage.all("incident", state="withdrawn")
    stage.keeps_every_promise()


@pytest.mark.parametrize(
    ("kind", "state"),
    [("reboot", "restarted"), ("dropout", "restarted"), ("pause", "over"), ("blackout", "over")],
)
def test_a_satellite_that_is_out_is_one_incident_with_the_job_that_it_set_back(
    tmp_path: Path, kind: Kind, state: str
) -> None:
    stage = Stage(
        tmp_path, chain(), chain("far", lon=60, not_before_s=9000, deadline_s=20_000), shape="dense"
    )
    lost = stage.until("captured", job="a")
    stage.strike(kind, lost["node"], for_s=1800)
    stage.run(1200)
    assert [(i.about, i.state) for i in stage.incidents()] == [((lost["node"],), "open")]
    stage.run(2400)
    (incident,) = stage.incidents()
    assert (incident.kind, incident.about, incident.state, incident.jobs) == (
        "outage",
        (lost["node"],),
        state,
        ("a",),
    )
    assert (incident.since_s, incident.until_s) == pytest.approx((lost["t"], lost["t"] + 1800), abs=60)
    assert incident.failures["missed_contact"] > len(incident.evidence)


def replace_every_host(monkeypatch: pytest.MonkeyPatch) -> None:
    start = Agent.start

    def start_on_a_new_host(core: Agent) -> None:
        core.is_first_start = True
        start(core)

    monkeypatch.setattr(Agent, "start", start_on_a_new_host)


@pytest.mark.parametrize("was_heard", [False, True])
def test_a_start_on_a_new_host_is_a_restart_only_of_a_node_that_had_been_heard(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, was_heard: bool
) -> None:
    replace_every_host(monkeypatch)
    stage = Stage(tmp_path, chain(), shape="dense")
    if was_heard:
        stage.until("delivered")
    late = stage.world.fleet.sites[-1]
    stage.strike("dropout", late, for_s=1800)
    stage.run(3600)
    assert [(i.about, i.state, "restarted" in i.failures) for i in stage.incidents()] == [
        ((late,), "restarted" if was_heard else "over", was_heard)
    ]


def test_a_start_on_a_new_host_is_a_restart_also_to_a_new_leader(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    replace_every_host(monkeypatch)
    stage = Stage(tmp_path, chain(), shape="dense")
    replaced = stage.until("delivered")["node"]
    stage.strike("dropout", replaced, for_s=1800)
    stage.run(3600)
    assert [(i.about, i.state) for i in stage.incidents()] == [((replaced,), "restarted")]


def test_a_missed_window_is_one_incident_though_both_ends_report_it(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("captured")
    transfer = stage.plan("a").transfers[0]
    stage.strike("miss", transfer.source)
    stage.run(3600)
    (incident,) = stage.incidents()
    assert (incident.kind, incident.jobs, incident.failures["missed_contact"]) == ("lost_contact", ("a",), 2)
    assert set(incident.about) == {transfer.source, transfer.route[0].to}


@pytest.mark.parametrize(("kind", "state"), [("reboot", "restarted"), ("pause", "over")])
def test_misses_that_are_heard_of_only_after_the_outage_are_one_incident(
    tmp_path: Path, kind: Kind, state: str
) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("delivered")
    stage.strike("blackout", *stations(stage), for_s=900)
    stage.strike(kind, "s-003", for_s=600)
    stage.run(3600)
    (incident,) = (i for i in stage.incidents() if "s-003" in i.about)
    assert incident.state == state and incident.until_s - incident.since_s > 300


def test_an_open_incident_outlasts_its_leader_and_a_report_counts_it_once(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    lost = stage.until("captured")["node"]
    stage.strike("reboot", lost, for_s=3000)
    stage.run(900)
    leader, (before,) = stage.leader(), stage.incidents()
    stage.strike("reboot", leader, for_s=600)
    stage.run(1500)
    assert [(i.about, i.state) for i in stage.incidents()] == [((lost,), "open"), ((leader,), "restarted")]
    assert stage.incidents()[0].id == before.id
    stage.run(1200)
    stage.keeps_every_promise()
    run = measure(tmp_path / "record", "run")
    assert (run.incidents.per_fault, run.incidents.without_fault) == ([1, 1], 0)
    assert f"{lost} was out for 50." in page([run])


def test_a_plan_stands_if_its_relay_is_back_in_time_and_is_repaired_once_that_is_overdue(
    tmp_path: Path,
) -> None:
    replanned_s = {}
    for for_s in (600, 9000):
        stage = Stage(tmp_path / str(for_s), chain(not_before_s=3000), shape="dense")
        stage.until("ordered")
        plan, struck_s = stage.plan("a"), stage.now_s
        relay = next(hop.to for transfer in plan.transfers for hop in transfer.route[:-1])
        stage.strike("reboot", relay, for_s=for_s)
        stage.keeps_every_promise()
        replanned_s[for_s] = [event["t"] - struck_s for event in stage.all("replanned")]
    back_s = stage.world.fleet.policy.detection.expected_back_s
    assert replanned_s == {600: [], 9000: [pytest.approx(back_s, abs=60)]}


def test_a_new_leader_adds_to_the_evidence_that_the_last_one_had(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="sparse")
    stage.until("booked")
    stage.strike("reboot", "s-003", for_s=9000)
    while "s-003" not in stage.ground_control.state.detector.suspected:
        stage.run(1)
    stage.run(31)  # One heartbeat.
    assert "s-003" not in stage.ground_control.state.down()
    stage.strike("reboot", stage.leader(), for_s=300)
    stage.until("elected")
    stage.run(1)
    assert "s-003" in stage.ground_control.state.detector.suspected


def test_a_leader_s_outage_is_one_incident_even_if_its_successor_takes_over_late(tmp_path: Path) -> None:
    """The successor first finds the site silent, and then hears of passes that were missed before its own term."""
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("delivered")
    leader = stage.leader()
    stage.strike("reboot", leader, for_s=2400)
    stage.strike("pause", *(site for site in stage.world.fleet.sites if site != leader), for_s=600)
    stage.run(3000)
    (incident,) = (i for i in stage.incidents() if i.about == (leader,))
    assert incident.state == "restarted" and incident.since_s < stage.all("elected")[-1]["t"] - 60


@pytest.mark.parametrize("is_triggered", [True, False])
def test_an_outage_ends_as_restarted_if_a_host_is_replaced_while_all_sites_restart(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("delivered")
    replaced = stage.world.fleet.stations[-1].name
    stage.strike("dropout", replaced, for_s=1800)
    if is_triggered:
        stage.strike("reboot", *stage.world.fleet.sites, for_s=60)
    stage.run(600)
    replace_every_host(monkeypatch)
    stage.run(3000)
    [state] = (incident.state for incident in stage.incidents() if incident.about == (replaced,))
    assert state == "restarted"


class FastStage(Stage):
    def __init__(self, folder: Path) -> None:
        Trial.__init__(self, folder, "five-sites", [Submission(1000, chain())], speed=480)


@pytest.mark.parametrize("loses_leader", [True, False])
def test_each_site_that_was_down_has_one_incident_though_the_next_leader_is_long_in_coming(
    tmp_path: Path, loses_leader: bool
) -> None:
    """On a fast clock, the sites take a quarter of a mission hour from their start to an election."""
    stage = FastStage(tmp_path)
    stage.until("delivered")
    first, *last = stage.world.fleet.sites[:3] if loses_leader else stage.world.fleet.sites[:1:-1]
    stage.strike("reboot", first, for_s=6000)
    stage.run(2400)
    stage.strike("reboot", *last, for_s=3600)
    stage.run(6000)
    listed = sorted((incident.about, incident.state) for incident in stage.incidents())
    assert listed == sorted(((site,), "restarted") for site in (first, *last))
