"""A lost copy of a product is made again, however busy, slow or lossy the way between the sites is."""

import math
from collections.abc import Callable
from itertools import permutations
from pathlib import Path

import pytest

from overfly.ground.jobs.plan_requests import PlanRequests
from overfly.ground.network import messages as msg
from overfly.ground.network.calls import Calls
from overfly.ground.network.line_queue import Crossing
from overfly.ground.products import store
from overfly.model.fleets import fleet
from overfly.model.future import spawn
from overfly.model.jobs.plan import PlanRequest
from overfly.simulation.machine import Machine
from overfly.simulation.terrestrial import Terrestrial
from overfly.workloads.workload import Submission
from tests.pieces import cut
from tests.simulation.reading import reader
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_readiness import is_ready, until_ready
from tests.swarm.fleets import ALL_SHAPES
from tests.swarm.trial import Trial

HOUR_S = 3600
Loses = Callable[[str, str, msg.Message], bool]


@pytest.fixture
def lost(monkeypatch: pytest.MonkeyPatch) -> list[Loses]:
    """A message between stations is lost if one of these says so of its sender, its receiver and itself."""
    rules: list[Loses] = []
    tell = Terrestrial.tell

    def tell_or_lose(network: Terrestrial, sender: str, station: str, encoded: bytes) -> None:
        if not any(rule(sender, station, msg.decode(encoded)) for rule in rules):
            tell(network, sender, station, encoded)

    monkeypatch.setattr(Terrestrial, "tell", tell_or_lose)
    return rules


class Playing(Stage):
    """A stage for a workload with times of its own."""

    __init__ = Trial.__init__


def products_at(stage: Stage, site: str) -> set[str]:
    products = stage.world.machines[site].core.products
    return {record.key for record in stage.records() if products.shelf.has(record.key)}


def has_bytes(message: msg.Message) -> bool:
    return isinstance(message, msg.Reply) and message.answer.body is not None


def test_lost_products_come_before_new_jobs_on_a_full_line(tmp_path: Path) -> None:
    """A product needs 160 s of a line, and a job is submitted every minute."""
    priorities = ("routine", "urgent")
    jobs = [
        job(f"j{i}", ("cap", "capture"), lon=97 * i % 340 - 170, priority=priorities[i % 2])
        for i in range(230)
    ]
    stage, erased = Stage(tmp_path, *jobs, shape="ground-slow-lines", gap_s=60), "oregon"
    while len(keys := products_at(stage, erased)) < 6:
        stage.until("delivered")
    stage.strike("dropout", erased, for_s=300)
    membership = stage.world.machines[next(s for s in stage.world.fleet.sites if s != erased)].core.membership
    admitted_while_behind = 0
    for _ in range(24):
        was_behind, before = membership.behind_with_repairs(), len(stage.all("booked", revision=1))
        stage.run(300)
        if was_behind and membership.behind_with_repairs():
            admitted_while_behind += len(stage.all("booked", revision=1)) - before
    assert all(sum(key in products_at(stage, site) for site in stage.world.fleet.sites) >= 2 for key in keys)
    assert admitted_while_behind and not stage.all("refused")


def test_lost_products_are_copied_again_though_data_without_slots_fills_the_lines(tmp_path: Path) -> None:
    stage, keys = with_products(tmp_path, "ground-slow-lines", 3)
    sites = stage.world.fleet.sites
    erased = next(site for site in sites if products_at(stage, site))
    for sender, peer in permutations(sites, 2):
        for _ in range(300):
            stage.world.machines[sender].core.line.carry(Crossing(peer, 1000, lambda: True, lambda: None))
    stage.strike("dropout", erased, for_s=300)
    stage.run(HOUR_S)
    assert all(sum(key in products_at(stage, site) for site in sites) >= 2 for key in keys)


