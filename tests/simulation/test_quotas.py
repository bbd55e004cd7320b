"""A greedy analyst, Eve, and a modest one, Ada, share a fleet and its planners."""

from collections import Counter
from pathlib import Path
from typing import Any

import pytest

from overfly.ground.sequencer.admission import limits
from overfly.ground.sequencer.admission.fair_share import Share
from overfly.ground.sequencer.admission.usage import Usage
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.model.calls.principal import DEFAULT_QUOTA, FIRST_OPERATOR, Principal, Quota
from overfly.model.future import Future
from overfly.model.jobs.job import Answer, Quote
from overfly.model.jobs.plan import PlanRequest
from overfly.orbits import light
from overfly.workloads.generate import make_workload
from tests.simulation.stage import STEP_S, Stage, chain, job
from tests.swarm.jobs import Json

ADA = Principal("ada", "analyst")
EVE = Principal("eve", "analyst", Quota(jobs=10**6, capture_gb=10**6))
"""Only her fair share holds her back."""


class Services(Stage):
    def __init__(self, folder: Path, shape: str = "five-sites", policy: str = "") -> None:
        super().__init__(folder, chain("first"), shape=shape, policy=policy)
        self.until("booked")

    def send(self, who: Principal, jobs: list[Json], call: str = "submit") -> list[Future[Any]]:
        """All at once, spread over the sites that are up."""
        machines = [self.world.machines[site] for site in self.world.fleet.sites]
        services = [machine.core.service for machine in machines if machine.alive]
        return [getattr(services[i % len(services)], call)(job, who) for i, job in enumerate(jobs)]

    def hear(self, asked: list[Future[Any]]) -> list[Any]:
        while not all(future.done for future in asked):
            self.world.timeline.run_until(self.now_s + STEP_S)
        return [future.result() for future in asked]

    def submit(self, who: Principal, jobs: list[Json]) -> list[Answer]:
        batches = (jobs[first : first + 30] for first in range(0, len(jobs), 30))
        return [answer for batch in batches for answer in self.hear(self.send(who, batch))]


def outcomes(answers: list[Answer]) -> Counter[int | str]:
    return Counter(answer.limit or answer.code for answer in answers)


def chains(prefix: str, count: int, **more: object) -> list[Json]:
    return [chain(f"{prefix}{i}", **more) for i in range(count)]


def later(prefix: str, count: int, **more: object) -> list[Json]:
    """Jobs that stay under way for as long as a test lasts."""
    return chains(prefix, count, **{"size_mb": 100, "not_before_s": 20_000} | more)


def test_a_quota_holds_against_requests_that_come_together_at_all_sites(tmp_path: Path) -> None:
    stage, eve = Services(tmp_path), Principal("eve", "analyst", Quota(jobs=5))
    jobs = later("e", 30)
    answers = stage.submit(eve, jobs)
    assert outcomes(answers) == {201: 5, "jobs": 25}
    over = next(answer for answer in answers if answer.limit)
    assert over.code == 409 and "over quota" in over.reason and "overfly token quota eve" in over.reason

    # At her quota she can still repeat a submission, and a dry run says what a new one would get.
    again = stage.submit(eve, jobs)
    assert [answer.code for answer in again] == [200 if a.code == 201 else 409 for a in answers]
    assert outcomes(stage.hear(stage.send(eve, later("dry", 1), "quote"))) == {"jobs": 1}
    assert outcomes(stage.submit(ADA, later("a", 6))) == {201: 6}

    admitted = next(answer.record.key for answer in answers if answer.record)
    assert stage.ask(stage.leader(), "cancel", admitted).code == 200
    refused = [job for job, answer in zip(jobs, answers, strict=True) if answer.limit]
    assert outcomes(stage.submit(eve, refused)) == {201: 1, "jobs": 24}


