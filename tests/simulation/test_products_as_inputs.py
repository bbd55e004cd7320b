"""Jobs that read other jobs' products, delivered or still under way, and what befalls either."""

from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from overfly.ground.records.schema import HEAD, head_of
from overfly.imaging.imager import Imager
from overfly.model import codec
from overfly.model.calls.listing import Query
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.jobs.expiry import ExpiryChange, Horizon
from tests.simulation.reading import Reading, reader
from tests.simulation.stage import SUBMITTED_S, chain
from tests.swarm.jobs import Json
from tests.swarm.removing import OBJECT_STORE, with_settings

ARCHIVED_S = 3 * 3600
ADA, BOB = Principal("ada", "analyst"), Principal("bob", "analyst")


@pytest.mark.parametrize("at_s", [SUBMITTED_S + 60, ARCHIVED_S], ids=["under way", "archived"])
@pytest.mark.parametrize("shape", ["ground", "ground-slow-lines", "ground-outpost"])
def test_a_joined_product_is_on_time_and_equals_its_inputs_merged_directly(
    tmp_path: Path, shape: str, at_s: float
) -> None:
    stage = Reading(tmp_path, reader("west", "east", deadline_s=6 * 3600), at_s=at_s, shape=shape)
    expected_s = stage.until("booked", job="joined")["expected_s"]
    assert stage.until("delivered", job="joined")["t"] == pytest.approx(expected_s, abs=10)
    inputs, size_mb = [stage.product("west"), stage.product("east")], stage.record("joined").delivery.size_mb
    assert size_mb == pytest.approx(0.9 * 2 * 360)
    assert stage.product("joined") == Imager(stage.world.fleet).compute(
        "mosaic", inputs, size_mb, product=True
    )
    assert all(stage.world.fleet.is_station(event["node"]) for event in stage.all("computed", job="joined"))
    assert not stage.all("relayed", job="west")[2:], "only the clients' downloads cross a line unbooked"
    stage.keeps_every_promise()


def test_a_chain_of_readers_a_bare_copy_and_a_job_with_a_capture_of_its_own_are_delivered(
    tmp_path: Path,
) -> None:
    mixed = reader("joined", key="mixed", op="orthorectify")
    mixed["steps"][1]["inputs"] = ["joined", "cap"]
    mixed["steps"].append({"id": "cap", "op": "capture", "lat": -20, "lon": -140, "size_mb": 300})
    stage = Reading(tmp_path, reader("west", "east"), mixed, reader("west", key="copy", op=None))
    assert stage.keeps_every_promise().figures["delivered"] == 5
    assert stage.record("copy").delivery.sha256 == stage.record("west").delivery.sha256


def test_a_product_is_read_from_the_object_store(tmp_path: Path) -> None:
    with with_settings(OBJECT_STORE):
        stage = Reading(tmp_path, reader("west", "east"), at_s=ARCHIVED_S)
    stage.run(ARCHIVED_S - 1)
    assert not any(stage.world.machines[it].core.products.shelf.has("west") for it in stage.world.fleet.sites)
    assert stage.keeps_every_promise().figures["delivered"] == 3


def test_a_reader_waits_for_an_object_store_that_is_down_and_names_it(tmp_path: Path) -> None:
    with with_settings(OBJECT_STORE):
        stage = Reading(tmp_path, reader("west", "east", deadline_s=600), at_s=ARCHIVED_S)
    stage.run(ARCHIVED_S - 1)
    stage.world.bucket.is_down = True
    stage.other_faults_s.append(stage.now_s)
    stage.run(900)
    assert {it["by"] for it in stage.all("failure", kind="input_unreadable")} == {"west", "east"}
    stage.world.bucket.is_down = False
    figures = stage.keeps_every_promise().figures
    assert (figures["delivered"], figures["late"]) == (3, 1)


