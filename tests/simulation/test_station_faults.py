"""Stations that are cut off or lost while orders go up and products come down."""

from pathlib import Path
from typing import Any

import pytest

from overfly.dtn.index import Held
from overfly.dtn.store import Store
from overfly.workloads.faults import Fault
from tests.simulation.stage import Stage, chain, job


def test_a_new_leader_sends_no_order_through_a_site_that_has_long_been_silent(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    leader = stage.leader()
    silent = next(site for site in stage.world.fleet.sites if site != leader)
    stage.isolate(silent, for_s=20_000)
    # The leader changes during a long pass over that site, so it would be the quickest way up.
    passes = stage.world.contacts.of(silent, stage.now_s + 2000, stage.now_s + 9000)
    stage.run(max(passes, key=lambda contact: contact.end_s - contact.start_s).start_s - stage.now_s)
    stage.strike("dropout", leader)
    leader = stage.until("elected")["node"]
    for lon in range(-180, 180, 45):
        assert stage.ask(leader, "submit", f"at{lon}", chain(f"at{lon}", lon=lon)).code == 201
        assert silent not in stage.plan(f"at{lon}").nodes()


def test_a_job_whose_product_is_down_but_can_get_no_second_copy_fails_in_the_end(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Every site but the leader has a disk that takes no piece, and antennas that hear nothing."""
    stage = Stage(tmp_path, chain(), shape="sites-only")
    stage.until("captured")
    site, take = stage.leader(), Store.take
    others = [other for other in stage.world.fleet.sites if other != site]

    def take_unless_at_another_site(store: Store, *piece: Any) -> Held | None:
        is_refused = any(store is stage.world.machines[other].core.store for other in others)
        return None if is_refused else take(store, *piece)

    monkeypatch.setattr(Store, "take", take_unless_at_another_site)
    stage.strike("blackout", *others)
    stage.until("stored", node=site, step="ortho")
    stage.strike("blackout", site)
    stage.keeps_every_promise()
    assert stage.record("a").status == "failed"


def test_a_product_is_not_delivered_on_the_word_of_a_site_that_has_lost_its_disk_since(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, job("a", ("cap", "capture"), size_mb=100))
    stage.until("captured")
    first, second = stage.world.machines[stage.leader()].core.membership.product_sites("a")[:2]
    stage.run(stage.plan("a").delivery_s - 10 - stage.now_s)
    stage.strike("pause", second, for_s=40)
    stage.until("stored", node=first)
    stage.run(5)  # It has told the leader that it has the product.
    stage.strike("dropout", first, for_s=1)
    stage.until("started", node=first)
    stage.strike("pause", first, for_s=1000)
    stage.until("delivered")
    assert len({event["node"] for event in stage.all("stored")} & set(stage.world.fleet.sites) - {first}) >= 2


def test_the_check_tells_apart_two_partitions_that_begin_together(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    for for_s in (900, 300):
        stage.inject(Fault(100, "isolate", nodes=("punta-arenas",), for_s=for_s))
    stage.keeps_every_promise()


def test_a_cancelled_job_keeps_the_slots_of_pieces_that_a_radio_already_has(tmp_path: Path) -> None:
    stage = Stage(tmp_path, job("j0", ("cap", "capture"), size_mb=1500, deadline_s=20_000), shape="slow")
    stage.until("captured")
    stations = {station.name for station in stage.world.fleet.stations}
    while stage.until("stored")["node"] not in stations:
        pass
    going_down = [s for s in stage.plan("j0").transfers if s.route[0].opens_s <= stage.now_s]
    last_s = max(transfer.arrival_s for transfer in going_down)
    assert last_s > stage.now_s + 60
    assert stage.ask(stage.leader(), "cancel", "j0").code == 200
    stage.run(last_s - 1 - stage.now_s)
    assert stage.plan("j0").reservations


def test_a_partition_that_sets_a_job_back_is_blamed_on_the_leaders_side_too(tmp_path: Path) -> None:
    """The leader cannot tell which side was cut off, and here it is its own."""
    stage = Stage(tmp_path, chain(deadline_s=700), shape="five-sites")
    stage.until("captured")
    landings, leader = {transfer.destination for transfer in stage.plan("a").transfers}, stage.leader()
    others = [site for site in stage.world.fleet.sites if site not in {leader, *landings}]
    assert leader not in landings
    stage.isolate(leader, *others[:2], for_s=7200)
    assert leader in stage.until("failure", jobs=["a"])["about"]
    stage.keeps_every_promise()


def test_a_partition_that_may_have_kept_a_client_waiting_is_blamed_on_both_sides(tmp_path: Path) -> None:
    """Counted from a try that was lost as the partition began, `b` would be late, and `c` would have time to spare."""
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    leader = stage.until("booked")["node"]
    *majority, _, other = stage.world.fleet.sites
    stage.isolate(*majority, for_s=600)
    stage.run(700)
    assert stage.ask(leader, "submit", "b", chain("b", deadline_s=1150)).code == 201
    assert {leader, other} <= set(stage.all("failure", jobs=["b"])[0]["about"])
    assert stage.ask(leader, "submit", "c", chain("c", deadline_s=3000)).code == 201
    assert not stage.all("failure", jobs=["c"])
