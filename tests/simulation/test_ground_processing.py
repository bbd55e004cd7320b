"""Jobs that finish on the ground, and what a station's faults cost them."""

from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from unittest.mock import patch

import pytest

from overfly.cli.job_text import quote_line
from overfly.ground.computing import ComputingStation
from overfly.ground.network.line import Backhaul
from overfly.ground.network.messages import Resend
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.future import Future, spawn
from overfly.model.jobs.plan import Hop, Plan, Task
from overfly.model.messaging.messages import Holding, MissedContact, Telemetry
from overfly.workloads.faults import Fault, Kind
from tests.simulation.own_fleet import OwnFleet
from tests.simulation.stage import Stage, job
from tests.swarm.fleets import ALL_SHAPES
from tests.swarm.jobs import Json
from tests.swarm.trial import Event


def two_tiles(key: str = "a") -> Json:
    """Merging them takes ten minutes in orbit."""
    tiles = job(
        key,
        ("cap", "capture"),
        ("far", "capture"),
        ("join", "mosaic", "cap", "far"),
        ("diff", "change", "join"),
        size_mb=2000,
    )
    tiles["steps"][1] |= {"lat": 10, "lon": 30}
    return tiles


def merging_on_the_ground(folder: Path, shape: str = "ground") -> tuple[Stage, Task]:
    stage = Stage(folder, two_tiles(), shape=shape)
    stage.until("booked")
    join = next(task for task in stage.plan("a").tasks if task.output.step == "join")
    assert stage.world.fleet.is_station(join.node)
    return stage, join


def stations_with_pieces(stage: Stage) -> set[str]:
    return {
        name
        for name, m in stage.world.machines.items()
        if stage.world.fleet.is_station(name) and m.core.store.jobs
    }


@pytest.mark.parametrize("shape", ["ground", "ground-slow-lines", "ground-outpost"])
def test_a_job_is_merged_at_a_station_on_time_and_its_product_stays_where_the_plan_put_it(
    tmp_path: Path, shape: str
) -> None:
    stage, join = merging_on_the_ground(tmp_path, shape)
    plan = stage.plan("a")
    assert stage.until("computed", step="join")["node"] == join.node
    assert stage.until("delivered")["t"] == pytest.approx(plan.delivery_s, abs=10)
    stage.run(60)
    assert stations_with_pieces(stage) == set()
    stage.run(3 * 3600)
    stage.keeps_every_promise()
    assert set(stage.record("a").delivery.sites) == set(plan.sites)
    assert not [event for event in stage.all("stored") if event["t"] > plan.delivery_s + 10]


def test_a_dry_run_says_which_steps_would_run_at_a_station(tmp_path: Path) -> None:
    stage, _ = merging_on_the_ground(tmp_path)
    quote = stage.world.machines["oregon"].core.service.quote(two_tiles("b"), FIRST_OPERATOR)
    stage.run(60)
    [station] = quote.result().stations
    assert f"at the station {station}: join, diff" in quote_line(quote.result(), stage.world.fleet.epoch)


@pytest.mark.parametrize("kind", ["reboot", "dropout", "rollback", "pause", "isolate"])
def test_the_steps_of_a_station_that_fails_in_mid_merge_run_elsewhere_without_a_new_capture(
    tmp_path: Path, kind: Kind
) -> None:
    stage, join = merging_on_the_ground(tmp_path)
    nodes = {"nodes": (join.node,)} if kind == "isolate" else {"node": join.node}
    stage.inject(
        Fault(join.start_s + 5, kind, for_s=4 * 3600, age_s=600 if kind == "rollback" else None, **nodes)
    )
    delivered = stage.until("delivered")
    assert delivered["t"] < join.start_s + 3600
    assert delivered["attempts"] | {"join": 0, "diff": 0} == {"cap": 1, "far": 1, "join": 0, "diff": 0}
    assert stage.all("computed", step="join", attempt=delivered["attempts"]["join"])[0]["node"] != join.node
    stage.keeps_every_promise()