def test_a_reader_of_a_product_that_is_out_of_reach_is_not_admitted(tmp_path: Path) -> None:
    stage = Reading(tmp_path)
    stage.run(3 * 3600)
    stage.isolate(*stage.record("west").delivery.sites, for_s=3000)
    stage.run(600)
    refusal = stage.ask(stage.leader(), "submit", "joined", job := reader("west", deadline_s=1800))
    assert refusal.code == 409 and refusal.may_pass and "no site within reach" in refusal.reason
    stage.run(3600)
    assert stage.ask(stage.leader(), "submit", "joined", job).code == 201


def test_a_reader_is_admitted_if_a_third_site_has_taken_the_product_over(tmp_path: Path) -> None:
    stage = Reading(tmp_path)
    stage.run(3 * 3600)
    for site in stage.record("west").delivery.sites:
        stage.strike("dropout", site)
        stage.run(3 * 3600)
    assert stage.ask(stage.leader(), "submit", "joined", reader("west", deadline_s=1800)).code == 201
    stage.run(1800)
    assert stage.record("joined").status == "delivered"


@pytest.mark.parametrize("kind", ["isolate", "pause", "reboot"])
@pytest.mark.parametrize(("admitted_s", "lost_s"), [(900, 600), (30, 5)], ids=["missed", "overdue"])
def test_a_reader_that_waits_for_sites_out_of_reach_names_them(
    tmp_path: Path, kind: Any, admitted_s: float, lost_s: float
) -> None:
    """Both times count back from its start. If it is overdue before the sites are missed, only its wait leads to a
    new plan, and a leader that is cut off may first name just itself."""
    job = reader("west", deadline_s=1800, not_before_s=admitted_s)
    stage = Reading(tmp_path, job, at_s=ARCHIVED_S - admitted_s)
    stage.run(ARCHIVED_S - lost_s)
    holders = stage.record("west").delivery.sites
    if kind == "isolate":
        stage.isolate(*holders, for_s=3000)
    else:
        stage.strike(kind, *holders, for_s=3000)
    stage.run(2900)
    unheard = holders if lost_s == 5 else ()
    named = [set(it["about"]) for it in stage.all("failure", jobs=["joined"]) if it["node"] not in unheard]
    assert named and all(about >= set(holders) for about in named)
    figures = stage.keeps_every_promise().figures
    assert (figures["delivered"], figures["late"]) == (3, 1)


def test_a_fault_that_sets_a_source_back_is_a_cause_for_its_reader_and_for_that_ones_reader(
    tmp_path: Path,
) -> None:
    stage = Reading(tmp_path, reader("west", "east"), reader("joined", key="second", op="orthorectify"))
    stage.until("booked", job="second")
    camera = stage.plan("west").tasks[0].node
    stage.strike("dropout", camera, for_s=7200)
    assert stage.keeps_every_promise().figures["delivered"] == 4
    for key, source in (("joined", "west"), ("second", "joined")):
        assert camera in stage.all("failure", kind="input_set_back", jobs=[key], by=source)[0]["about"]
        assert stage.all("replanned", job=key)


def test_a_reader_fails_with_the_reason_of_a_source_that_has_no_product(tmp_path: Path) -> None:
    stage = Reading(tmp_path, reader("west", "east"), reader("joined", key="second", op="orthorectify"))
    stage.until("booked", job="second")
    assert stage.ask(stage.leader(), "cancel", "west").code == 200
    stage.run(60)
    assert {stage.record(key).reason for key in ("joined", "second")} == {"its input 'west' was cancelled"}
    assert not stage.record("east").ended
    named = [(it["kind"], it["jobs"], it["by"], list(it["about"])) for it in stage.all("failure")]
    assert named == [("input_set_back", ["joined"], "west", []), ("input_set_back", ["second"], "joined", [])]
    again = stage.ask(stage.leader(), "submit", "again", reader("west", key="again"))
    assert (again.code, again.is_refusal) == (409, True) and "ended as cancelled" in again.reason


@pytest.mark.parametrize("victim", ["leader", "taker"])
@pytest.mark.parametrize("at_s", [SUBMITTED_S + 60, ARCHIVED_S], ids=["under way", "archived"])
def test_a_reader_outlasts_the_loss_of_a_site(tmp_path: Path, victim: str, at_s: float) -> None:
    stage = Reading(tmp_path, reader("west", "east"), at_s=at_s)
    stage.until("booked", job="joined")
    stage.strike("dropout", stage.leader() if victim == "leader" else stage.taker_of("west"), for_s=3600)
    figures = stage.keeps_every_promise().figures
    assert (figures["delivered"], figures["late"]) == (3, 0)


