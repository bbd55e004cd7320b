"""A piece that is left with one holder on the ground soon has another, whatever is lost, slow or down."""

from collections import Counter
from functools import partial
from pathlib import Path

import pytest

from overfly.audit.custody import ON_GROUND_S
from overfly.ground.network import messages as msg
from overfly.ground.network.stations import sites_for_pieces
from overfly.model.messaging.bundles import Piece
from overfly.runtime.node.ports import store_deadline_s
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.machine import Machine
from overfly.simulation.terrestrial import Terrestrial
from tests.pieces import cut
from tests.simulation.stage import Stage, chain, job
from tests.swarm.uneven import slow_down_disks


def with_a_waiting_job(folder: Path) -> Stage:
    stage = Stage(folder, chain(not_before_s=20_000, deadline_s=43_200), shape="dense")
    stage.until("booked")
    return stage


def pieces_of(stage: Stage, count: int = 1) -> list[tuple[Piece, bytes]]:
    return cut(stage.plan("a").tasks[0].output, bytes(count), count, 10 * count, {}, 9e4)


def land(stage: Stage, station: str, count: int = 1) -> None:
    """Have some pieces come down at `station` from a satellite that then has them no more."""
    core = stage.world.machines[station].core
    for piece, data in pieces_of(stage, count):
        core.arrived(core.store.take(piece, data, "s-000"))


def store_nothing(stage: Stage, site: str) -> None:
    """Have a site go on as usual, but get no piece onto its disk."""
    stage.run(60)
    stage.world.machines[site].core.store.rations.allows = lambda *_: False


def sites_of_the_job(stage: Stage) -> list[str]:
    return sites_for_pieces(stage.world.machines[stage.leader()].core.membership, "a")


@pytest.mark.parametrize("is_slow", [True, False])
def test_the_only_site_that_runs_gives_a_plain_station_the_second_copy_of_a_piece(
    tmp_path: Path, is_slow: bool
) -> None:
    stage = with_a_waiting_job(tmp_path)
    holder, lost, slow = stage.world.fleet.sites
    stage.strike("dropout", lost)
    if is_slow:
        stage.lag(slow, 2 * ON_GROUND_S)
    stage.run(120)
    land(stage, holder)
    stage.run(ON_GROUND_S)
    assert len(stage.holders("a", "cap")) == 2


def test_a_piece_that_is_lost_on_its_way_to_a_site_is_offered_until_one_has_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The first message of each kind about it is lost."""
    sent, tell = Counter[str](), Terrestrial.tell

    def tell_or_lose(network: Terrestrial, sender: str, station: str, encoded: bytes) -> None:
        sent[kind := type(msg.decode(encoded)).__name__] += 1
        if sent[kind] > 1 or kind not in ("Forward", "OfferLone", "FetchLone", "Keeping"):
            tell(network, sender, station, encoded)

    monkeypatch.setattr(Terrestrial, "tell", tell_or_lose)
    stage = with_a_waiting_job(tmp_path)
    stage.run(60)
    land(stage, sites_of_the_job(stage)[0])
    stage.run(ON_GROUND_S / 2)
    assert len(stage.holders("a", "cap")) == 2
    stage.run(2 * ON_GROUND_S)
    assert len(stage.holders("a", "cap")) == 2 and sent["Keeping"] > 1


def test_a_piece_goes_to_a_third_site_if_the_second_is_heard_but_stores_nothing(tmp_path: Path) -> None:
    stage = with_a_waiting_job(tmp_path)
    holder, slow, third = sites_of_the_job(stage)
    store_nothing(stage, slow)
    land(stage, holder, 5)
    stage.run(ON_GROUND_S * 2 / 3)
    assert stage.holders_by_piece(stage.plan("a").tasks[0].output, 5) == [{holder, third}] * 5


def test_a_plain_station_can_neither_fetch_nor_vouch_for_a_piece_that_it_was_not_offered(
    tmp_path: Path,
) -> None:
    stage = with_a_waiting_job(tmp_path)
    holder, slow, third = sites_of_the_job(stage)
    plain, output = stage.world.machines["puertollano"].core, stage.plan("a").tasks[0].output
    store_nothing(stage, slow)
    land(stage, holder)
    for _ in range(40):
        plain.tell(holder, msg.Keeping("puertollano", output, (0,), stage.now_s))
        answer = plain.calls.ask(holder, 1, msg.FetchLone, output, (0,))
        stage.run(30)
        assert answer.result().code == 404
    assert stage.holders("a", "cap") == {holder, third}


def count_syncs(machine: Machine, sync_s: float = 0) -> list[float]:
    """Return a list that gets the time of each sync which has anything to write. Each takes `sync_s`."""
    synced_s, disk = list[float](), machine.disk

    def sync() -> None:
        if disk._undo:
            synced_s.append(machine.now())
            machine._timeline.now_s += sync_s
        MemoryDisk.sync(disk)

    disk.sync = sync
    return synced_s


def test_the_pieces_that_have_waited_for_a_busy_site_share_one_sync(tmp_path: Path) -> None:
    stage = with_a_waiting_job(tmp_path)
    holder, busy, _ = sites_of_the_job(stage)
    stage.run(60)
    synced_s = count_syncs(stage.world.machines[busy])
    stage.lag(busy, 10)
    land(stage, holder, 20)
    stage.run(15)
    assert len(stage.all("stored", node=busy)) == 20 and len(synced_s) == 1


@pytest.mark.parametrize(("sync_s", "syncs"), [(0, 1), (31, 3)], ids=["in time", "too late at first"])
def test_the_pieces_that_a_site_fetches_share_their_syncs(tmp_path: Path, sync_s: float, syncs: int) -> None:
    stage = with_a_waiting_job(tmp_path)
    holder, site, _ = (stage.world.machines[name] for name in sites_of_the_job(stage))
    stage.run(60)
    pieces = pieces_of(stage, 20)
    holder.core.store.take_all((piece, data, "s-000") for piece, data in pieces)
    synced_s, site.store_deadline_s = count_syncs(site, sync_s), partial(store_deadline_s, site)
    holder.core.tell(site.name, msg.Offer(holder.name, pieces[0][0].output, tuple(range(20))))
    stage.until("stored", node=site.name)
    assert len(stage.all("stored", node=site.name)) == 20 and len(synced_s) == syncs


class SlowDisks(Stage):
    sync_s = 0.0

    def prepare(self) -> None:
        slow_down_disks(self.world, lambda _: self.sync_s)


@pytest.mark.parametrize("sync_s", [30, 0])
def test_a_piece_that_has_lost_its_copy_in_orbit_soon_has_another_though_disks_are_slow(
    tmp_path: Path, sync_s: float
) -> None:
    jobs = (job(f"j{i}", ("cap", "capture"), size_mb=6000, deadline_s=43_200, lon=i - 140) for i in range(10))
    stage = SlowDisks(tmp_path, *jobs, shape="dense")
    stage.until("booked")
    stage.sync_s = sync_s
    stage.run(1500)
    fleet = stage.world.fleet
    in_orbit = {
        name for i in range(10) for name in stage.holders(f"j{i}", "cap") if not fleet.is_station(name)
    }
    stage.strike("dropout", *sorted(in_orbit), for_s=600)
    problems = stage.judge().problems
    assert not [problem for problem in problems if problem.startswith("promise-2.second-copy")]