def test_a_quota_of_data_counts_every_capture_until_its_job_is_delivered(tmp_path: Path) -> None:
    stage, eve = Services(tmp_path), Principal("eve", "analyst", Quota(capture_gb=3))
    assert outcomes(stage.submit(eve, chains("e", 4, size_mb=1200))) == {201: 2, "capture_gb": 2}
    [too_large] = stage.submit(eve, [chain("large", size_mb=3001)])
    assert "Split the job" in too_large.reason
    while not all(record.ended for record in stage.records()):
        stage.run(60)
    assert outcomes(stage.submit(eve, chains("f", 4, size_mb=1200))) == {201: 2, "capture_gb": 2}


def layers(key: str, *widths: int, last_op: str = "mosaic") -> Json:
    """A capture of 100 MB, then layers of mosaics that each read all of the layer before, and one step to join them."""
    steps, before = [("cap", "capture")], ["cap"]
    for depth, width in enumerate(widths):
        layer = [f"m{depth}-{i}" for i in range(width)]
        steps += [(name, "mosaic", *before) for name in layer]
        before = layer
    return job(key, *steps, ("join", last_op, *before), size_mb=100, not_before_s=20_000)


def test_a_quota_of_data_counts_what_steps_make_of_a_capture(tmp_path: Path) -> None:
    stage, eve = Services(tmp_path), Principal("eve", "analyst", Quota(capture_gb=1))
    growing = [
        layers("large product", 2, 2, 2, 2, 2),
        layers("small product", 2, 2, 2, 2, 2, last_op="change"),
        layers("small outputs", 12, last_op="change"),
    ]
    assert outcomes(stage.submit(eve, growing)) == {"capture_gb": 3}
    assert outcomes(stage.hear(stage.send(eve, growing[:1], "quote"))) == {"capture_gb": 1}
    # Each has 4 mosaics of 90 MB. Neither those under way nor those being planned count as only their captures.
    assert outcomes(stage.submit(eve, [layers(f"e{i}", 4) for i in range(5)])) == {201: 2, "capture_gb": 3}


@pytest.mark.parametrize("after_s", [1, 4.5, 5, 9, 60])
def test_a_quota_holds_when_the_leader_dies_in_a_burst(tmp_path: Path, after_s: float) -> None:
    stage, eve = Services(tmp_path), Principal("eve", "analyst", Quota(jobs=5))
    stage.send(eve, later("e", 20))
    stage.run(after_s)
    stage.strike("kill", stage.leader(), for_s=10_000)
    stage.run(1)
    while 503 in outcomes(stage.submit(eve, later("f", 20))):
        stage.run(60)
    stage.run(60)
    assert sum(record.owner == "eve" for record in stage.records()) == 5


def everywhere(seed: int, count: int) -> list[Json]:
    return [submission.job for submission in make_workload(seed, count, hours=1, max_tiles=2)]


def snapshots(count: int) -> list[Json]:
    """Jobs that take much camera time at one place, and hardly anything else."""
    captures = [(f"cap{i}", "capture") for i in range(10)]
    join = ("join", "mosaic", *(name for name, _ in captures))
    return [job(f"e{i}", *captures, join, size_mb=1, deadline_s=40_000) for i in range(count)]


@pytest.mark.parametrize(
    ("greedy", "modest", "short"),
    [
        (everywhere(1, 240), everywhere(2, 10), "processor time"),
        (snapshots(90), chains("a", 10, size_mb=100), "camera time"),
    ],
    ids=["everywhere", "at one place"],
)
def test_a_greedy_analyst_leaves_room_for_a_modest_one(
    tmp_path: Path, greedy: list[Json], modest: list[Json], short: str
) -> None:
    stage = Services(tmp_path / "analyst", "dense")
    answers = stage.submit(EVE, greedy)
    reasons = [answer.reason for answer in answers if answer.limit == "fair_share"]
    assert outcomes(answers)[201] >= 10 and short in reasons[0]
    assert outcomes(stage.submit(ADA, modest)) == {201: 10}

    # An operator has no limits, so the same flood is admitted until the fleet is full.
    stage = Services(tmp_path / "operator", "dense")
    unlimited = outcomes(stage.submit(FIRST_OPERATOR, greedy))
    assert "fair_share" not in unlimited and unlimited[201] > 2 * outcomes(answers)[201]


