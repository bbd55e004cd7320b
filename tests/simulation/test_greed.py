"""A member that has been taken over sends more than a node can hold. That may cost a job, but never the node."""

import io
import math
from pathlib import Path

import numpy as np
import pytest
import tifffile
from msgspec.structs import replace

from overfly.dtn import forwarding, rations
from overfly.dtn.store import Store
from overfly.dtn.wire.bundles import Codec, WireError
from overfly.ground import computing, station
from overfly.ground.network import messages as msg
from overfly.ground.network import outbox
from overfly.ground.products import transfer
from overfly.ground.turns import LOOKUPS_AT_ONCE
from overfly.imaging import encoding
from overfly.imaging.imager import Imager
from overfly.imaging.product import smallest_image
from overfly.imaging.raster import Shot
from overfly.model.errors import InputError, OverflyError
from overfly.model.future import Future
from overfly.model.identity import JobId
from overfly.model.jobs.plan import Hop, Output
from overfly.model.messaging.bundles import ControlBundle, DataBundle, Piece, SourceRoute
from overfly.model.ports import PIECES, UNCLAIMED, Room
from overfly.simulation.machine import Machine
from tests.fleets import small
from tests.pieces import cut
from tests.simulation.stage import Stage, chain
from tests.simulation.test_senders import PRODUCT, say, under_way

MB = 1_000_000


def made_up(job: str, attempt: int, data: bytes, step: str = "ortho") -> tuple[Piece, bytes]:
    """A piece of a product that is said to take no room at all."""
    return cut(Output(job, step, attempt), data, 1, 0, {step: attempt}, math.inf, is_product=True)[0]


def on_disk(machine: Machine) -> int:
    places = [(bucket, key) for bucket in (PIECES, UNCLAIMED) for key, _ in machine.disk.labels(bucket)]
    return sum(len(machine.disk.get(*place)) for place in places)


@pytest.fixture
def small_disks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(rations, "ALLOWANCE_BYTES", 0)
    monkeypatch.setattr(Machine, "room", lambda machine: Room(4 * MB - on_disk(machine), math.inf))


