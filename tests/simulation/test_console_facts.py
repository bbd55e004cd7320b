"""What the console is told about hosts, incidents, orders and refusals. These tests need no browser."""

import re
from datetime import timedelta
from pathlib import Path

import pytest
import shapely

from overfly.api.replies import respond
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.codec import decode_json
from overfly.model.jobs.expiry import ExpiryChange, Horizon
from overfly.model.jobs.job import ErrorBody, Job
from overfly.model.jobs.job_format import job_to_json
from overfly.model.operations.incident import Incidents
from overfly.model.operations.status import FleetTroubles, HostStatus, troubles_in
from overfly.orders.areas import Tile
from overfly.orders.order import Order
from overfly.orders.parts import cut_into_parts, widened
from overfly.orders.recipes import Terms, job_over
from overfly.reports.incident_text import render
from tests.desk.test_clerk import HOUR_S, place, played
from tests.desk.test_edits import ask
from tests.desk.test_lookout import search
from tests.desk.world import World
from tests.simulation.rehearsing import Orderer
from tests.simulation.stage import Stage, chain
from tests.simulation.test_cloud import CLEARS_UP, looks, order, under
from tests.simulation.test_outages import answer
from tests.simulation.test_products_as_inputs import ARCHIVED_S, Reading, reader
from tests.simulation.test_quotas import Services
from tests.simulation.test_slow_hosts import satellites, stall
from tests.simulation.test_status import Cluster

SATELLITES_HOSTS = "odd", "even"


def hosts_after_losing(folder: Path, *lost: str) -> dict[str, HostStatus]:
    """Return the status an hour after these hosts have died."""
    (cluster := Cluster(folder)).run(60)
    cluster.stage.strike("dropout", *(node for node, host in cluster.host_of.items() if host in lost))
    for host in lost:
        del cluster.boot_s[host]
    cluster.run(HOUR_S)
    hosts = {host.name: host for host in answer(cluster.stage, cluster.asked.status.status()).hosts}
    assert {name for name, host in hosts.items() if host.is_silent} == set(lost)
    return hosts


@pytest.mark.parametrize("is_triggered", [True, False])
def test_healthy_stations_are_not_counted_as_down(tmp_path: Path, is_triggered: bool) -> None:
    hosts = hosts_after_losing(tmp_path, *(SATELLITES_HOSTS if is_triggered else ["odd"]))
    assert [node for host in hosts.values() if not host.is_silent for node in host.down or ()] == []


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_dead_host_is_not_said_to_have_no_nodes_down(tmp_path: Path, is_triggered: bool) -> None:
    hosts = hosts_after_losing(tmp_path, *(SATELLITES_HOSTS if is_triggered else ["odd"]))
    assert hosts["odd"].down == hosts["odd"].nodes


@pytest.mark.parametrize("is_triggered", [True, False])
def test_cloud_makes_no_unexplained_incident(tmp_path: Path, is_triggered: bool) -> None:
    stage = under(tmp_path, CLEARS_UP if is_triggered else dict.fromkeys(CLEARS_UP, 0), order())
    stage.run(4 * HOUR_S)
    assert stage.all("captured") and bool(looks(stage)) == is_triggered
    assert [(it.about, it.failures) for it in stage.incidents() if it.kind == "unexplained"] == []


@pytest.mark.parametrize("is_triggered", [True, False])
@played
async def test_an_order_whose_one_job_is_cancelled_is_cancelled(is_triggered: bool) -> None:
    await place(world := World(), "port", 1)
    while not world.latest:
        assert world.now_s < HOUR_S
        await world.play(10)
    ((key, change),) = world.latest.items()
    assert not change.job.ended
    if is_triggered:
        await world.cancel(key, "ada", "ada")
    else:
        await ask(world, "DELETE", "/v1/orders/port")
    await world.play(HOUR_S)
    (placed,) = world.books.all(Order)
    assert [part.status for part in placed.parts] == ["cancelled"]
    assert placed.status == "cancelled"


def refusal_of(stage: Stage, job: Job) -> ErrorBody:
    refused = stage.ask(stage.leader(), "quote", job.key, job_to_json(job))
    assert refused.code == 409
    return decode_json(respond(refused).body, ErrorBody)


