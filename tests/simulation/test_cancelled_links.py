"""Idle crosslinks are cancelled where a battery is short, and lost word of that costs only the saving."""

import csv
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from overfly.ground.uplink import CommandRouter
from overfly.model.fleets.contact import BrokenContact
from overfly.model.jobs.plan import PlanChange, Reservations
from overfly.resources import timelines as tl
from overfly.resources.kinds import TRANSMITTER
from overfly.runs.record import CONTACTS, UNANSWERED
from tests.simulation.stage import Stage, chain
from tests.swarm.trial import Event

POLICY = "energy.spare_share = 0.5"


def staged(folder: Path) -> tuple[Stage, Event]:
    """Play until one end has word of a cancellation. A second job keeps the run going until the link's time is over."""
    stage = Stage(folder, chain(), chain("b"), shape="flight", gap_s=3000, policy=POLICY)
    return stage, stage.until("link_cancelled")


def is_in_the_record(folder: Path, cancelled: Event) -> bool:
    with (folder / "record" / CONTACTS).open() as file:
        rows = [({row["a"], row["b"]}, float(row["start_s"])) for row in csv.DictReader(file)]
    assert max(start_s for _, start_s in rows) > cancelled["end_s"]
    return ({cancelled["node"], cancelled["peer"]}, cancelled["start_s"]) in rows


def test_both_ends_are_told_and_nobody_misses_the_link(tmp_path: Path) -> None:
    stage, cancelled = staged(tmp_path)
    stage.run(cancelled["start_s"] + 30 - stage.now_s)
    assert stage.all(
        "link_cancelled", node=cancelled["peer"], peer=cancelled["node"], start_s=cancelled["start_s"]
    )
    assert cancelled["peer"] not in stage.world.machines[cancelled["node"]].core.links.up
    stage.keeps_every_promise()
    assert not is_in_the_record(tmp_path, cancelled)


def test_the_saving_raises_the_charge_that_satellites_report(tmp_path: Path) -> None:
    def charge_wh(policy: str) -> float:
        stage = Stage(tmp_path / policy[-3:], chain(), shape="flight", policy=policy)
        stage.run(5000)
        return sum(level.charge_wh for level in stage.ground_control.sequencer.committer.flight.levels())

    assert charge_wh(POLICY) > charge_wh("energy.spare_share = 0.0") + 10


def test_an_end_that_has_forgotten_gets_its_peer_no_blame(tmp_path: Path) -> None:
    stage, cancelled = staged(tmp_path)
    stage.strike("reboot", cancelled["node"], for_s=1)
    stage.run(cancelled["start_s"] - stage.now_s)
    stage.until("failure", kind="missed_contact", about=[cancelled["peer"], cancelled["node"]])
    for _ in range(600):
        stage.run(1)
        assert cancelled["peer"] not in stage.ground_control.state.detector.suspected
    stage.keeps_every_promise()


def test_a_link_that_one_end_has_forgotten_is_paid_for_by_that_end(tmp_path: Path) -> None:
    stage, cancelled = staged(tmp_path)
    stage.run(cancelled["start_s"] - 100 - stage.now_s)
    stage.strike("reboot", cancelled["node"], for_s=1)
    stage.keeps_every_promise()
    with (tmp_path / "record" / UNANSWERED).open() as file:
        rows = [(row["a"], row["b"], float(row["start_s"])) for row in csv.DictReader(file)]
    assert (cancelled["node"], cancelled["peer"], cancelled["start_s"]) in rows
    assert {a for a, _, _ in rows} == {cancelled["node"]}


def test_a_link_that_both_ends_have_forgotten_is_paid_for(tmp_path: Path) -> None:
    stage, cancelled = staged(tmp_path)
    stage.run(cancelled["start_s"] - 100 - stage.now_s)
    stage.strike("reboot", cancelled["node"], cancelled["peer"], for_s=1)
    stage.keeps_every_promise()
    assert is_in_the_record(tmp_path, cancelled)


def test_the_next_leader_keeps_off_it_too(tmp_path: Path) -> None:
    stage, cancelled = staged(tmp_path)
    stage.strike("reboot", first := stage.leader(), for_s=600)
    stage.run(cancelled["start_s"] - stage.now_s)
    assert stage.leader() != first
    ends = sorted((cancelled["node"], cancelled["peer"]))
    assert BrokenContact(*ends, cancelled["end_s"]) in stage.ground_control.state.cancelled.ahead(stage.now_s)


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_link_that_a_change_has_freed_is_cancelled_only_once_that_is_saved(
    tmp_path: Path, is_saved: bool
) -> None:
    alone, _ = staged(tmp_path / "first")
    alone.run(2000)
    cancelled = alone.all("link_cancelled")[-1]
    link = {name: cancelled[name] for name in ("node", "peer", "start_s")}
    stage = Stage(tmp_path / "again", chain(), chain("b"), shape="flight", gap_s=3000, policy=POLICY)
    stage.until("booked")
    committer, fleet = stage.ground_control.sequencer.committer, stage.world.fleet
    first = committer.ledger.resources.first[TRANSMITTER, fleet.index[link["node"]]]
    start_s = int(link["start_s"])
    rows = [
        tl.Row(first + lane, start_s + 5, start_s + 10, 0, tl.HOLD, 0) for lane in range(fleet.most_terminals)
    ]
    committer.release([committer.ledger.pack("other", tl.to_array(rows))])
    committer.force(PlanChange(replace(stage.plan("a"), job="other", reservations=Reservations("other"))))
    if is_saved:
        committer.note_saved(["other"])
    stage.run(link["start_s"] - stage.now_s)
    assert bool(stage.all("link_cancelled", **link)) == is_saved


def test_neither_end_is_told_if_the_way_to_one_closes_while_the_list_is_saved(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    _, cancelled = staged(tmp_path / "first")
    route = CommandRouter.route

    def too_late_for_one_end(router: CommandRouter, satellite: str, *more: Any, **named: Any) -> Any:
        if satellite == cancelled["peer"]:
            return route(router, satellite, from_s=cancelled["end_s"] + 3000)
        return route(router, satellite, *more, **named)

    monkeypatch.setattr(CommandRouter, "route", too_late_for_one_end)
    stage = Stage(tmp_path / "again", chain(), chain("b"), shape="flight", gap_s=3000, policy=POLICY)
    stage.run(cancelled["start_s"] + 30)
    assert cancelled["start_s"] in {link.start_s for link in stage.ground_control.state.cancelled.links}
    assert not stage.all("failure", kind="missed_contact")
    assert cancelled["peer"] in stage.world.machines[cancelled["node"]].core.links.up
