"""Other sites follow the leader's ledger. One that takes over enters only what has changed, and ends up the same."""

import traceback
from collections import Counter
from functools import partialmethod
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.ground import follower
from overfly.ground.records.schema import LIVE, decode_live, encode
from overfly.ground.sequencer import sequencer
from overfly.ground.sequencer.admission.usage import Usage
from overfly.model.ports import Entry
from overfly.resources.ledger import Ledger
from overfly.simulation.records import SiteRecords
from tests.simulation.stage import Stage, chain
from tests.simulation.test_quotas import EVE, Services, later, outcomes
from tests.simulation.test_round_trips import Patch, spy

FOLLOWING = "shards.follow_from_jobs = 8"
JOBS = 12
GAPS_S = 900
"""It is longer than the gap between a follower's looks."""


def busy(folder: Path) -> Services:
    stage = Services(folder, policy=FOLLOWING)
    assert outcomes(stage.submit(EVE, later("e", JOBS))) == {201: JOBS}
    stage.run(GAPS_S)
    return stage


def decoded_by(patch: Patch, module: object) -> Counter[str]:
    counts = Counter[str]()

    def counted(value: bytes) -> object:
        counts[(live := decode_live(value)).job.key] += 1
        return live

    patch.setattr(module, "decode_live", counted)
    return counts


def change_leader(stage: Stage) -> None:
    stage.strike("reboot", stage.leader(), for_s=3000)
    stage.until("elected")
    assert not stage.all("following_failed")


def is_as_if_built_anew(stage: Stage) -> bool:
    """Hold the leader's ledger and sums against those that the plans in the records give."""
    new, fleet = stage.ground_control.sequencer, stage.world.fleet
    ledger, fresh = new.committer.ledger, Ledger(fleet)
    lives = [decode_live(entry.value) for entry in stage.world.cluster.scan(LIVE, "", 99)]
    plans = {live.job.key: live.plan.reservations for live in lives}
    others = {key: held for key, held in ledger.held.items() if stage.world.cluster.get(f"vacating/{key}")}
    fresh.apply([*plans.values(), *others.values()])
    fresh.move_to(ledger.window)
    sums = Usage(fleet, fresh)
    for live in lives:
        sums.follow(stage.record(live.job.key), live.job, live.plan)
        new.jobs.usage.tally(live.job.key)
    names = "jobs", "data_mb", "product_bytes", "_own", "_all", "_captures"
    return (
        ledger.held == fresh.held
        and np.array_equal(ledger.timelines.busy, fresh.timelines.busy)
        and np.array_equal(ledger.timelines.level, fresh.timelines.level)
        and all(getattr(new.jobs.usage, name) == getattr(sums, name) for name in names)
    )


def test_a_site_that_has_followed_takes_over_without_entering_any_plan(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage, decoded = busy(tmp_path), decoded_by(monkeypatch, sequencer)
    summed = []
    spy(monkeypatch, Usage, "_reserved_by", lambda owner, plan: summed.append(plan.job))
    change_leader(stage)
    assert not {*decoded, *summed} - {"first"} and is_as_if_built_anew(stage)


def test_what_has_changed_since_a_site_last_looked_is_entered_when_it_takes_over(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage = busy(tmp_path)
    monkeypatch.setattr(follower.Follower, "hear", lambda *_: None)
    assert stage.ask(stage.leader(), "cancel", "e0").code == 200
    assert outcomes(stage.submit(EVE, later("new", 2))) == {201: 2}
    stage.strike("dropout", stage.plan("e1").tasks[0].node, for_s=40_000)
    stage.until("replanned", job="e1")
    assert stage.world.cluster.get(LIVE + "e0") is None
    decoded = decoded_by(monkeypatch, sequencer)
    change_leader(stage)
    assert {"e1", "new0", "new1"} <= decoded.keys() and is_as_if_built_anew(stage)


def test_a_plan_is_entered_once_and_none_while_the_jobs_are_few(tmp_path: Path, monkeypatch: Patch) -> None:
    decoded, looks = decoded_by(monkeypatch, follower), []
    spy(monkeypatch, SiteRecords, "applied_revisions", looks.append)
    stage = Services(tmp_path, policy=FOLLOWING)
    stage.submit(EVE, later("few", 3))
    stage.run(GAPS_S)
    assert not decoded and not looks
    stage.submit(EVE, later("e", JOBS))
    stage.run(3 * GAPS_S)
    assert {decoded[f"e{number}"] for number in range(JOBS)} == {len(stage.world.fleet.sites) - 1}


def test_only_the_same_bytes_count_as_followed(tmp_path: Path) -> None:
    """Records that go on from an accepted loss could have another entry at the same revision."""
    stage = busy(tmp_path)
    entry, followed = stage.world.cluster.get(LIVE + "e0"), follower.FollowedPlans(stage.world.fleet)
    followed.enter(entry, "eve")
    other = encode(replace(decode_live(entry.value), reruns=1))
    assert followed.take(Entry(entry.key, other, entry.revision)) is None
    assert not followed.ledger.held and not followed.usage.has_plan("e0")


def test_a_bug_in_following_costs_no_site_and_no_job(tmp_path: Path, monkeypatch: Patch) -> None:
    monkeypatch.setattr(Usage, "foresee", lambda *_: 1 / 0)
    stage = busy(tmp_path)
    assert "ZeroDivisionError" in stage.all("following_failed")[0]["detail"]
    stage.strike("reboot", stage.leader(), for_s=3000)
    stage.until("elected")
    assert is_as_if_built_anew(stage)


@pytest.mark.parametrize("for_s", [60, 3000])
def test_every_promise_is_kept_through_changes_of_leader_among_followers(tmp_path: Path, for_s: int) -> None:
    jobs = (chain(f"j{number}", size_mb=100, lon=20 * number, not_before_s=1500) for number in range(8))
    stage = Stage(tmp_path, *jobs, gap_s=200, policy="shards.follow_from_jobs = 1")
    for event in ("captured", "delivered"):
        stage.until(event)
        stage.strike("reboot", stage.leader(), for_s=for_s)
        stage.until("elected")
    assert stage.keeps_every_promise().figures["delivered"] == 8 and not stage.all("following_failed")


def test_a_new_leader_recovers_without_a_read_from_a_quorum(tmp_path: Path, monkeypatch: Patch) -> None:
    stage, reads = busy(tmp_path), Counter[str]()
    recover, calls = sequencer.Sequencer.recover, ("get", "get_many", "changed", "scan")

    async def noted(own: sequencer.Sequencer, previous_term: int) -> None:
        await recover(own, previous_term)

    def count(records: SiteRecords, call: str, *given: object) -> object:
        is_own = any(frame.f_code is noted.__code__ for frame, _ in traceback.walk_stack(None))
        reads["quorum" if type(records) is SiteRecords else "own replica"] += is_own
        return real[call](records, *given)

    class AsOf(SiteRecords):
        def __init__(self, records: SiteRecords, _: int) -> None:
            self.__dict__ = records.__dict__

    real = {call: getattr(SiteRecords, call) for call in calls}
    for call in calls:
        monkeypatch.setattr(SiteRecords, call, partialmethod(count, call))
    monkeypatch.setattr(SiteRecords, "as_of", lambda records, revision: AsOf(records, revision))
    monkeypatch.setattr(sequencer.Sequencer, "recover", noted)
    change_leader(stage)
    assert reads["own replica"] > 10 and not reads["quorum"]
