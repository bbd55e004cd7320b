"""What the console is told about hosts, incidents, orders and refusals is misleading. These tests need no browser."""

from datetime import timedelta
from pathlib import Path

import pytest

from overfly.api.replies import respond
from overfly.model.calls.principal import Principal
from overfly.model.codec import decode_json
from overfly.model.jobs.job import ErrorBody, Job
from overfly.model.jobs.job_format import job_to_json
from overfly.model.operations.status import HostStatus
from overfly.orders.areas import Tile
from overfly.orders.order import Order
from overfly.orders.recipes import Terms, job_over
from tests.desk.test_clerk import HOUR_S, place, played
from tests.desk.test_edits import ask
from tests.desk.world import World
from tests.known_issues.marks import known_issue, known_issue_with_control, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_cloud import CLEARS_UP, looks, order, under
from tests.simulation.test_outages import answer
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


@known_issue_with_control("a station is blamed for missing satellites whose hosts are silent")
def test_healthy_stations_are_not_counted_as_down(tmp_path: Path, is_triggered: bool) -> None:
    hosts = hosts_after_losing(tmp_path, *(SATELLITES_HOSTS if is_triggered else ["odd"]))
    with promised():
        assert [node for host in hosts.values() if not host.is_silent for node in host.down or ()] == []


@known_issue_with_control("the contacts that its satellites miss are blamed on the stations")
def test_a_dead_host_is_not_said_to_have_no_nodes_down(tmp_path: Path, is_triggered: bool) -> None:
    hosts = hosts_after_losing(tmp_path, *(SATELLITES_HOSTS if is_triggered else ["odd"]))
    with promised():
        assert hosts["odd"].down != ()


@known_issue_with_control("the step that waited for a cloudy capture is reported as dropped, with no cause")
def test_cloud_makes_no_unexplained_incident(tmp_path: Path, is_triggered: bool) -> None:
    stage = under(tmp_path, CLEARS_UP if is_triggered else dict.fromkeys(CLEARS_UP, 0), order())
    stage.run(4 * HOUR_S)
    assert stage.all("captured") and bool(looks(stage)) == is_triggered
    with promised():
        assert [(it.about, it.failures) for it in stage.incidents() if it.kind == "unexplained"] == []


@known_issue_with_control("an order counts as cancelled only if the order itself was")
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
    with promised():
        assert placed.status == "cancelled"


def refusal_of(stage: Stage, job: Job) -> ErrorBody:
    refused = stage.ask(stage.leader(), "quote", job.key, job_to_json(job))
    assert refused.code == 409
    return decode_json(respond(refused).body, ErrorBody)


@known_issue("an order's quote has no field for the deadline that would fit")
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
    with promised():
        assert fits_s in (*quoted.values(), *part.values())


@known_issue("a window without daylight is taken for one that opens after the deadline")
def test_a_window_at_night_gets_no_advice_that_the_order_already_follows(tmp_path: Path) -> None:
    (stage := Stage(tmp_path, chain())).until("booked")
    evening = stage.world.fleet.epoch + timedelta(days=2, hours=20)
    terms = Terms(key="athens", deadline_s=3 * HOUR_S, window=(evening, evening + timedelta(hours=3)))
    job = job_over([Tile(38, 23.6)], "mosaic", terms)
    assert job.start == "when_possible"
    reason = refusal_of(stage, job).reason
    with promised():
        assert "when_possible" not in reason
