"""A fleet hears from, and reads the records of, a release that has more fields and more kinds of message."""

from pathlib import Path
from typing import Any

import pytest
from msgspec import Struct
from msgspec.structs import replace

from overfly.dtn.signatures import satellite_key
from overfly.dtn.wire.bundles import Codec, WireError
from overfly.ground.network import messages as msg
from overfly.ground.records.schema import JOB, LIVE, decode_live
from overfly.model import codec
from overfly.model.codec import encode_bare
from overfly.model.messaging.bundles import DataBundle
from overfly.simulation.machine import Machine
from overfly.simulation.records import Cluster
from tests.dtn.samples import FLEET, A, B, control_bundle, data_bundle
from tests.fleets import small
from tests.model.later import NEW, additions, later
from tests.simulation.stage import Stage, chain, diamond


class Rekey(msg.Request, frozen=True):
    key: bytes


class Gossip(codec.Message, frozen=True):
    station: str
    news: str


class Sleep(codec.Message, frozen=True, tag=99):
    until_s: float


def test_a_job_is_repaired_and_delivered_though_all_that_is_sent_or_stored_has_further_fields(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def signing_key(machine: Machine) -> bytes:
        return bytes(32) if small().is_station(machine.name) else satellite_key(bytes(32), machine.name)

    monkeypatch.setattr(Machine, "signing_key", property(signing_key))
    monkeypatch.setattr(codec, "encode_bare", lambda value: encode_bare(later(value)))
    stage = Stage(tmp_path, diamond())
    stage.strike("reboot", stage.until("captured")["node"], stage.leader(), for_s=300)
    stage.keeps_every_promise()
    assert stage.record("a").status == "delivered" and additions(stage.record("a")) > 1
    assert not stage.all("rejected") and not stage.all("failure", kind="crash")


def test_a_leader_keeps_the_unknown_fields_of_the_records_that_it_rewrites(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    lost = stage.until("captured")["node"]
    stage.strike("reboot", *stage.world.fleet.sites, for_s=60)
    stage.run(30)
    records, live = stage.world.cluster, decode_live(stage.world.cluster.get(LIVE + "a").value)
    written = {JOB + "a": stage.record("a"), LIVE + "a": live}
    Cluster.commit(records, {}, {key: codec.encode(later(value)) for key, value in written.items()}, ())
    stage.strike("dropout", lost)
    stage.until("replanned")
    rewritten = codec.decode(records.get(LIVE + "a").value, Any)
    assert rewritten["plan"]["revision"] > live.plan.revision
    assert rewritten["added_later"] == NEW and additions(rewritten["job"]) == 1 + len(live.job.steps)

    stage.until("delivered")
    stage.run(4 * 3600)
    assert records.get(JOB + "a") is None
    assert additions(stage.ask(stage.leader(), "status", "a").record) == 1


@pytest.mark.parametrize("bundle", [data_bundle(), control_bundle()])
def test_a_relay_passes_unknown_fields_on(bundle: Any) -> None:
    def widened(value: Struct) -> Any:
        return codec.decode(codec.encode(later(value)), type(value))

    def parts(bundle: Any) -> object:
        return (bundle.piece, bundle.source_route) if isinstance(bundle, DataBundle) else bundle

    if isinstance(bundle, DataBundle):
        bundle = replace(bundle, piece=widened(bundle.piece), source_route=widened(bundle.source_route))
    else:
        bundle = widened(bundle)
    relayed = Codec(FLEET, B).decode(Codec(FLEET, A).encode(bundle, B, 60))
    arrived = Codec(FLEET, A).decode(Codec(FLEET, B).encode(relayed, A, 61))
    assert additions(parts(arrived)) >= 2 and encode_bare(parts(arrived)) == encode_bare(parts(bundle))


@pytest.mark.parametrize("part", ["piece", "source_route", "envelope"])
def test_a_relay_takes_no_label_whose_unknown_fields_would_fill_its_memory(part: str) -> None:
    def stuffed(value: Struct) -> Any:
        return codec.decode(codec.encode([*later(value), bytes(10_000)]), type(value))

    bundle = data_bundle()
    bundle = (
        stuffed(control_bundle())
        if part == "envelope"
        else replace(bundle, **{part: stuffed(getattr(bundle, part))})
    )
    with pytest.raises(WireError, match="unknown fields are too long"):
        Codec(FLEET, B).decode(Codec(FLEET, A).encode(bundle, B, 60))


def test_a_request_of_an_unknown_kind_is_declined_and_any_other_message_is_skipped(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    satellite, leader = stage.until("captured")["node"], stage.leader()
    site = next(site for site in stage.world.fleet.sites if site != leader)
    answer = stage.world.machines[site].core.calls.ask(leader, 60, Rekey, b"")
    for message in (Gossip(site, "none"), msg.Order(Sleep(0))):
        stage.world.terrestrial.tell(site, leader, codec.encode(message))
    stage.world.machines[satellite].core.read_control_bundle(codec.encode(Sleep(9e9)))
    stage.run(5)
    assert answer.result().code == 501
    stage.keeps_every_promise()
    assert stage.record("a").status == "delivered" and not stage.all("rejected")
