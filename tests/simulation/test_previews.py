"""Previews come down ahead of the product, cost no job anything, and go only to those who may have the product."""

import json
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from overfly.audit.check import check
from overfly.cli.app import app
from overfly.ground.network import messages as msg
from overfly.ground.records.registry import Registry
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.jobs.expiry import ExpiryChange
from overfly.model.jobs.job import JobRecord
from overfly.model.messaging.bundles import ControlBundle
from overfly.model.messaging.previews import Picture, Preview
from overfly.model.ports import sleep
from overfly.model.timeouts import FROZEN_WALL_S
from overfly.runs.events import read_events
from overfly.workloads.workload import Submission, write_workload
from tests.simulation.stage import STEP_S, Stage, chain
from tests.swarm.fleets import text_of


def ask(stage: Stage, site: str, call: str, *arguments: object, service: str = "previews") -> Any:
    answer = stage.world._ask(site, lambda core, *_: getattr(getattr(core, service), call)(*arguments))
    while not answer.done:
        stage.world.timeline.run_until(stage.now_s + STEP_S)
    return answer.result()


def keepers(stage: Stage) -> set[str]:
    return {
        site for site in stage.world.fleet.sites if stage.world.machines[site].core.preview_keeper.shelf.jobs
    }


def previewed(folder: Path) -> Stage:
    stage = Stage(folder, chain(preview=True))
    stage.until("previewed")
    stage.run(10)
    return stage


def test_a_preview_can_be_fetched_at_every_site_before_the_product_and_the_leader_keeps_none(
    tmp_path: Path,
) -> None:
    stage = previewed(tmp_path)
    (captured,) = stage.all("captured")
    for site in stage.world.fleet.sites:
        (info,) = ask(stage, site, "listed", "a", FIRST_OPERATOR).previews
        assert (info.step, info.attempt, info.captured_s) == ("cap", captured["attempt"], captured["start"])
        assert ask(stage, site, "picture", "a", "cap", FIRST_OPERATOR).bbox == info.bbox
    assert ask(stage, site, "picture", "a", "mask", FIRST_OPERATOR).code == 404
    assert len(keepers(stage)) == 2 and stage.leader() not in keepers(stage) and not stage.all("delivered")
    figures = stage.keeps_every_promise().figures
    summary = json.loads((tmp_path / "record" / "summary.json").read_text())
    assert summary["first_preview_p95_s"] == pytest.approx(figures["first_preview_p95_s"], abs=0.01)
    assert summary["first_preview_p95_s"] < summary["wait_p95_s"]


def test_the_option_asks_for_previews_of_every_job_and_the_record_passes_the_check(tmp_path: Path) -> None:
    (fleet := tmp_path / "fleet.toml").write_text(text_of("five-sites"))
    lines = [
        Submission(200, job) for job in (chain(), chain("b", preview=False), "no job", {"key": "\ud800"})
    ]
    write_workload(workload := tmp_path / "jobs.jsonl", lines)
    words = (
        "simulate",
        "--fleet",
        fleet,
        "--workload",
        workload,
        "--out",
        tmp_path / "out",
        "--cores",
        1,
        "--previews",
    )
    played = CliRunner().invoke(app, list(map(str, words)))
    assert played.exit_code == 0 and "Previews" in played.output, played.output
    assert {event["job"] for event in read_events(tmp_path / "out" / "events", ["previewed"])} == {"a", "b"}
    assert check(tmp_path / "out").ok


def test_previews_move_no_step_and_no_piece_in_orbit(tmp_path: Path) -> None:
    def played(*, preview: bool) -> Stage:
        stage = Stage(tmp_path / str(preview), *(chain(key, preview=preview) for key in "abcd"), gap_s=60)
        stage.keeps_every_promise()
        return stage

    def in_orbit(stage: Stage) -> list[object]:
        events = (*stage.all("captured"), *stage.all("computed"), *stage.all("stored"))
        return [event for event in events if not stage.world.fleet.is_station(event["node"])]

    plain, asking = played(preview=False), played(preview=True)
    assert {event["job"] for event in asking.all("previewed")} == set("abcd") and not plain.all("previewed")
    assert in_orbit(asking) == in_orbit(plain)


@pytest.mark.parametrize("who", [Principal("eve", "analyst"), Principal("watcher", "observer")])
def test_only_those_who_may_fetch_the_product_see_one(tmp_path: Path, who: Principal) -> None:
    stage = previewed(tmp_path)
    site = min(keepers(stage))
    assert (
        ask(stage, site, "listed", "a", who).code == ask(stage, site, "picture", "a", "cap", who).code == 403
    )


def test_a_preview_outlasts_the_leader_and_one_of_its_sites(tmp_path: Path) -> None:
    stage = previewed(tmp_path)
    stage.strike("dropout", *(lost := (stage.leader(), min(keepers(stage)))), for_s=3000)
    stage.until("elected")
    stage.run(300)
    for site in set(stage.world.fleet.sites) - set(lost):
        assert isinstance(ask(stage, site, "picture", "a", "cap", FIRST_OPERATOR), Picture)
    stage.keeps_every_promise()


