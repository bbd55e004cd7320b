"""Orders that crowd a place are served from cells, and stay each other's strangers."""

from pathlib import Path

import pytest

from overfly.imaging.camera import tile_bounds
from overfly.imaging.product import describe
from overfly.model.calls.principal import FIRST_OPERATOR, POOL, Principal, Quota
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.model.timeouts import PATIENCE_WALL_S
from overfly.orders.areas import Tile
from overfly.runs.calls import Call
from tests.simulation.pooling import HERE, Crowd
from tests.simulation.reading import Reading, reader
from tests.simulation.stage import chain
from tests.swarm.jobs import Json
from tests.swarm.pooling import EAGER, order

BESIDE = Tile(HERE.lat + 0.01, HERE.lon - 0.01)


def test_overlapping_orders_share_cells_and_each_gets_its_own_ground(tmp_path: Path) -> None:
    stage = Crowd(tmp_path, order("a", HERE), order("b", BESIDE, recipe="change"), order("far", Tile(10, 30)))
    stage.keeps_every_promise()
    assert stage.cells_of("a") == stage.cells_of("b") != []
    assert stage.cells_of("early-0") == stage.cells_of("far") == []
    for key, tile in (("a", HERE), ("b", BESIDE)):
        about = describe(stage.product(key))
        shown, ordered = about.bounds, tile_bounds(tile.lat, tile.lon)
        wide, tall = (shown.east - shown.west) / about.width, (shown.north - shown.south) / about.height
        across = (ordered.west - shown.west) / wide, (shown.east - ordered.east) / wide
        down = (shown.north - ordered.north) / tall, (ordered.south - shown.south) / tall
        assert all(-1e-6 <= pixels_past < 1 for pixels_past in (*across, *down))


def test_no_cell_crosses_a_line_for_an_order_and_its_sites_keep_it(tmp_path: Path) -> None:
    stage = Crowd(tmp_path, order("a", HERE), order("b", BESIDE, not_before_s=600))
    stage.keeps_every_promise()
    [sites] = {frozenset(stage.record(cell).delivery.sites) for cell in stage.cells_of("a")}
    assert len(sites) == 3
    for key in "ab":
        assert {event["step"] for event in stage.all("stored", job=key) if event.get("from")} <= {"mosaic"}
        assert len({event["node"] for event in stage.all("computed", job=key)}) == 1
    stage.run(3 * 3600)
    for cell in stage.cells_of("a"):
        assert not stage.all("relayed", job=cell)
        assert all(stage.world.machines[site].core.products.shelf.has(cell) for site in sites)


@pytest.mark.parametrize("kind", ["dropout", "reboot"])
@pytest.mark.parametrize("place", [0, 1, 2])
def test_cells_do_not_wait_for_one_of_their_sites_that_is_lost(tmp_path: Path, kind: str, place: int) -> None:
    stage = Crowd(tmp_path, order("a", HERE), order("b", BESIDE))
    stage.until("computed", job="cell-1", step="ortho")
    stage.strike(kind, stage.plan("cell-1").sites[place], for_s=4 * 3600)
    figures = stage.keeps_every_promise().figures
    assert (stage.record("a").status, stage.record("b").status, figures["late"]) == ("delivered",) * 2 + (0,)


@pytest.mark.parametrize(
    ("sites", "who", "code", "reason"),
    [
        (["nowhere"], FIRST_OPERATOR, 422, "`sites` names 'nowhere', which is no control site"),
        ("all", FIRST_OPERATOR, 422, "`sites`"),
        (None, Principal("ada", "analyst", quota=Quota()), 409, "no quota counts the copies"),
    ],
)
def test_only_control_sites_can_be_named_and_not_under_a_quota(
    tmp_path: Path, sites: object, who: Principal, code: int, reason: str
) -> None:
    stage = Reading(tmp_path)
    stage.run(400)
    job = order("own", HERE) | {"sites": sites or list(stage.world.fleet.sites)}
    answer = stage.call(lambda core: core.service.submit(job, who))
    assert answer.code == code and reason in answer.reason


