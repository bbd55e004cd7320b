"""A change of leader must settle, however long the winner needs to read the live jobs, and whatever befalls it."""

import gc
import weakref
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import pytest

from overfly.ground import turns
from overfly.ground.estimation import job_notes
from overfly.ground.jobs.collection import Collection
from overfly.ground.leader import Leader
from overfly.ground.network import messages as msg
from overfly.ground.records.schema import LEADER, LIVE
from overfly.ground.sequencer import sequencer as leading
from overfly.ground.site import SiteCore
from overfly.model.calls.principal import FIRST_OPERATOR, Principal, Quota
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.model.ports import Entry, sleep
from overfly.simulation.machine import Machine
from overfly.simulation.records import SiteRecords
from overfly.simulation.terrestrial import Cut, Terrestrial
from overfly.simulation.timeline import NOMINAL_SPEED
from tests.simulation.stage import STEP_S, Stage, chain

WALL_S = NOMINAL_SPEED
"""One second of wall time."""


def led(folder: Path) -> Stage:
    stage = Stage(folder, chain(not_before_s=40_000))
    stage.until("booked")
    return stage


def next_winner(stage: Stage) -> str:
    term, end_s = stage.world.cluster.get(LEADER).revision, stage.now_s + 60 * WALL_S
    while stage.world.cluster.get(LEADER).revision == term:
        assert stage.now_s < end_s, "nobody has stood"
        stage.run(1)
    return stage.leader()


def admits(stage: Stage) -> bool:
    return stage.ask(stage.leader(), "submit", "b", chain("b")).code == 201


@pytest.mark.parametrize("needs_wall_s", [6, 28, 60])
def test_a_winner_that_is_slow_to_take_over_is_not_deposed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, needs_wall_s: float
) -> None:
    stage, recover = led(tmp_path), Leader.recover

    async def slowly(leader: Leader, previous_term: int) -> None:
        await sleep(stage.world.machines[leader.state.site], needs_wall_s * WALL_S)
        await recover(leader, previous_term)

    monkeypatch.setattr(Leader, "recover", slowly)
    stage.strike("reboot", stage.leader(), for_s=30_000)
    next_winner(stage)
    term = stage.world.cluster.get(LEADER).revision
    stage.run((needs_wall_s + 1) * WALL_S)
    assert admits(stage)
    stage.run(90 * WALL_S)
    assert stage.world.cluster.get(LEADER).revision == stage.all("elected")[-1]["term"] == term


@pytest.mark.parametrize(
    ("mishap", "within_wall_s"), [("reboot", 1.5), ("pause", 1.5), ("isolate", 1.5), ("no records", 3.5)]
)
def test_a_winner_that_cannot_go_on_is_replaced_as_promptly_as_a_leader(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mishap: str, within_wall_s: float
) -> None:
    stage, recover = led(tmp_path), Leader.recover
    cluster, answers = stage.world.cluster, stage.world.cluster.answers

    async def after_many_reads(leader: Leader, previous_term: int) -> None:
        for _ in range(240):
            await stage.world.machines[leader.state.site].records.get(LEADER)
            await sleep(stage.world.machines[leader.state.site], WALL_S / 4)
        await recover(leader, previous_term)

    with monkeypatch.context() as patch:
        patch.setattr(Leader, "recover", after_many_reads)
        stage.strike("reboot", stage.leader(), for_s=9000)
        winner = next_winner(stage)
        stage.run(WALL_S / 4)
    if mishap == "isolate":
        stage.isolate(winner, for_s=3000)
    elif mishap == "no records":  # It is still heard, as when its API process is frozen.
        end_s = stage.now_s + 3000
        monkeypatch.setattr(cluster, "answers", lambda s: (s != winner or stage.now_s > end_s) and answers(s))
    else:
        stage.strike(mishap, winner, for_s=3000)
    stage.run(within_wall_s * WALL_S)
    successor = stage.leader()
    assert successor != winner
    assert admits(stage)
    stage.run(90 * WALL_S)
    assert stage.leader() == successor
    assert [site for site in stage.world.fleet.sites if stage.world.machines[site].core.leads] == [successor]