@played
async def test_a_refused_order_s_quote_offers_a_deadline(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def quote(job: Job, _: Principal) -> ErrorBody:
        refusals.append(refusal_of(stage, job))
        return refusals[-1]

    stage, world, refusals = Stage(tmp_path, chain()), World(), list[ErrorBody]()
    stage.until("booked")
    monkeypatch.setattr(world, "quote", quote)
    asked = {"recipe": "mosaic", "area": [23.6, 37.9, 23.7, 38], "deadline_s": 120}
    quoted = (await ask(world, "POST", "/v1/order-quotes", **asked)).json()
    (part,) = quoted["parts"]
    assert part["reason"] == refusals[-1].reason and (fits_s := refusals[-1].earliest_deadline_s)
    assert fits_s in (*quoted.values(), *part.values())
    assert quoted["earliest_deadline_s"] == part["earliest_deadline_s"] and part["would_fail"]


def test_a_window_at_night_gets_no_advice_that_the_order_already_follows(tmp_path: Path) -> None:
    (stage := Stage(tmp_path, chain())).until("booked")
    evening = stage.world.fleet.epoch + timedelta(days=2, hours=20)
    terms = Terms(key="athens", deadline_s=3 * HOUR_S, window=(evening, evening + timedelta(hours=3)))
    job = job_over([Tile(38, 23.6)], "mosaic", terms)
    assert job.start == "when_possible"
    reason = refusal_of(stage, job).reason
    assert "when_possible" not in reason and "it is night there" in reason


def test_the_polar_night_is_named(tmp_path: Path) -> None:
    (stage := Stage(tmp_path, chain())).until("booked")
    assert "polar night" in refusal_of(stage, job_over([Tile(82, 15)], "mosaic", Terms(key="north"))).reason


def test_parts_that_one_overflight_has_no_room_for_are_not_sent_to_a_later_one(tmp_path: Path) -> None:
    (stage := Stage(tmp_path, chain())).until("booked")
    cuts = cut_into_parts(widened([shapely.LineString([(20, 0), (22, 0)])], 100))
    _, chosen = search(stage.world.fleet, [tile for cut in cuts for tile in cut.tiles], limit=2).opportunities
    assert chosen.share_in_view == 1
    terms = Terms(opportunity=chosen.id, min_sun_elevation_deg=None).within_opportunity()
    placed = Orderer(stage, FIRST_OPERATOR, cuts, terms).place()
    assert placed.status == "partly_delivered"
    assert all("no room for all" in part.reason for part in placed.parts if part.status == "failed")


def test_the_incidents_call_no_station_down_that_is_heard(tmp_path: Path) -> None:
    (stage := Stage(tmp_path, chain(), shape="dense")).until("delivered")
    fleet = stage.world.fleet
    stage.strike("dropout", *(it.name for it in fleet.satellites), dead := fleet.stations[-1].name)
    stage.run(HOUR_S)
    body = answer(stage, stage.world.machines[stage.leader()].core.operators.incidents(500, None, None)).body
    text = render(decode_json(body, Incidents), fleet.epoch, in_full=False)
    assert re.findall(r"(\S+) is down", text) == [dead] and "is up, but its contacts fail" in text


def test_the_troubles_count_a_dead_station_and_then_those_without_contacts(tmp_path: Path) -> None:
    def troubles() -> FleetTroubles:
        return troubles_in(answer(cluster.stage, cluster.asked.status.status()))

    (cluster := Cluster(tmp_path)).run(60)
    assert troubles() == FleetTroubles(0, 0, False)
    cluster.stage.strike(
        "dropout", next(it.name for it in cluster.stage.world.fleet.stations if not it.control)
    )
    cluster.run(HOUR_S)
    assert troubles() == FleetTroubles(1, 0, False)
    cluster.stage.strike("dropout", *(it.name for it in cluster.stage.world.fleet.satellites))
    for host in SATELLITES_HOSTS:
        del cluster.boot_s[host]
    cluster.run(2 * HOUR_S)
    assert troubles().stations_without_contacts


def test_every_site_tells_that_the_fleet_is_too_slow_to_admit_jobs(tmp_path: Path) -> None:
    stall(stage := Services(tmp_path), satellites(stage), 20, 60, 40)
    for site in stage.world.fleet.sites:
        assert troubles_in(answer(stage, stage.world.machines[site].core.status.status())).is_too_slow


def test_the_horizon_names_a_spared_product_only_to_those_who_may_see_it(tmp_path: Path) -> None:
    def horizon_for(who: Principal) -> Horizon:
        return stage.call(lambda core: core.expiry.horizon(who))

    stage = Reading(tmp_path, reader("west", not_before_s=2 * HOUR_S), at_s=ARCHIVED_S)
    stage.until("booked", job="joined")
    stage.call(lambda core: core.expiry.change(ExpiryChange(products_days=1 / 24), FIRST_OPERATOR))
    stage.run(HOUR_S)
    own, others = horizon_for(FIRST_OPERATOR), horizon_for(Principal("eve", "analyst"))
    assert (own.spared, others.spared) == ({"west"}, set())
    assert others.products_s > stage.record("east").ended_s
