"""A job is delivered on the answers of two sites, however long they take, and does not fail while two would answer."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest

from overfly.ground.network import messages as msg
from overfly.ground.site import SiteCore
from tests.simulation.stage import STEP_S, Stage, chain
from tests.simulation.test_unread_reports import read_late


def until_asked(stage: Stage, monkeypatch: pytest.MonkeyPatch) -> dict[str, list[Callable[[], None]]]:
    """Play until two sites have been asked for the product. Return what makes each answer its questions so far."""
    answers: dict[str, list[Callable[[], None]]] = {}

    handle = SiteCore.handle

    def hold(site: SiteCore, message: msg.Message) -> None:
        if isinstance(message, msg.AskReport):
            answers.setdefault(site.host.name, []).append(partial(handle, site, message))
        else:
            handle(site, message)

    monkeypatch.setattr(SiteCore, "handle", hold)
    while len(answers) < 2:
        stage.world.timeline.run_until(stage.now_s + STEP_S)
        assert not stage.all("delivered")
    return answers


def test_no_job_fails_whose_product_is_at_two_sites_though_their_reports_lie_unread_for_hours(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=3600))
    stage.until("booked")
    read_late(stage, 8 * 3600, monkeypatch)
    stage.run(5.1 * 3600)
    assert stage.record("a").status == "delivered"


def test_an_answer_counts_however_long_the_other_takes_and_nothing_is_forwarded_meanwhile(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain())
    quick, slow = until_asked(stage, monkeypatch).values()
    quick[0]()
    for station in stage.world.fleet.stations:
        monkeypatch.setattr(stage.world.machines[station.name].core, "_transfer", None)
    stage.run(400)
    slow[0]()
    stage.run(1)
    assert stage.record("a").status == "delivered"


@pytest.mark.parametrize("fault", ["reboot", "dropout", "blame", "the leader's pause"])
def test_an_answer_stops_counting_if_its_site_may_have_lost_the_product_before_the_other_comes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, fault: str
) -> None:
    stage = Stage(tmp_path, chain())
    (first, quick), (_, slow) = until_asked(stage, monkeypatch).items()
    quick[0]()
    stage.run(1)
    if fault == "blame":
        stage.ground_control.state.notes.blame([first])
    elif fault == "the leader's pause":
        stage.strike("pause", *stage.world.fleet.sites, for_s=190)
    else:
        stage.strike(fault, first, for_s=20 if fault == "reboot" else 3000)
    stage.run(200)
    slow[0]()
    stage.run(5)
    assert not stage.record("a").ended
    monkeypatch.undo()
    stage.until("delivered")


def test_a_run_of_blames_has_only_the_confirming_sites_asked_and_only_a_few_times(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain())
    answers = until_asked(stage, monkeypatch)
    sites, state = list(answers), stage.ground_control.state
    # Each answer is in doubt by the time that it is weighed.
    monkeypatch.setattr(state.notes, "blamed_s", lambda _: state.now_s + STEP_S)
    for question in range(10):
        for site in sites:
            for answer in answers[site][question : question + 1]:
                answer()
            stage.run(1)
    assert {site: len(asked) for site, asked in answers.items()} == dict.fromkeys(sites, 2)
    assert len(sites) == 2 and stage.record("a").status == "delivered"


def test_a_site_that_has_lost_its_copy_since_it_reported_does_not_count(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain())
    (site, one), (_, other) = until_asked(stage, monkeypatch).items()
    store = stage.world.machines[site].core.store
    store.release(store.of_job("a"))
    one[0]()
    other[0]()
    stage.run(5)
    assert not stage.record("a").ended
    monkeypatch.undo()
    stage.until("delivered")


def test_no_delivery_is_written_for_a_shard_that_was_replaced_while_the_sites_were_asked(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain())
    first_answers = [answers[0] for answers in until_asked(stage, monkeypatch).values()]
    stage.strike_shard(stage.shards()[0])
    stage.until("shard_replaced")
    for answer in first_answers:
        answer()
    stage.run(5)
    assert stage.shard.jobs.controllers["a"].record == stage.record("a")
    monkeypatch.undo()
    assert stage.keeps_every_promise().figures["delivered"] == 1
