"""The records, and the disks of the nodes that remain, may still name a node that has been retired."""

import zlib
from pathlib import Path

from msgspec.structs import replace

from overfly.ground.estimation.outages import key_of
from overfly.ground.records.schema import LIVE, VACATING, decode_live, encode
from overfly.model import codec
from overfly.model.jobs.plan import Hop
from overfly.model.messaging.bundles import SourceRoute
from overfly.model.operations.outage import PlannedOutage
from overfly.simulation.records import Cluster
from tests.simulation.stage import Stage, chain

GONE = "z-999"


def with_one_gone(packed: bytes) -> bytes:
    """Return packed reservations in which the first resource's node has been retired."""
    ids, columns = codec.decode_bare(zlib.decompress(packed), list)
    node = ids[0].partition("/")[0]
    return zlib.compress(codec.encode_bare(([name.replace(node, GONE) for name in ids], columns)))


def restart_with(stage: Stage, records: dict[str, bytes]) -> None:
    stage.strike("reboot", *stage.world.fleet.sites, for_s=60)
    stage.run(30)
    Cluster.commit(
        stage.world.cluster, {}, records, ()
    )  # This passes by the invariants, which know every node.


def test_a_leader_drops_what_an_ended_job_and_an_outage_say_of_a_retired_satellite(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=40_000))
    stage.until("booked")
    stage.ask(stage.leader(), "cancel", "a")
    stage.run(10)
    packed, outage = stage.world.cluster.get(VACATING + "a").value, PlannedOutage(GONE, 0, 90_000)
    restart_with(stage, {VACATING + "a": with_one_gone(packed), key_of(outage): codec.encode(outage)})
    stage.until("elected")
    assert stage.ask(stage.leader(), "submit", "b", chain("b")).code == 201
    stage.until("delivered", job="b")
    stage.run(3 * 3600)
    assert stage.world.cluster.get(VACATING + "a") is None


def test_no_site_leads_or_crashes_with_a_plan_for_a_retired_satellite(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=40_000))
    stage.until("booked")
    entry = stage.world.cluster.get(LIVE + "a")
    live = decode_live(entry.value)
    reservations = replace(live.plan.reservations, packed=with_one_gone(live.plan.reservations.packed))
    restart_with(
        stage, {entry.key: encode(replace(live, plan=replace(live.plan, reservations=reservations)))}
    )
    assert "earlier bundles" in stage.until("failure", kind="fleet_changed")["reason"]
    restart_with(stage, {entry.key: entry.value})
    assert stage.until("elected")["jobs"] == 1


def test_a_satellite_starts_with_pieces_that_were_on_their_way_to_a_retired_one(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    node = stage.until("captured")["node"]
    stage.run(1)
    store = stage.world.machines[node].core.store
    hop = Hop(GONE, stage.now_s + 200, stage.now_s + 200, stage.now_s + 300)
    for held in store.of_job("a"):
        held.source_routes, held.other_holder = [SourceRoute(node, GONE, (hop,), hop.end_s, 0)], GONE
        store.relabel(held)
    stage.world.machines[node].disk.sync()
    stage.strike("reboot", *stage.world.fleet.sites, for_s=3000)  # No repair replaces those routes.
    stage.strike("reboot", node, for_s=60)
    stage.until("delivered")