def with_booked_lines(folder: Path, monkeypatch: pytest.MonkeyPatch) -> tuple[Stage, list[str], list[str]]:
    """Have urgent readers book the lines for hours. Return the products, and the sites with the fullest first."""
    monkeypatch.setitem(ALL_SHAPES, "narrow", ALL_SHAPES["ground"]._replace(backhaul_mbps=20))
    keys, terms = [f"j{i}" for i in range(10)], {"priority": "urgent", "deadline_s": 4 * HOUR_S}
    jobs = [job(key, ("cap", "capture"), size_mb=600, lon=97 * i % 340 - 170) for i, key in enumerate(keys)]
    readers = [reader(*(keys * 2)[i % 10 :][:3], key=f"r{i}", **terms) for i in range(50)]
    workload = [Submission(200, it) for it in jobs] + [Submission(2 * HOUR_S, it) for it in readers]
    stage = Playing(folder, "narrow", workload)
    stage.run(2 * HOUR_S + 120)
    return stage, keys, sorted(stage.world.fleet.sites, key=lambda site: -len(products_at(stage, site)))


def test_lost_products_take_the_slots_of_jobs_that_have_booked_the_lines_for_hours(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, keys, (erased, *others) = with_booked_lines(tmp_path, monkeypatch)
    stage.strike("dropout", erased, for_s=3 * HOUR_S)
    stage.run(1.5 * HOUR_S)
    assert all(sum(key in products_at(stage, site) for site in others) >= 2 for key in keys)
    taken = stage.all("failure", kind="link_taken")
    assert taken and all(erased in it["about"] for it in taken)
    assert stage.keeps_every_promise().figures["failed"] == 0


def test_a_product_at_one_site_does_not_wait_for_one_that_is_at_two(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, keys, sites = with_booked_lines(tmp_path, monkeypatch)
    stage.strike("dropout", sites[0], for_s=300)
    stage.run(1.5 * HOUR_S)
    assert all(sum(key in products_at(stage, site) for site in sites) >= 2 for key in keys)
    stage.keeps_every_promise()


def test_repairs_are_planned_around_the_time_that_lost_products_will_take(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, _, (erased, *_) = with_booked_lines(tmp_path, monkeypatch)
    stage.strike("dropout", erased, for_s=3 * HOUR_S)
    requests, plan_request = list[PlanRequest](), PlanRequests.plan_request
    monkeypatch.setattr(
        PlanRequests, "plan_request", lambda *a: requests.append(plan_request(*a)) or requests[-1]
    )
    first_taken_s = stage.until("failure", kind="link_taken")["t"]
    stage.until("replanned")
    from_s, until_s = requests[-1].repair_span_s
    assert requests[-1].repair_share == 0.8 and not requests[0].repair_share
    assert first_taken_s <= from_s <= stage.now_s < until_s < stage.now_s + HOUR_S


def test_a_site_that_comes_back_empty_fetches_first_what_no_stand_in_has_copied(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A product needs 160 s of a line, so the stand-ins copy only a few while the site is down."""
    jobs = [job(f"j{i}", ("cap", "capture"), size_mb=600, lon=97 * i % 340 - 170) for i in range(20)]
    monkeypatch.setitem(ALL_SHAPES, "narrow", ALL_SHAPES["ground"]._replace(backhaul_mbps=30))
    stage = Stage(tmp_path, *jobs, shape="narrow")
    stage.run(3 * HOUR_S)
    erased = max(stage.world.fleet.sites, key=lambda site: len(products_at(stage, site)))
    share = products_at(stage, erased)
    stage.strike("dropout", erased, for_s=200)
    stage.until("fault", phase="end")
    back_s = stage.now_s
    stage.run(HOUR_S)
    stored = [it for it in stage.all("stored") if it["job"] in share]
    at_two = {it["job"] for it in stored if it["node"] != erased and back_s - 200 < it["t"]}
    order = [it["job"] in at_two for it in stored if it["node"] == erased and it["t"] > back_s]
    assert order == sorted(order) and len(set(order)) == 2
    assert products_at(stage, erased) == share


def test_a_copy_is_waited_for_as_long_as_its_bytes_keep_coming(
    tmp_path: Path, lost: list[Loses], monkeypatch: pytest.MonkeyPatch
) -> None:
    """It takes an hour to cross, which is half a minute of wall time."""
    stage, late = Stage(tmp_path, chain(), shape="sites-only"), []
    stage.until("archived")
    erased = stage.world.machines[stage.leader()].core.membership.product_sites("a")[0]

    def is_slow(sender: str, station: str, message: msg.Message) -> bool:
        if has_bytes(message) and message.answer.body.startswith(b"II"):
            late.append(sender)
            machine = stage.world.machines[station]
            machine.at(stage.now_s + HOUR_S, lambda: machine.core.hear(sender, msg.encode(message)))
            return True
        return False

    lost.append(is_slow)
    counted = lambda machine, station: int(machine.now()) * (station in late)  # noqa: E731
    monkeypatch.setattr(Machine, "long_bytes_from", counted, raising=False)
    stage.strike("dropout", erased, for_s=1)
    stage.until("stored", node=erased)
    assert len(late) == 1


def test_a_large_product_is_collected_from_a_plain_station_over_a_slow_network(
    tmp_path: Path, lost: list[Loses], monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each piece takes a second of wall time to cross. Only the leader gets that station's heartbeats."""
    monkeypatch.setattr(fleet, "LARGE_REAL_MB", 0)
    stage, late = Stage(tmp_path, job("a", ("cap", "capture"), size_mb=500, lon=-80)), []

    def is_slow(sender: str, station: str, message: msg.Message) -> bool:
        if has_bytes(message) and sender not in stage.world.fleet.sites:
            late.append(station)
            machine = stage.world.machines[station]
            machine.at(stage.now_s + machine.speed, lambda: machine.core.hear(sender, msg.encode(message)))
            return True
        return False

    lost.append(is_slow)
    stage.until("delivered")
    assert set(late) - {stage.leader()}
    stage.keeps_every_promise()


def test_lost_messages_about_one_product_hold_up_no_other(tmp_path: Path, lost: list[Loses]) -> None:
    """The first two answers with each product's bytes are lost."""
    stage = Stage(
        tmp_path, *(chain(f"j{i}", size_mb=100, lon=20 * i - 150) for i in range(15)), shape="sites-only"
    )
    while sum(record.status == "delivered" for record in stage.records()) < 15:
        stage.until("delivered")
        stage.run(1)
    until_ready(stage, *stage.world.fleet.sites)
    erased, answers = "oregon", []
    keys = products_at(stage, erased)

    def is_early_answer(sender: str, station: str, message: msg.Message) -> bool:
        if not (has_bytes(message) and message.answer.body.startswith(b"II")):
            return False
        answers.append(message.answer.body)
        return answers.count(message.answer.body) <= 2

    lost.append(is_early_answer)
    stage.strike("dropout", erased, for_s=1)
    stage.run(1800)
    assert len(keys) == 15 and products_at(stage, erased) == keys


def test_a_site_that_hears_no_other_is_not_ready(tmp_path: Path, lost: list[Loses]) -> None:
    """It leads and can read the records, but for all that it knows, its product is on one disk."""
    stage = Stage(tmp_path, chain(), shape="sites-only")
    stage.until("delivered")
    stage.run(600)
    site = stage.leader()
    products = stage.world.machines[site].core.products
    delivery = stage.record("a").delivery
    holder = next(other for other in stage.world.fleet.sites if "a" in products_at(stage, other))
    if holder != site and not products.shelf.has("a"):
        stage.world.machines[site].core.handle(msg.ReplicateProduct(holder, "1", "a", delivery))
        stage.until("stored", node=site)
    until_ready(stage, site)
    lost.append(lambda sender, station, _: station == site != sender)
    stage.run(130)
    end_s = stage.now_s + HOUR_S
    while stage.now_s < end_s:
        assert not is_ready(stage, site)
        stage.run(30)


def test_a_product_that_a_site_fetches_for_a_client_keeps_to_the_rate_of_the_line(tmp_path: Path) -> None:
    stage = Stage(tmp_path, job("a", ("cap", "capture")), shape="ground-slow-lines")
    stage.until("archived")
    stage.run(HOUR_S)
    fleet, asked_s = stage.world.fleet, stage.now_s
    site = next(site for site in fleet.sites if not products_at(stage, site))
    assert stage.ask(site, "product", "a").code == 200
    assert math.isclose(stage.now_s - asked_s, fleet.line_s(1200), abs_tol=5) and not products_at(stage, site)


def test_a_product_that_several_clients_want_at_once_crosses_the_line_once(
    tmp_path: Path, lost: list[Loses]
) -> None:
    stage, sent = Stage(tmp_path, job("a", ("cap", "capture")), shape="ground-slow-lines"), []
    stage.until("archived")
    stage.run(HOUR_S)
    site = next(site for site in stage.world.fleet.sites if not products_at(stage, site))
    lost.append(lambda _, station, message: sent.extend([station] * has_bytes(message)))
    fetcher, delivery = stage.world.machines[site].core.products.fetcher, stage.record("a").delivery
    fetches = [spawn(fetcher.for_client("a", delivery, 0)) for _ in range(3)]
    stage.run(600)
    assert all(fetch.result() for fetch in fetches) and sent == [site]


def test_a_client_that_joins_a_crossing_is_answered_no_sooner_than_the_line_allows(tmp_path: Path) -> None:
    stage = Stage(tmp_path, job("a", ("cap", "capture")), shape="ground-slow-lines")
    stage.until("archived")
    stage.run(HOUR_S)
    site = next(site for site in stage.world.fleet.sites if not products_at(stage, site))
    spawn(stage.world.machines[site].core.products.fetcher.for_client("a", stage.record("a").delivery, 0))
    stage.run(100)
    asked_s = stage.now_s
    assert stage.ask(site, "product", "a").code == 200
    assert math.isclose(stage.now_s - asked_s, stage.world.fleet.line_s(1200), abs_tol=5)


def test_a_download_that_is_asked_for_again_is_logged_with_all_of_its_time_on_the_line(
    tmp_path: Path,
) -> None:
    """Jobs fill the lines once most of the product has crossed, until the site has given up."""
    stage, is_full = Stage(tmp_path, job("a", ("cap", "capture")), shape="ground-slow-lines"), True
    stage.until("archived")
    stage.run(HOUR_S)
    machines, sites, began_s = stage.world.machines, stage.world.fleet.sites, stage.now_s
    site = next(site for site in sites if not products_at(stage, site))
    fetcher, delivery = machines[site].core.products.fetcher, stage.record("a").delivery
    first = spawn(fetcher.for_client("a", delivery, 0))
    stage.run(140)
    for sender, peer in permutations(sites, 2):
        machines[sender].core.line.carry(Crossing(peer, 1e6, lambda: is_full, lambda: None))
    while not first.done:
        stage.run(10)
    second = spawn(fetcher.for_client("a", delivery, 0))
    stage.run(10)
    is_full, freed_s = False, stage.now_s
    relayed = stage.until("relayed")
    stage.run(200)
    assert first.result() is None and second.result()
    assert relayed["t"] - freed_s < 100, "it keeps the time that it has had"
    stage.keeps_every_promise()
    assert relayed["start"] == pytest.approx(began_s, abs=1)


@pytest.mark.parametrize("mishap", ["raises", "is abandoned"])
def test_a_download_that_goes_wrong_holds_up_no_later_one(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mishap: str
) -> None:
    stage = Stage(tmp_path, job("a", ("cap", "capture")), shape="ground-slow-lines")
    stage.until("archived")
    stage.run(HOUR_S)
    site = next(site for site in stage.world.fleet.sites if not products_at(stage, site))
    fetcher, delivery = stage.world.machines[site].core.products.fetcher, stage.record("a").delivery
    first = fetcher.for_client("a", delivery, 0)
    if mishap == "raises":
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr(Calls, "ask_for_data", lambda *_: 1 / 0)
            spawn(first)
    else:
        first.send(None)
        first.close()
    later = spawn(fetcher.for_client("a", delivery, 0))
    stage.run(600)
    assert later.done and later.result()


def test_the_check_asks_for_no_second_copy_while_there_is_no_second_site(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="sites-only")
    stage.until("delivered")
    stage.run(600)
    survivor, erased, other = stage.world.machines[stage.leader()].core.membership.product_sites("a")
    stage.strike("dropout", erased, for_s=3 * HOUR_S)
    stage.strike("reboot", other, for_s=3 * HOUR_S)
    stage.keeps_every_promise()
    assert products_at(stage, erased) == products_at(stage, survivor) == {"a"}


@pytest.mark.parametrize("shape", ["five-sites", "ground"])
def test_a_piece_that_waited_out_a_pause_is_dropped_and_sent_again(
    tmp_path: Path, lost: list[Loses], shape: str
) -> None:
    """A site that wakes on a starved host may read a piece long after it came, when its sender has let it go."""
    stage, paused = Stage(tmp_path, job("a", ("cap", "capture"), size_mb=100), shape=shape), []

    def pause_the_receiver(sender: str, station: str, message: msg.Message) -> bool:
        if isinstance(message, msg.Forward | msg.LinePiece) and not paused:
            paused.append(station)
            stage.strike("pause", station, for_s=40)
        return False

    lost.append(pause_the_receiver)
    stage.until("fault", phase="begin")
    lost.append(lambda _, station, message: isinstance(message, msg.Forward | msg.LinePiece))
    stage.until("fault", phase="end")
    stage.run(5)
    assert not stage.all("stored", node=paused[0])
    lost.clear()
    assert stage.keeps_every_promise().figures["delivered"] == 1


def stores_a_piece_long_let_go(tmp_path: Path, lost: list[Loses], is_fetched: bool, lag_s: float) -> bool:
    stage = Stage(tmp_path, job("a", ("cap", "capture"), size_mb=100), shape="five-sites")
    unread = list[tuple[str, str, msg.Forward]]()

    def leave_unread(sender: str, station: str, message: msg.Message) -> bool:
        if isinstance(message, msg.Forward) and not unread:
            unread.append((sender, station, message))
        return (
            bool(unread)
            and station == unread[0][1]
            and (isinstance(message, msg.Forward) or has_bytes(message))
        )

    lost.append(leave_unread)
    stage.until("delivered")
    stage.run(600)
    ((sender, site, forward),) = unread
    machine = stage.world.machines[site]
    if is_fetched:
        stage.lag(site, lag_s)  # That is too short to count as a freeze.
        stage.run(81)
        machine.core._take_fetched(sender, msg.encode(forward))
    else:
        machine.hear(sender, msg.encode(forward))
    stage.run(600)
    return bool(stage.all("stored", node=site))


@pytest.mark.parametrize(("is_fetched", "lag_s"), [(False, 0), (True, 80), (True, 29)])
def test_a_slow_site_stores_no_piece_that_its_sender_has_long_let_go(
    tmp_path: Path, lost: list[Loses], is_fetched: bool, lag_s: float
) -> None:
    assert not stores_a_piece_long_let_go(tmp_path, lost, is_fetched, lag_s)


@pytest.mark.parametrize("lag_s", [0, 80])
def test_a_fetched_piece_that_is_read_late_is_stored_if_its_sender_still_has_it(
    tmp_path: Path, lag_s: float
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=86_400))
    stage.until("booked")
    sender, site = (stage.world.machines[name] for name in stage.world.fleet.sites[-2:])
    stage.run(300)
    [(piece, data)] = cut(stage.plan("a").tasks[0].output, b"1", 1, 10, {"cap": 1}, 2e5)
    sender.core._forward = lambda *_: None
    sender.core.store.take(piece, data, "s-000")
    forward = msg.Forward(sender.name, piece, data, stage.now_s)
    stage.lag(site.name, lag_s)
    stage.run(81)
    site.core._take_fetched(sender.name, msg.encode(forward))
    stage.run(10)
    assert stage.all("stored", node=site.name)


def with_products(folder: Path, shape: str, count: int) -> tuple[Stage, set[str]]:
    stage = Stage(folder, *(chain(f"j{i}", size_mb=100, lon=20 * i - 150) for i in range(count)), shape=shape)
    while sum(record.status == "delivered" for record in stage.records()) < count:
        stage.until("delivered")
        stage.run(1)
    until_ready(stage, *stage.world.fleet.sites)
    return stage, {record.key for record in stage.records()}


def has_product(message: msg.Message) -> bool:
    return has_bytes(message) and message.answer.body.startswith(b"II")


@pytest.mark.parametrize("shape", ["five-sites", "ground"])
@pytest.mark.parametrize("count", [1, 15])
def test_other_sites_stand_in_for_one_to_which_no_product_can_be_sent(
    tmp_path: Path, lost: list[Loses], monkeypatch: pytest.MonkeyPatch, shape: str, count: int
) -> None:
    monkeypatch.setattr(store, "MAX_NAMED", 1)
    stage, keys = with_products(tmp_path, shape, count)
    deaf, *others = sorted(stage.world.fleet.sites, key=lambda site: -len(products_at(stage, site)))
    share = products_at(stage, deaf)
    lost.append(lambda _, station, message: station == deaf and has_product(message))
    stage.strike("dropout", deaf, for_s=1)
    stage.run(4 * HOUR_S)
    assert all(sum(key in products_at(stage, site) for site in others) >= 2 for key in keys)
    assert not is_ready(stage, deaf)
    lost.clear()
    stage.run(HOUR_S)
    until_ready(stage, deaf)
    assert products_at(stage, deaf) == share


def test_a_site_that_can_send_no_product_makes_no_other_give_up_its_whole_share(
    tmp_path: Path, lost: list[Loses], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(store, "MAX_NAMED", 1)
    stage, _ = with_products(tmp_path, "five-sites", 15)
    mute, erased, *_ = sites = sorted(
        stage.world.fleet.sites, key=lambda site: -len(products_at(stage, site))
    )
    before = {site: products_at(stage, site) for site in sites}
    stuck = before[mute] & before[erased]
    lost.append(lambda sender, _, message: sender == mute and has_product(message))
    stage.strike("dropout", erased, for_s=1)
    stage.run(6 * HOUR_S)
    assert len(stuck) > 1 and all(products_at(stage, site) - stuck == before[site] - stuck for site in sites)


def test_a_repeated_message_brings_no_piece_over_the_line_again(tmp_path: Path, lost: list[Loses]) -> None:
    stage, sent = Stage(tmp_path, job("a", ("cap", "capture"), size_mb=100), shape="ground"), []
    lost.append(lambda *said: isinstance(said[-1], msg.LinePiece) and sent.append(said))
    stage.until("delivered")
    stage.run(30)
    stored = stage.all("stored")
    for _, station, message in sent:
        stage.world.machines[station].core.handle(message)
    stage.run(5)
    assert sent and stage.all("stored") == stored
    stage.keeps_every_promise()


@pytest.mark.parametrize("down_s", [300, 3 * HOUR_S])
def test_lost_products_have_two_copies_within_forty_minutes_though_the_lines_are_booked(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, down_s: float
) -> None:
    """The lost copies need 28 minutes of one line."""
    stage, keys, (erased, *others) = with_booked_lines(tmp_path, monkeypatch)
    stage.strike("dropout", erased, for_s=down_s)
    stage.run(2400)
    sites = [*others, erased] if down_s < 2400 else others
    assert all(sum(key in products_at(stage, site) for site in sites) >= 2 for key in keys)


@pytest.mark.parametrize("is_booked", [True, False])
def test_every_product_has_two_copies_half_an_hour_after_a_site_is_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_booked: bool
) -> None:
    stage, keys, (erased, *others) = with_booked_lines(tmp_path, monkeypatch)
    for record in () if is_booked else stage.records():
        if not record.ended:
            stage.ask(stage.leader(), "cancel", record.key)
    assert products_at(stage, erased).intersection(keys)
    stage.strike("dropout", erased, for_s=3 * HOUR_S)
    stage.run(HOUR_S / 2)
    assert min(sum(key in products_at(stage, site) for site in others) for key in keys) >= 2