def test_an_expedited_order_passes_the_fair_share_but_not_the_quota(tmp_path: Path) -> None:
    stage, jobs = Services(tmp_path, "dense"), snapshots(70)
    admitted = outcomes(answers := stage.submit(EVE, jobs[:60]))[201]
    assert answers[-1].limit == "fair_share"
    expedited = Principal("eve", "analyst", Quota(admitted + 4, 10**6), is_expedited=True)
    assert outcomes(stage.submit(expedited, jobs[60:])) == {201: 4, "jobs": 6}


def verdicts(stage: Services) -> list[Share | None]:
    """Return the share that would bar Eve's next job, for each second at which it might start.

    A share falls by the moment as captures pass, so two leaders can be compared only at the same times.
    """
    sequencer = stage.ground_control.sequencer
    fair_share = sequencer._quotes._limits._fair_share
    snapshot = next(one.live.job for one in sequencer.jobs.saved.values() if one.record.owner == "eve")
    return [fair_share.exhausted_share("eve", snapshot, start_s) for start_s in range(200, 520)]


def test_a_share_holds_under_a_new_leader_that_has_yet_to_sum_up_its_plans(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(LiveJobs, "tally_inherited", lambda _: Future())
    same, changed = stages = [Services(tmp_path / name, "dense") for name in ("same", "changed")]
    for stage in stages:
        assert "fair_share" in outcomes(stage.submit(EVE, snapshots(60)))
    changed.ground_control.term.resign()
    for stage in stages:
        stage.run(70)
    jobs = changed.ground_control.sequencer.jobs
    assert set(jobs.usage.untallied()) == {record.key for record in changed.records()}
    changed.hear(changed.send(EVE, [chain("dry")], "quote"))
    assert verdicts(changed) == verdicts(same)
    assert any(verdicts(same)) and not all(verdicts(same))
    assert outcomes(changed.submit(EVE, snapshots(120)[60:])).keys() == {201, "fair_share"}


def test_an_analyst_who_has_had_her_share_of_one_place_can_order_another_place_or_time(
    tmp_path: Path,
) -> None:
    stage = Services(tmp_path, "dense")
    assert "fair_share" in outcomes(stage.submit(EVE, snapshots(60)))
    others = [chain("elsewhere", size_mb=1, lon=20), chain("later", size_mb=1, not_before_s=20_000)]
    assert outcomes(stage.submit(EVE, others)) == {201: 2}


def test_a_flood_waits_for_the_planners_behind_a_modest_analysts_job(tmp_path: Path) -> None:
    stage = Services(tmp_path)
    flood = stage.send(EVE, chains("e", 260, deadline_s=1, priority="urgent"))
    stage.run(1)
    assert outcomes(stage.submit(ADA, [chain("modest")])) == {201: 1}
    assert outcomes([future.result() for future in flood if future.done])[409] <= 4
    turned_away = [answer for answer in stage.hear(flood) if answer.limit == "queue"]
    assert len(turned_away) >= 60 and {answer.code for answer in turned_away} == {503}


def test_large_jobs_use_up_a_quota_by_their_size(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(limits, "BYTES_PER_JOB", 1)  # The default quota then has 10 kB.
    stage, names = Services(tmp_path), [name.ljust(256, "\U0001f30d") for name in "ab"]
    steps = (names[0], "capture"), (names[1], "cloud_mask", names[0])
    large = [job(f"large{i}", *steps, size_mb=100, not_before_s=20_000) for i in range(6)]
    bo = Principal("bo", "analyst", DEFAULT_QUOTA)
    answers = stage.submit(bo, large)
    assert outcomes(answers) == {201: 3, "jobs": 3}
    assert all("in the job records" in answer.reason for answer in answers if answer.limit)
    assert outcomes(stage.submit(ADA, later("a", 6))) == {201: 6}
    stage.hear(stage.send(bo, [answer.record.key for answer in answers if answer.record], "cancel"))
    assert outcomes(stage.submit(bo, later("b", 6))) == {201: 6}


def test_floods_of_dry_runs_leave_room_for_other_peoples(tmp_path: Path) -> None:
    stage = Services(tmp_path)
    for who in (EVE, Principal("mallory", "analyst")):
        stage.send(who, chains("e", 50), "quote")
    stage.run(1)
    asked = stage.send(ADA, [chain()], "quote") + stage.send(FIRST_OPERATOR, [chain()], "quote")
    assert [type(answer) for answer in stage.hear(asked)] == [Quote, Quote]


def test_the_daylight_of_many_captures_is_worked_out_in_turns_and_within_the_limits(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, at_once, spans = Stage(tmp_path, chain()), Counter[float](), light.allowed_spans
    stage.until("booked")
    monkeypatch.setattr(light, "allowed_spans", lambda *asked: at_once.update([stage.now_s]) or spans(*asked))
    tiles = [(f"c{i}", "capture") for i in range(200)]
    wide = job("wide", *tiles, ("all", "mosaic", *(name for name, _ in tiles)), start="when_possible")
    service = stage.world.machines[stage.leader()].core.service
    asked = [service.quote(wide, Principal("eve", "analyst", Quota(0, 0))) for _ in range(8)]
    stage.run(60)
    assert outcomes([future.result() for future in asked]) == {"jobs": 2, "queue": 6}
    assert at_once.total() == 2 * len(tiles) and max(at_once.values()) <= 32


def test_no_default_quota_keeps_an_analyst_from_an_idle_fleet(tmp_path: Path) -> None:
    jobs = [chain(f"a{i}", lon=i * 7 % 360 - 180, size_mb=10, not_before_s=20_000) for i in range(150)]
    assert outcomes(Services(tmp_path, "dense").submit(ADA, jobs)) == {201: 150}


def test_the_default_quota_leaves_other_analysts_half_of_the_storage(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Services(tmp_path)
    fleet, bo = stage.world.fleet, Principal("bo", "analyst")
    storage_mb = sum(fleet.capabilities[satellite.name].storage_mb for satellite in fleet.satellites)
    monkeypatch.setattr(Usage, "data_of", lambda *_: round(0.11 * storage_mb))
    assert outcomes(stage.submit(ADA, later("a", 8))) == {201: 5, "fair_share": 3}
    assert outcomes(stage.submit(bo, later("b", 2))) == {201: 2}
    assert outcomes(stage.submit(EVE, later("e", 8))) == {201: 8}


def test_analysts_share_the_planners_and_an_urgent_job_passes_its_own_analysts_queue(tmp_path: Path) -> None:
    stage, busy = Services(tmp_path, policy="queue.min_workers = 14"), Counter[str]()
    begun: list[tuple[float, str]] = []

    def delay_s(asked: PlanRequest) -> float:
        busy.update(asked.job.key[0])
        begun.append((stage.world.timeline.now_s, asked.job.key))
        return 60

    stage.world.machines[stage.leader()].planners._delay_s = delay_s
    stage.send(EVE, [later(f"e{i}-", 1, lon=9 * i - 180)[0] for i in range(40)])
    stage.run(30)
    assert busy == {"e": 12}
    urgent = stage.send(EVE, later("urgent", 1, priority="urgent", lon=90))
    stage.send(ADA, later("a", 12, lon=20))
    stage.run(20)
    assert busy == {"e": 12, "a": 2}
    assert outcomes(stage.hear(urgent)) == {201: 1}
    # The workers that finish together with the urgent job's take their next plans in that same second.
    answered_s = stage.world.timeline.now_s
    assert sum(key.startswith("e") and at_s < answered_s - 1 for at_s, key in begun) < 38
    assert len({key for _, key in begun if key.startswith("e")}) <= 24