def test_the_preview_of_a_later_attempt_takes_the_place_of_the_first(tmp_path: Path) -> None:
    stage = previewed(tmp_path)
    stage.strike("dropout", *stage.holders("a", "cap") | stage.holders("a", "mask"), for_s=3600)
    again = stage.until("previewed")
    (info,) = ask(stage, again["node"], "listed", "a", FIRST_OPERATOR).previews
    assert info.attempt == again["attempt"] > stage.all("previewed")[0]["attempt"]


@pytest.mark.parametrize("how", ["cancelled", "deleted", "expired"])
def test_previews_go_with_the_product(tmp_path: Path, how: str) -> None:
    stage = previewed(tmp_path)
    site = min(keepers(stage))
    if how != "cancelled":
        stage.until("delivered")
        assert ask(stage, site, "listed", "a", FIRST_OPERATOR).previews
    if how == "expired":
        stage.run(300)  # The job is now older than the policy allows.
        ask(stage, site, "change", ExpiryChange(0.001), FIRST_OPERATOR, service="expiry")
        stage.until("expired")
    else:
        ask(
            stage,
            site,
            "cancel" if how == "cancelled" else "delete_product",
            "a",
            FIRST_OPERATOR,
            service="service",
        )
    for site in stage.world.fleet.sites:
        assert ask(stage, site, "listed", "a", FIRST_OPERATOR).code == 410
        assert ask(stage, site, "picture", "a", "cap", FIRST_OPERATOR).code == 410
    stage.run(2 * FROZEN_WALL_S * stage.world.timeline.speed)
    assert not keepers(stage)


@pytest.mark.parametrize("is_kept_there", [True, False])
def test_previews_that_go_while_the_sites_are_asked_are_not_called_missing(
    tmp_path: Path, *, is_kept_there: bool
) -> None:
    stage = previewed(tmp_path)
    site = min(keepers(stage)) if is_kept_there else stage.leader()
    cores = {name: stage.world.machines[name].core for name in keepers(stage)}
    held: list[Callable[[], None]] = []
    for keeper in (core.preview_keeper for name, core in cores.items() if name != site):
        keeper.handle = lambda message, handle=keeper.handle: held.append(partial(handle, message))
    listed = stage.world._ask(site, lambda core, *_: core.previews.listed("a", FIRST_OPERATOR))
    picture = stage.world._ask(site, lambda core, *_: core.previews.picture("a", "cap", FIRST_OPERATOR))
    stage.run(10)
    assert held and stage.ask(site, "cancel", "a").code == 200
    for core in cores.values():
        core.preview_keeper.shelf.remove(stage.record("a").job_id)  # As its next sweep does.
    for answer in held:
        answer()
    stage.run(10)
    assert picture.result().code == (503 if is_kept_there else 410)
    assert not is_kept_there or listed.result().previews


def test_a_preview_that_is_not_as_its_satellite_signed_it_is_not_kept(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(preview=True), chain("b"))
    sent: list[Preview] = []
    for site in stage.world.fleet.sites:
        stage.world.machines[site].core.preview_keeper.handle = lambda message: sent.append(message.preview)
    while not sent:
        stage.run(10)
    keeper = (core := stage.world.machines[site].core).preview_keeper
    del keeper.handle
    genuine, picture = sent[0], sent[0].picture
    for changed in (
        replace(genuine, picture=replace(picture, pixels=picture.pixels[::-1])),
        replace(genuine, picture=replace(picture, pixels=b"")),
        replace(genuine, output=replace(genuine.output, job="b")),
        replace(genuine, proof=None),
    ):
        keeper.handle(msg.KeepPreview(changed))
    core.receive("a-000", ControlBundle("a-000", "ground", 0, b"no preview", preview_mb=1))
    stage.run(60)
    assert not keeper.shelf.jobs
    keeper.handle(msg.KeepPreview(genuine))
    assert stage.until("previewed")["job"] == "a"


def test_a_site_that_is_paused_as_it_reads_the_record_logs_no_preview_that_has_gone_meanwhile(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, paused = Stage(tmp_path, chain(preview=True)), list[str]()
    stage.until("captured")
    read = Registry.records

    async def read_and_be_paused(registry: Registry, keys: list[str]) -> list[JobRecord | None]:
        records = await read(registry, keys)
        machines = stage.world.machines
        site = next(it for it in stage.world.fleet.sites if machines[it].core.registry is registry)
        if not paused and site != stage.leader():
            paused.append(site)
            stage.strike("pause", site, for_s=900)
            await sleep(machines[site], 1)
        return records

    monkeypatch.setattr(Registry, "records", read_and_be_paused)
    stage.until("fault")
    assert stage.ask(stage.leader(), "cancel", "a").code == 200
    stage.run(1500)
    assert not stage.all("previewed", node=paused[0])