def test_a_product_is_neither_deleted_nor_expired_while_a_job_under_way_reads_it(tmp_path: Path) -> None:
    stage = Reading(tmp_path, reader("west", not_before_s=2 * 3600), at_s=ARCHIVED_S)
    stage.until("booked", job="joined")
    assert stage.call(lambda core: core.service.delete_product("west", FIRST_OPERATOR)).code == 409
    stage.call(lambda core: core.expiry.change(ExpiryChange(products_days=1 / 24), FIRST_OPERATOR))
    stage.strike("reboot", stage.leader(), for_s=300)
    stage.run(3600)
    assert [stage.ask(stage.leader(), "product", key).code for key in ("west", "east")] == [200, 410]
    assert stage.call(lambda core: core.service.delete_product("west", FIRST_OPERATOR)).code == 409
    assert "expired" in stage.ask(stage.leader(), "submit", "late", reader("west", key="late")).reason
    stage.until("delivered", job="joined")
    stage.run(600)
    assert stage.ask(stage.leader(), "product", "west").code == 410
    assert not any(stage.world.machines[it].core.products.shelf.has("west") for it in stage.world.fleet.sites)
    stage.keeps_every_promise()


def test_a_spared_product_stays_while_the_policy_of_the_day_keeps_it(tmp_path: Path) -> None:
    """A restored fleet has no policy, and is promised that nothing more expires."""
    stage = Reading(tmp_path, reader("west", not_before_s=2 * 3600), at_s=ARCHIVED_S)
    stage.until("booked", job="joined")
    stage.call(lambda core: core.expiry.change(ExpiryChange(1 / 24, 1 / 24), FIRST_OPERATOR))
    assert stage.until("expired")["spared"] == ["west"]
    assert stage.call(lambda core: core.service.changes(0, FIRST_OPERATOR)).spared == {"west"}
    listed = stage.call(lambda core: core.service.list_jobs(Query(), FIRST_OPERATOR))
    assert {job.key for job in listed.jobs} == {"west", "joined"}
    stage.call(lambda core: core.expiry.change(ExpiryChange(), FIRST_OPERATOR))
    stage.until("delivered", job="joined")
    stage.run(3600)
    assert [stage.ask(stage.leader(), "product", key).code for key in ("west", "east")] == [200, 410]
    stage.call(lambda core: core.expiry.change(ExpiryChange(products_days=1 / 8), FIRST_OPERATOR))
    stage.run(1200)
    assert stage.ask(stage.leader(), "product", "west").code == 410
    stage.keeps_every_promise()


def test_a_delivered_product_is_read_while_every_satellite_is_down(tmp_path: Path) -> None:
    stage = Reading(tmp_path)
    stage.until("delivered", job="east")
    stage.run(600)
    stage.strike("reboot", *(it.name for it in stage.world.fleet.satellites), for_s=20_000)
    for key in "abcd":
        stage.run(1500)
        assert (
            stage.ask(stage.leader(), "submit", key, reader("west", key=key, op="orthorectify")).code == 201
        )
    stage.run(1500)
    assert {stage.record(key).status for key in "abcd"} == {"delivered"}
    assert not stage.all("replanned")


def test_a_product_that_is_spared_no_more_stays_unless_the_horizon_has_passed_it(tmp_path: Path) -> None:
    stage = Reading(tmp_path)
    stage.run(2 * ARCHIVED_S)
    for spared in ({"west"}, ()):
        head = head_of(stage.world.cluster.get(HEAD))
        moved = codec.encode(replace(head, horizon=Horizon(spared=frozenset(spared))))
        stage.world.cluster.commit({}, {HEAD: moved}, ())
        stage.run(1800)
    assert stage.ask(stage.leader(), "product", "west").code == 200 and not stage.all("failure")