def test_a_product_whose_second_site_is_lost_is_booked_to_another_and_no_step_runs_again(
    tmp_path: Path,
) -> None:
    stage, join = merging_on_the_ground(tmp_path)
    [second] = set(stage.plan("a").sites) - {join.node}
    stage.until("computed", step="diff")
    stage.strike("dropout", second, for_s=3600)
    struck_s = stage.now_s
    assert stage.until("delivered")["t"] < struck_s + 600
    assert set(stage.record("a").delivery.attempts.values()) == {1}
    assert [event["cause"] for event in stage.all("replanned")] == ["plan_broken"]
    stage.keeps_every_promise()


def test_a_second_site_that_is_back_before_the_product_lands_causes_no_repair(tmp_path: Path) -> None:
    stage = Stage(tmp_path, two_tiles() | {"not_before_s": 7200}, shape="ground")
    stage.until("booked")
    stage.run(1800)
    plan = stage.plan("a")
    (second,) = set(plan.sites) - {plan.tasks[-1].node}
    stage.strike("pause", second, for_s=1800)
    stage.run(1500)
    assert second in stage.ground_control.state.down()
    stage.keeps_every_promise()
    assert not stage.all("replanned")


def test_a_station_that_alone_has_a_product_is_not_taken_for_its_own_second_holder(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    asked: list[Holding] = []
    stage, _ = merging_on_the_ground(tmp_path)
    stage.until("computed", step="join")
    monkeypatch.setattr(Backhaul, "carry", lambda *_: None)
    monkeypatch.setattr(ComputingStation, "send_spares", lambda _, holdings: asked.extend(holdings))
    stage.run(2 * 3600)
    assert "diff" in {holding.output.step for holding in asked}


def test_a_product_gets_a_second_copy_while_no_site_leads(tmp_path: Path) -> None:
    stage, join = merging_on_the_ground(tmp_path)
    sites, booked = stage.world.fleet.sites, stage.plan("a").sites
    left = next(site for site in sites if site not in booked)
    stage.until("computed", step="diff")
    stage.strike("reboot", *(site for site in sites if site not in (join.node, left)), for_s=7200)
    stage.strike("reboot", left, for_s=1500)
    stage.run(1200)
    assert stage.holders("a", "diff") == {join.node}
    stage.run(1200)
    assert left in stage.holders("a", "diff")


def test_an_erased_site_gets_its_products_back_at_the_rate_of_its_line(tmp_path: Path) -> None:
    stage, join = merging_on_the_ground(tmp_path, "ground-slow-lines")
    stage.until("delivered")
    stage.run(600)
    delivery = stage.record("a").delivery
    stage.strike("dropout", join.node, for_s=30)
    started_s = stage.until("started", node=join.node)["t"]
    copied_s = stage.until("stored", node=join.node)["t"]
    assert copied_s - started_s > stage.world.fleet.line_s(delivery.size_mb) > 90
    stage.keeps_every_promise()


def test_a_site_fetches_one_lost_product_at_a_time(tmp_path: Path) -> None:
    stage = Stage(tmp_path, two_tiles("a"), two_tiles("b"), shape="ground-slow-lines")
    stage.until("delivered")
    stage.until("delivered")
    stage.run(600)
    site = next(s for s in stage.world.fleet.sites if s not in stage.record("a").delivery.sites)
    products, asked = stage.world.machines[site].core.products, stage.world.machines[site].core.calls.pending
    copies = [spawn(products.fetcher.to_keep(key, stage.record(key).delivery, 0)) for key in "ab"]
    assert len(asked) == 1
    stage.run(1200)
    assert all(copy.result() for copy in copies)


def test_a_new_leader_leaves_a_plan_alone_whose_product_lands_at_one_of_its_two_sites(tmp_path: Path) -> None:
    fleet = ALL_SHAPES["ground-slow-lines"]._replace(backhaul_mbps=100).text()
    stage = OwnFleet(
        tmp_path, fleet, 200, job("a0", ("cap", "capture"), size_mb=3000, lon=-58, not_before_s=1800)
    )
    stage.run(400)
    plan = stage.plan("a0")
    assert any(len(transfer.arrivals_s(stage.world.fleet)) > 1 for transfer in plan.transfers)
    stage.strike("reboot", stage.leader(), for_s=5)
    stage.run(1200)
    assert stage.all("failure", kind="plan_broken") == []


def lag_again_and_again(stage: Stage, times: int) -> None:
    """Keep the sites busy for 25 s of every 30. Unlike a pause, that is no fault and breaks no pass."""
    for _ in range(times):
        sites = [machine for site in stage.world.fleet.sites if (machine := stage.world.machines[site]).alive]
        for site in sites:
            site.pause()
        stage.run(25)
        for site in sites:
            site.pause()  # The time until now then does not count as frozen.
            site.resume()
        stage.run(5)


def test_sites_that_lag_again_and_again_cause_no_repair(tmp_path: Path) -> None:
    """A cluster cannot slow its clock, and `run` slows it only once such lags have gone on for a while."""
    stage = Stage(tmp_path, *(two_tiles(f"j{number}") for number in range(6)), shape="ground", gap_s=30)
    stage.until("booked", job="j5")
    lag_again_and_again(stage, 120)
    assert not stage.all("replanned", cause="plan_broken")
    assert len(stage.all("delivered")) == 6


def test_a_site_that_lags_for_minutes_at_a_time_causes_no_repair(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *(two_tiles(f"j{number}") for number in range(20)), shape="ground", gap_s=20)
    stage.until("booked")
    site = stage.world.machines[stage.leader()]
    for _ in range(15):
        site.stay_busy(120)
        stage.run(125)
    assert not stage.all("replanned", cause="plan_broken")


def passes_of(stage: Stage, plan: Plan) -> Iterator[tuple[str, Hop]]:
    """Yield each hop by which `plan` brings pieces down, with its satellite."""
    is_station = stage.world.fleet.is_station
    for transfer in plan.transfers:
        senders = transfer.source, *(hop.to for hop in transfer.route)
        for sender, hop in zip(senders, transfer.route, strict=False):
            if is_station(hop.to) and not is_station(sender):
                yield sender, hop


def has_lost_a_pass(stage: Stage, key: str, plan: Plan, since_s: float) -> bool:
    """Whether the job's pieces have missed a pass `since_s`, or `plan` needs one that has failed.

    A pass that is still to come counts as lost if its station has missed two, and is taken to be down.
    """
    fleet, misses = stage.world.fleet, stage.all("failure", kind="missed_contact")
    if any(key in m["jobs"] and m["t"] > since_s and any(map(fleet.is_station, m["about"])) for m in misses):
        return True
    for satellite, hop in passes_of(stage, plan):
        there = [miss for miss in misses if hop.to in miss["about"]]
        if any(satellite in miss["about"] and hop.opens_s <= miss["t"] <= hop.end_s for miss in there):
            return True
        if hop.end_s > stage.now_s and len(there) >= 2 and hop.to in stage.ground_control.state.detector.down:
            return True
    return False


def test_sites_that_are_paused_again_and_again_cause_no_repair_but_for_a_lost_pass(tmp_path: Path) -> None:
    """Unlike a lag, a pause breaks the site's passes. Its line and its steps only run late."""
    keys = [f"j{number}" for number in range(6)]
    stage = Stage(tmp_path, *map(two_tiles, keys), shape="ground", gap_s=30)
    stage.until("booked", job="j5")
    plans, needless = {key: (stage.plan(key), stage.now_s) for key in keys}, []

    def judge_repair(event: Event) -> None:
        if event["event"] == "replanned":
            key = event["job"]
            if event["cause"] == "plan_broken" and not has_lost_a_pass(stage, key, *plans[key]):
                needless.append((key, event["t"]))
            plans[key] = stage.plan(key), stage.now_s

    stage.listeners.append(judge_repair)
    for _ in range(120):
        stage.strike("pause", *stage.world.fleet.sites, for_s=25)
        stage.run(30)
    assert needless == []
    assert stage.keeps_every_promise().figures["delivered"] == 6


def test_a_lagging_station_whose_passes_fail_keeps_the_steps_whose_inputs_have_landed(tmp_path: Path) -> None:
    stage, join = merging_on_the_ground(tmp_path)
    landed_s = max(hop.end_s for _, hop in passes_of(stage, stage.plan("a")))
    lag_again_and_again(stage, int(landed_s - stage.now_s) // 30 + 2)
    for witness in stage.world.fleet.satellites[:2]:
        missed = MissedContact(join.node, stage.now_s)
        stage.downlink(Telemetry(witness.name, 0, stage.now_s, (), (missed,)))
    assert join.node in stage.ground_control.state.detector.down and not stage.all("delivered")
    lag_again_and_again(stage, 30)
    assert stage.all("delivered") and not stage.all("failure", kind="plan_broken")


@pytest.mark.parametrize("kind", ["reboot", "dropout"])
def test_a_station_that_fails_while_the_sites_lag_is_not_waited_for(tmp_path: Path, kind: Kind) -> None:
    stage, join = merging_on_the_ground(tmp_path)
    stage.inject(Fault(join.start_s + 5, kind, join.node, for_s=4 * 3600))
    lag_again_and_again(stage, int(join.start_s + 900 - stage.now_s) // 30)
    assert stage.all("replanned", cause="plan_broken")


def test_a_station_that_fails_with_a_late_piece_while_the_sites_lag_is_not_waited_for(tmp_path: Path) -> None:
    stage, join = merging_on_the_ground(tmp_path)
    fleet, plan = stage.world.fleet, stage.plan("a")
    sender, end_s = max(
        (
            (before.to, hop.end_s)
            for transfer in plan.transfers
            for before, hop in pairwise(transfer.route)
            if fleet.is_station(before.to) and hop.to == join.node
        ),
        key=lambda pair: pair[1],
    )
    with patch.object(Backhaul, "carry"):
        lag_again_and_again(stage, int(end_s - stage.now_s) // 30 + 8)
        assert not stage.all("replanned", cause="plan_broken")
        stage.strike("dropout", sender, for_s=4 * 3600)
        lag_again_and_again(stage, 30)
    assert stage.all("replanned", cause="plan_broken")


def test_a_line_that_has_no_idle_time_while_the_sites_lag_gets_its_repair_before_the_deadline(
    tmp_path: Path,
) -> None:
    stage, _ = merging_on_the_ground(tmp_path)
    plan, due_s = stage.plan("a"), stage.record("a").due_s
    with patch.object(Backhaul, "carry"):
        lag_again_and_again(stage, int(plan.delivery_s - stage.now_s) // 30 + 80)
    assert stage.all("replanned", cause="plan_broken")
    stage.run(due_s - stage.now_s)
    assert stage.all("delivered")


def test_a_station_that_sends_a_product_on_after_its_job_has_ended_keeps_nothing_of_it(
    tmp_path: Path,
) -> None:
    stage, join = merging_on_the_ground(tmp_path, "ground-outpost")
    station, answer = stage.world.machines[join.node].core, Future[bool]()
    product = stage.plan("a").tasks[-1].output
    with patch.object(station.products, "is_kept_twice", lambda *_: answer):
        stage.until("delivered")
        stage.run(5)
        assert "a" in station.store.jobs
        with patch.object(
            stage.ground_control.sequencer.jobs, "may_tell_end", return_value=False
        ):  # Word is lost.
            station.handle(Resend("a", sites=stage.world.fleet.sites))
            stage.run(60)
    assert station.custody.copies.has_copied(product)
    answer.resolve(True)
    assert not station.custody.copies.has_copied(product)
    stage.keeps_every_promise()


def test_the_record_shows_the_bytes_that_a_download_takes_over_the_lines(tmp_path: Path) -> None:
    stage, _ = merging_on_the_ground(tmp_path)
    stage.until("delivered")
    stage.run(3600)
    delivery, before = stage.record("a").delivery, len(stage.all("relayed"))
    site = min(set(stage.world.fleet.sites) - set(delivery.sites))
    assert stage.ask(site, "product", "a").code == 200
    assert sum(part["size_mb"] for part in stage.all("relayed")[before:]) == pytest.approx(delivery.size_mb)
    stage.keeps_every_promise()