def test_a_cell_outlives_the_order_that_first_asked_for_it(tmp_path: Path) -> None:
    stage = Crowd(tmp_path, order("a", HERE), order("b", BESIDE), cancels_s={"a": 500})
    stage.keeps_every_promise()
    assert (stage.record("a").status, stage.record("b").status) == ("cancelled", "delivered")
    assert {stage.record(cell).status for cell in stage.cells_of("a")} == {"delivered"}


def test_cells_are_cancelled_with_their_last_order(tmp_path: Path) -> None:
    stage = Crowd(tmp_path, order("a", HERE), order("b", BESIDE), cancels_s={"a": 500, "b": 600})
    stage.judge()
    assert {stage.record(cell).status for cell in stage.cells_of("a")} == {"cancelled"}
    assert all(stage.record(cell).ended_s >= 600 for cell in stage.cells_of("a"))


def test_orders_are_delivered_once_each_though_the_leader_is_lost_among_their_cells(tmp_path: Path) -> None:
    stage = Crowd(tmp_path, order("a", HERE), order("b", BESIDE))
    stage.until("booked", job="cell-1")
    stage.strike("reboot", stage.leader(), for_s=900)
    stage.keeps_every_promise()
    assert stage.cells_of("a") == stage.cells_of("b") != []


def test_an_order_has_its_own_captures_if_cells_would_miss_its_overflight(tmp_path: Path) -> None:
    stage = Crowd(tmp_path, order("a", HERE), policy=EAGER)
    stage.keeps_every_promise()
    assert stage.record("a").status == "delivered"
    assert not any(record.key.startswith("cell") for record in stage.records())


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_quota_counts_the_captures_of_the_cells_that_a_job_reads(
    tmp_path: Path, has_new_leader: bool
) -> None:
    """A cell captures 1.2 GB, and its product has 0.36."""
    stage, bob = Reading(tmp_path), Principal("bob", "analyst", Quota(capture_gb=2), merges_cells=True)
    stage.until("booked", job="east")
    assert stage.call(lambda core: core.service.submit(chain("cell", not_before_s=3000), POOL)).code == 201
    assert stage.call(lambda core: core.service.submit(reader("cell", key="first"), bob)).code == 201
    if has_new_leader:
        stage.strike("reboot", stage.leader(), for_s=100)
        stage.run(600)
    assert stage.call(lambda core: core.service.submit(reader("cell"), bob)).limit == "capture_gb"


def outlined(op: str | None, lon: float = -140, source: str = "west") -> Json:
    job = reader(source, op=op)
    job["steps"][0]["outline"] = [[[lon, -20], [lon + 0.05, -20], [lon, -19.95]]]
    return job


@pytest.mark.parametrize(
    ("job", "code", "reason"),
    [
        (outlined("change"), 201, None),
        (outlined(None), 422, "a downlink cuts nothing to an `outline`"),
        (outlined("mosaic", lon=-139), 409, "`outline` reaches beyond the tile"),
        (
            outlined("mosaic", source="joined") | {"key": "other"},
            409,
            "does not just capture, mask and rectify",
        ),
    ],
)
def test_only_a_part_of_one_rectified_tile_is_an_outline(
    tmp_path: Path, job: Json, code: int, reason: str | None
) -> None:
    stage = Reading(tmp_path, reader("west", "east"))
    stage.run(400)
    answer = stage.ask(stage.leader(), "submit", "other", job | {"key": "other"})
    assert answer.code == code
    assert reason is None or reason in answer.reason


def test_an_order_that_is_sent_again_after_a_refusal_has_waited_since_its_first_try(tmp_path: Path) -> None:
    """Its second client has not heard the refusal, and does not say how long it has waited."""
    stage, waits_wall_s = Crowd(tmp_path), []

    def refuse(_: str, call: Call) -> Future[Answer | None]:
        waits_wall_s.append(call.waited_wall_s)
        (refusal := Future[Answer | None]()).resolve(Answer(409, is_refusal=True))
        return refusal

    pool, speed = stage._simulation.analysts._pooling, stage.world.timeline.speed
    for gap_wall_s in (0, 5, PATIENCE_WALL_S + 1):
        stage.run(gap_wall_s * speed)
        pool._transport = refuse
        assert pool("", Call("submit", "far", order("far", Tile(10, 30)))).result().code == 409
        pool._transport = stage.world.call
    assert waits_wall_s == pytest.approx([0, 5, 0])