def test_a_site_that_can_win_but_never_read_the_jobs_lets_another_lead(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, scan, stuck = led(tmp_path), SiteRecords.scan, []

    def scan_unless_stuck(records: SiteRecords, prefix: str, after: str, limit: int) -> Future[list[Entry]]:
        machine = next(m for m in stage.world.machines.values() if getattr(m, "records", None) is records)
        if prefix == LIVE and not stuck:
            stuck.append(machine.name)
        if prefix != LIVE or machine.name not in stuck:
            return scan(records, prefix, after, limit)
        page: Future[list[Entry]] = Future()
        machine.at(machine.now() + WALL_S, lambda: page.fail(Unavailable("too slow")))
        return page

    monkeypatch.setattr(SiteRecords, "scan", scan_unless_stuck)
    stage.strike("reboot", stage.leader(), for_s=30_000)
    stage.run(5 * WALL_S)
    assert stuck and stage.leader() not in stuck
    assert admits(stage)


@pytest.mark.parametrize("per_read", [3, 4], ids=["last page full", "last page short"])
def test_a_new_leader_admits_before_it_has_sent_all_orders_again_and_forgets_no_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, per_read: int
) -> None:
    monkeypatch.setattr(leading, "JOBS_PER_READ", per_read)
    monkeypatch.setattr(turns, "JOBS_PER_TURN", 4)
    monkeypatch.setattr(turns, "call_next_turn", lambda host, call: host.at(host.now() + 10 * WALL_S, call))
    stage = Stage(tmp_path, *(chain(f"j{i}", not_before_s=3000) for i in range(7)), gap_s=30)
    stage.strike("reboot", stage.until("booked", job="j5")["node"], for_s=900)
    leader = stage.until("elected")["node"]
    assert stage.keeps_every_promise().figures["delivered"] == 7
    booked = [event["job"] for event in stage.all("booked", node=leader, revision=1)]
    assert booked == ["j0", "j1", "j2", "j3", "j6", "j4", "j5"]


def depose(stage: Stage) -> None:
    """Begin a new term, as a rival's win does, without the leader's hearing of it."""
    rival = next(site for site in stage.world.fleet.sites if site != stage.leader())
    stage.world.cluster.commit({}, {LEADER: rival.encode()}, ())


def codes_of(stage: Stage, *asked: Future[Answer]) -> list[int]:
    while not all(answer.done for answer in asked):
        stage.run(STEP_S)
    return [answer.result().code for answer in asked]


@pytest.mark.parametrize(
    ("who", "deadline_s"),
    [(FIRST_OPERATOR, 1), (Principal("eve", "analyst", Quota(jobs=0)), 10_800)],
    ids=["no plan", "over quota"],
)
def test_a_deposed_leader_refuses_no_job(tmp_path: Path, who: Principal, deadline_s: float) -> None:
    """Its ledger is out of date, and its successor may have admitted that very job."""
    stage, job = led(tmp_path), chain("b", deadline_s=deadline_s)
    service = stage.world.machines[stage.leader()].core.service
    assert codes_of(stage, service.submit(job, who)) == [409]
    depose(stage)
    assert codes_of(stage, service.submit(job, who)) == [503]
    assert len(stage.all("refused")) == 1


def test_a_deposed_leader_does_not_pass_an_earlier_refusal_on_to_a_later_try(tmp_path: Path) -> None:
    stage, job = led(tmp_path), chain("b", deadline_s=1)
    service = stage.world.machines[stage.leader()].core.service
    tries = [service.submit(job, FIRST_OPERATOR) for _ in range(2)]
    stage.until("refused")
    depose(stage)
    assert sorted(codes_of(stage, *tries)) == [409, 503]


def watch_collection(
    monkeypatch: pytest.MonkeyPatch, now_s: Callable[[], float]
) -> dict[tuple[str, float, type], set[str]]:
    """Return the jobs whose products are forwarded, reported or asked for, by station, time and kind of message."""
    told: defaultdict[tuple[str, float, type], set[str]] = defaultdict(set)

    def note(sender: str, encoded: bytes) -> None:
        if isinstance(message := msg.decode(encoded), msg.Forward | msg.StationReport | msg.Resend):
            key = message.piece.output.job if isinstance(message, msg.Forward) else message.job
            told[sender, now_s(), type(message)].add(key)

    tell, tell_shard = Terrestrial.tell, Machine.tell_shard
    monkeypatch.setattr(
        Terrestrial, "tell", lambda it, by, to, sent: note(by, sent) or tell(it, by, to, sent)
    )
    monkeypatch.setattr(
        Machine, "tell_shard", lambda it, to, sent: note(it.name, sent) or tell_shard(it, to, sent)
    )
    return told