def test_a_refused_reader_holds_nothing_and_is_told_a_deadline_that_fits(tmp_path: Path) -> None:
    stage = Reading(tmp_path)
    stage.until("booked", job="east")
    refusal = stage.ask(stage.leader(), "submit", "joined", reader("west", deadline_s=300))
    assert refusal.code == 409 and "the jobs whose products it reads are delivered too late" in refusal.reason
    fitting = reader("west", deadline_s=refusal.earliest_deadline_s)
    assert stage.call(lambda core: core.service.quote(fitting, FIRST_OPERATOR)).satellites == ()
    stage.until("delivered", job="west")
    stage.run(60)
    assert stage.call(lambda core: core.service.delete_product("west", FIRST_OPERATOR)).code == 200
    assert "deleted" in stage.ask(stage.leader(), "submit", "joined", reader("west")).reason


def test_another_analysts_job_is_refused_in_the_words_for_one_that_does_not_exist(tmp_path: Path) -> None:
    stage = Reading(tmp_path)
    stage.until("booked", job="east")

    def answers(who: Principal) -> list[Any]:
        job = reader("secret")
        return [
            stage.call(lambda core, ask=ask: getattr(core.service, ask)(job, who))
            for ask in ("quote", "submit")
        ]

    unknown = [(answer.code, answer.reason) for answer in answers(BOB)]
    assert stage.call(lambda core: core.service.submit(chain("secret"), ADA)).code == 201
    assert [(answer.code, answer.reason) for answer in answers(BOB)] == unknown
    assert [code for code, _ in unknown] == [409, 409]
    assert answers(ADA)[1].code == 201


@pytest.mark.parametrize(
    ("shape", "job", "code", "words"),
    [
        ("five-sites", reader("west"), 422, "has no `[ground]`"),
        ("ground", reader("joined"), 422, "this job's own key"),
        ("ground", reader("west", op="change"), 422, "change cannot read another job's product"),
        ("ground-lines-only", reader("west"), 409, "processors"),
    ],
)
def test_a_reader_that_cannot_be_served_is_told_why(
    tmp_path: Path, shape: str, job: Json, code: int, words: str
) -> None:
    stage = Reading(tmp_path, shape=shape)
    stage.until("booked", job="west")
    answer = stage.ask(stage.leader(), "submit", "joined", job)
    assert answer.code == code and words in answer.reason


def test_a_spared_product_whose_job_a_loss_has_failed_or_forgotten_stays_so_until_it_expires(
    tmp_path: Path,
) -> None:
    stage = Reading(tmp_path, reader("west", not_before_s=86_400))
    stage.until("booked", job="joined")
    assert stage.ask(stage.leader(), "cancel", "joined").record.ended
    stage.run(2 * ARCHIVED_S)
    spared = frozenset({"joined", "forgotten"})
    head = replace(head_of(stage.world.cluster.get(HEAD)), horizon=Horizon(1, spared=spared))
    stage.world.cluster.commit({}, {HEAD: codec.encode(head)}, ())
    stage.run(1800)
    assert head_of(stage.world.cluster.get(HEAD)).horizon.spared == spared
    stage.call(lambda core: core.expiry.change(ExpiryChange(products_days=1 / 48), FIRST_OPERATOR))
    stage.run(3600)
    assert not head_of(stage.world.cluster.get(HEAD)).horizon.spared


def test_a_product_leaves_the_spared_ones_only_by_expiring(tmp_path: Path) -> None:
    """A job that is found again after a loss has a later end, and a restore may then go by the earlier one."""
    stage = Reading(tmp_path)
    stage.run(2 * ARCHIVED_S)
    head = replace(head_of(stage.world.cluster.get(HEAD)), horizon=Horizon(1, spared=frozenset({"west"})))
    stage.world.cluster.commit({}, {HEAD: codec.encode(head)}, ())
    stage.run(1800)
    assert head_of(stage.world.cluster.get(HEAD)).horizon.spared == {"west"}
    stage.call(lambda core: core.expiry.change(ExpiryChange(products_days=1 / 48), FIRST_OPERATOR))
    stage.run(3600)
    assert stage.ask(stage.leader(), "product", "west").code == 410