@pytest.mark.usefixtures("small_disks")
@pytest.mark.parametrize("shape", ["five-sites", "ground"])
def test_made_up_pieces_leave_half_of_every_disk_and_keep_no_job_out(tmp_path: Path, shape: str) -> None:
    stage, plain = under_way(tmp_path, shape)
    fleet, machines = stage.world.fleet, stage.world.machines
    for restart in range(3):
        for number, size_bytes in enumerate([MB // 4] * 20 + [1000] * 120):
            forward = msg.Forward(plain, *made_up(f"x{restart}-{number}", 1, bytes(size_bytes)))
            for to in fleet.stations:
                say(stage, plain, to.name, forward)
        stage.run(30)
        stage.strike("reboot", fleet.sites[-1], for_s=60)
        stage.run(100)
    assert all(1.5 * MB < on_disk(machines[to.name]) < 2.2 * MB for to in fleet.stations)
    assert stage.all("rejected", service="store", caller=plain)
    assert stage.ask(stage.leader(), "submit", "b", chain("b")).code == 201
    stage.until("delivered", job="b")
    assert stage.all("delivered", job="a") and not stage.all("replanned", job="b")


@pytest.mark.usefixtures("small_disks")
def test_pieces_that_are_put_by_stay_charged_and_replace_no_good_one(tmp_path: Path) -> None:
    machine = Stage(tmp_path, chain()).world.machines["oregon"]
    first = made_up("a", 1, b"the real product")
    for piece, data in (first, *(made_up("a", attempt, bytes(MB // 4)) for attempt in range(1, 30))):
        store = Store(machine, lambda _: None, on_ground=True)
        store.load()
        store.take(piece, data, "a-000")
        store.put_product_by(JobId("a", 0))
    assert MB < on_disk(machine) < 2.2 * MB
    assert first[1] in [machine.disk.get(UNCLAIMED, key) for key, _ in machine.disk.labels(UNCLAIMED)]

    store.rations.budgets = {"b": MB}
    taken = [store.take(*made_up("b", attempt, bytes(MB // 4)), "a-000") for attempt in range(1, 9)]
    assert sum(held is not None for held in taken) == 3


@pytest.mark.usefixtures("small_disks")
def test_a_satellite_that_refuses_one_senders_pieces_takes_anothers(tmp_path: Path) -> None:
    world = Stage(tmp_path, chain()).world
    machine = world.machines[world.fleet.satellites[0].name]
    for attempt in range(1, 30):
        machine.core.store.take(*made_up("x", attempt, bytes(MB // 4)), "a-001")
    assert MB < on_disk(machine) < 2.2 * MB
    assert machine.core.store.take(*made_up("a", 1, bytes(MB // 4)), "a-002")


def test_empty_pieces_and_repeated_ones_take_only_a_share_of_the_memory(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Machine, "room", lambda _: Room(math.inf, 80 * MB))
    store = Store(Stage(tmp_path, chain()).world.machines["oregon"], lambda _: None)
    long = cut(Output("x", "ortho", 1), b"", 1000, 0, {f"{i:0200}": 1 for i in range(500)}, math.inf)
    taken = [store.take(piece, data, "a-001") for piece, data in long]
    assert taken[0] and not taken[-1]
    store.release_job(JobId("x", 0))
    assert store.take(*long[0], "a-001")

    onward = SourceRoute("a-002", "oregon", (Hop("oregon", 9000, 9000, 9001),), 0, 0)
    taken = [store.take(*made_up("y", 1, bytes(MB)), "a-002", onward) for _ in range(30)]
    assert taken[0] and not taken[-1]


def test_an_output_that_is_said_to_be_small_is_not_read_whole_if_it_is_not(tmp_path: Path) -> None:
    store, output = (
        Store(Stage(tmp_path, chain()).world.machines["oregon"], lambda _: None),
        Output("x", "cap", 1),
    )
    for piece, data in cut(output, bytes(600 * MB), 30, 0, {"cap": 1}, math.inf):
        store.take(piece, data, "a-000")
    assert store.label(output) and store.read_whole(output) is None


@pytest.mark.parametrize("lie", ["label", "bytes"])
def test_a_step_whose_input_is_far_larger_than_planned_fails_its_job_and_no_node(
    tmp_path: Path, lie: str
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    mask = next(task for task in stage.plan("a").tasks if task.op == "cloud_mask")
    stage.until("ordered", node=mask.node)
    capture = Imager(small()).capture(Shot("a-001", -20, -140, 60, 12, 80), 1200, product=False)
    size_mb, data = (1e12, capture) if lie == "label" else (1200, capture + bytes(70 * MB))
    core = stage.world.machines[mask.node].core
    [(piece, data)] = cut(mask.inputs[0], data, 1, size_mb, {"cap": 1}, math.inf)
    core.arrived(core.store.take(piece, data, "a-001"))
    core.store.used_mb = 0
    core.store.add = lambda _: []  # The real capture does not take its place.
    assert "far larger" in stage.until("failed")["reason"]


def test_a_small_header_cannot_make_a_step_take_any_amount_of_memory() -> None:
    imager = Imager(small())
    raster = encoding.decode(imager.capture(Shot("a-001", 38, 23.6, 60, 12, 80), 1200, product=False))
    sliver = replace(raster, area=replace(raster.area, south=0, north=1e-24))
    with pytest.raises(OverflyError, match="MB of memory"):
        imager.compute("mosaic", [encoding.encode(sliver, b"")], 1200, product=False)


def test_a_quick_look_unpacks_no_huge_image() -> None:
    tifffile.imwrite(product := io.BytesIO(), np.zeros((6000, 6000), np.uint8), compression="zlib")
    with pytest.raises(InputError, match="not small"):
        smallest_image(product.getvalue())


def test_a_label_cannot_have_any_length() -> None:
    piece, data = made_up("a", 1, b"")
    route = SourceRoute("a-000", "oregon", (Hop("oregon", 0, 0, 0),), 0, 0)
    for bundle in (
        DataBundle(replace(piece, lineage={str(i): 1 for i in range(500)} | piece.lineage), route, data, 1),
        DataBundle(piece, replace(route, route=route.route * 501), data, 1),
        ControlBundle("a-000", "ground", 9000, b"", route.route, ("a-001",) * 501),
    ):
        with pytest.raises(WireError, match=r"more steps|too long"):
            Codec(small(), "oregon").decode(Codec(small(), "a-000").encode(bundle, "oregon", 0))


def test_messages_that_wait_have_a_limit_in_bytes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    for module in (forwarding, outbox):
        monkeypatch.setattr(module, "WAITING_BYTES", 3 * MB)
    stage = Stage(tmp_path, chain())
    stage.run(1)
    core = stage.world.machines["oregon"].core
    assert core.membership.leader is None
    for _ in range(10):
        core.forwarder.forward(
            ControlBundle("a-000", "a-001", 9999, bytes(MB), (Hop("a-001", 9000, 9000, 9001),))
        )
        core.read_control_bundle(bytes(MB))
    assert len(core.forwarder.waiting) == 3
    handled, hear = [], station.StationCore.hear
    monkeypatch.setattr(station.StationCore, "hear", lambda *a: (handled.append(len(a[2])), hear(*a)))
    stage.run(600)
    assert 0 < sum(size for size in handled if size > MB) <= 3 * MB


def test_a_station_keeps_only_so_many_made_up_jobs_and_any_real_one(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(rations, "MAX_JOBS", 8)
    stage, plain = under_way(tmp_path)
    stations = [stage.world.machines[to.name] for to in stage.world.fleet.stations]
    for number in range(30):
        for machine in stations:
            say(stage, plain, machine.name, msg.Forward(plain, *made_up(f"x{number}", 1, b"")))
    stage.until("delivered", job="a")
    assert {len(machine.core.store.jobs.keys() - {"a"}) for machine in stations} == {8}


def test_a_flood_of_questions_makes_only_so_many_reads_of_the_records(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, plain = under_way(tmp_path)
    # The reads are kept, since the garbage collector would end one that nothing can answer.
    core, read = stage.world.machines[stage.leader()].core, []
    monkeypatch.setattr(core.registry, "record", lambda _: read.append(Future()) or read[-1])
    for number in range(1000):
        core.hear(plain, msg.encode(msg.StationReport(plain, f"x{number}", stage.now_s, ())))
        core.hear(plain, msg.encode(msg.ReplicateProduct(plain, str(number), f"y{number}", PRODUCT)))
    assert len(read) == 2 * LOOKUPS_AT_ONCE


def test_a_product_that_has_grown_large_is_never_read_whole(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    compute = Imager.compute
    monkeypatch.setattr(
        Imager, "compute", lambda *a, **more: compute(*a, **more) + bytes(20 * MB * more["product"])
    )
    read, read_whole = [], Store.read_whole
    monkeypatch.setattr(Store, "read_whole", lambda *a: read.append(a[1].step) or read_whole(*a))
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    parts = stage.record("a").delivery.parts
    assert read and stage.record("a").delivery.step not in read
    assert parts.size_bytes > 20 * MB and parts.size_bytes / parts.count < 9 * MB


def test_a_site_remembers_only_so_many_offered_pieces(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(transfer, "MAX_OFFERED", 5)
    stage, plain = under_way(tmp_path)
    asked, hear = [], station.StationCore.hear
    monkeypatch.setattr(station.StationCore, "hear", lambda *a: (asked.append(msg.decode(a[2])), hear(*a)))
    say(stage, plain, stage.leader(), msg.Offer(plain, Output("x", "ortho", 1), tuple(range(20))))
    stage.run(100)
    assert sum(len(message.pieces) for message in asked if isinstance(message, msg.FetchPieces)) == 5


def test_a_station_passes_one_piece_on_by_only_so_many_routes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(computing, "MAX_ROUTES", 5)
    stage, plain = under_way(tmp_path, "ground")
    core, site = stage.world.machines[plain].core, stage.leader()
    piece, data = made_up("x", 1, b"", "cap")
    held = core.store.take(piece, data, "a-000")
    for number in range(20):
        route = Hop(plain, 0, 0, 1), Hop(site, 9000, 9000 + number, 9001 + number)
        core.receive("a-000", DataBundle(piece, SourceRoute("a-000", site, route, 0, 0), data, number))
    assert len(held.source_routes) == 5