def test_a_backlog_of_products_is_forwarded_and_confirmed_a_few_jobs_at_a_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """On real processes, a site that did it all in one go would miss its heartbeats, and be taken for lost."""
    told = watch_collection(monkeypatch, lambda: stage.now_s)
    monkeypatch.setattr(job_notes, "RESEND_GAP_WALL_S", 0.1)
    stage = Stage(tmp_path, *(chain(f"j{i}", size_mb=100) for i in range(30)), shape="dense")
    with monkeypatch.context() as patch:
        patch.setattr(Collection, "delivery", lambda _: None)
        stage.run(2 * 3600)
        told.clear()
        stage.strike("reboot", stage.leader(), for_s=600)
        stage.run(1200)
    assert len(set().union(*told.values())) == 30
    assert max(map(len, told.values())) <= 2 * turns.JOBS_PER_TURN
    asked = [
        keys for (_, at_s, kind), keys in told.items() if kind is msg.Resend and at_s > stage.now_s - 400
    ]
    assert 0 < sum(map(len, asked)) <= 400 / (0.1 * WALL_S) + 1
    stage.run(600)
    assert len({event["job"] for event in stage.all("delivered")}) == 30


@pytest.mark.parametrize("held_wall_s", [10, 30])
def test_a_backlog_that_is_at_its_sites_is_not_forwarded_again_while_their_answers_are_awaited(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, held_wall_s: float
) -> None:
    told, held, handle = (
        watch_collection(monkeypatch, lambda: stage.now_s),
        list[tuple[SiteCore, msg.AskReport]](),
        SiteCore.handle,
    )

    def hold(site: SiteCore, message: msg.Message) -> None:
        if isinstance(message, msg.AskReport):
            held.append((site, message))
        else:
            handle(site, message)

    monkeypatch.setattr(job_notes, "RESEND_GAP_WALL_S", 0.1)
    stage = Stage(tmp_path, *(chain(f"j{i}", size_mb=100) for i in range(30)), shape="dense")
    with monkeypatch.context() as patch:
        patch.setattr(SiteCore, "handle", hold)
        stage.run(2 * 3600)
        held.clear()
        stage.strike("reboot", stage.leader(), for_s=600)
        stage.run(900)
        told.clear()
        stage.run(held_wall_s * WALL_S - 900)
    assert len({question.job for _, question in held}) == 30 and not stage.all("delivered")
    assert not any(kind is msg.Forward for _, _, kind in told)
    for site, question in held:
        site.handle(question)
    stage.run(600)
    assert len({event["job"] for event in stage.all("delivered")}) == 30


def test_a_site_keeps_nothing_of_a_term_that_has_ended(tmp_path: Path) -> None:
    """The timer of a job that starts tomorrow used to keep its leader in memory, with the ledger and all other jobs."""
    stage = Stage(tmp_path, chain(not_before_s=30_000))
    stage.until("booked")
    site, leader = stage.leader(), weakref.ref(stage.ground_control)
    stage.isolate(site, for_s=600)
    stage.run(1800)
    gc.collect()
    assert leader() is None
    assert stage.world.machines[site].core.terms_ended == 1


def test_a_starved_site_does_not_depose_a_sound_leader(tmp_path: Path) -> None:
    stage = led(tmp_path)
    slow = next(site for site in stage.world.fleet.sites if site != stage.leader())
    term = stage.world.cluster.get(LEADER).revision
    others = (site for site in stage.world.fleet.sites if site != slow)
    stage.cut(
        [slow], Cut(frozenset((other, slow) for other in others), spares_records=True), for_s=40 * WALL_S
    )
    for _ in range(5):
        stage.world.machines[slow].stay_busy(7 * WALL_S)
        stage.run(7.8 * WALL_S)
    assert stage.world.cluster.get(LEADER).revision == term


def test_a_winner_hears_the_plain_stations_before_its_term_begins(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = led(tmp_path)
    monkeypatch.setattr(Leader, "recover", lambda *_: Future())
    stage.strike("reboot", old := stage.leader(), for_s=60 * WALL_S)
    winner = stage.world.machines[next_winner(stage)].core
    stage.run(WALL_S)
    assert len(stage.world.fleet.stations) > len(stage.world.fleet.sites)
    assert winner.membership.silent() == {old} and not winner.leads
