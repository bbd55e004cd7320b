"""When the client sends the jobs of a batch again, before a site that is only a function and a clock that it sets."""

import json
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any, NoReturn

import httpx
import pytest
from msgspec.structs import replace

from overfly.client import Client, batches
from overfly.model.calls.batch import BatchAnswer
from overfly.model.errors import Refused
from overfly.model.jobs.job import ErrorBody, JobRecord
from overfly.model.jobs.refusals import SPLIT_THE_JOB

NO_ROOM = ErrorBody("no room", refused=True, may_pass=True)
OVER_SHARE = replace(NO_ROOM, reason="over the share", limit="fair_share")
OVER_QUOTA = replace(NO_ROOM, reason="over the quota", limit="jobs")
NO_SOURCE = ErrorBody("submit its source first", refused=True)
TOO_LATE = replace(NO_ROOM, reason="its deadline has passed while it waited")
OFFER = replace(NO_ROOM, earliest_deadline_s=900)
Decide = Callable[[dict[str, Any], float], ErrorBody | None]


class Fleet(Client):
    """It takes a second to `decide` a job, given how long that has waited. A job is under way for a minute."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        super().__init__(["http://127.0.0.1:1", "http://127.0.0.1:2"], "secret")
        self.now_s, self.admitted = 0.0, list[JobRecord]()
        self.decide: Decide = lambda *_: None
        monkeypatch.setattr(batches, "time", SimpleNamespace(monotonic=lambda: self.now_s, sleep=self.sleep))

    def sleep(self, seconds: float) -> None:
        self.now_s += seconds
        assert self.now_s < 10_000, "the batch never ends"

    def admit(self, key: str, wait_s: float = 0) -> JobRecord:
        start_s = self.now_s + wait_s
        job = JobRecord(key, "accepted", "", "routine", start_s, 0, start_s + 60, submitted_s=self.now_s)
        self.admitted.append(job)
        return job

    def jobs(self, *_: object) -> Iterator[JobRecord]:
        return (job for job in self.admitted if job.expected_s > self.now_s)

    def _answers(self, lines: list[bytes], first_s: float) -> Iterator[BatchAnswer]:
        for number, job in enumerate(map(json.loads, lines), 1):
            self.sleep(1)
            error = self.decide(job, self.now_s - first_s)
            record = None if error else self.admit(job["key"])
            yield BatchAnswer(number, 409 if error else 201, job["key"], record, error)

    def errors(self, count: int, **how: bool) -> list[ErrorBody | None]:
        jobs = [{"key": f"j{number}", "deadline_s": 100} for number in range(count)]
        return [it.error for it in sorted(self.submit_all(jobs, **how), key=lambda it: it.line)]


@pytest.fixture
def fleet(monkeypatch: pytest.MonkeyPatch) -> Iterator[Fleet]:
    with Fleet(monkeypatch) as fleet:
        yield fleet


def test_a_paced_job_does_not_count_the_time_behind_the_rest_of_its_file(fleet: Fleet) -> None:
    final = replace(TOO_LATE, may_pass=False)
    fleet.decide = lambda job, waited_s: final if waited_s > job["deadline_s"] else None
    assert fleet.errors(300, paced=True) == [None] * 300


@pytest.mark.parametrize("refusal", [NO_ROOM, replace(NO_ROOM, limit="jobs")])
def test_a_paced_job_waits_for_what_its_senders_jobs_will_free(fleet: Fleet, refusal: ErrorBody) -> None:
    fleet.admit("from another file")
    fleet.decide = lambda *_: refusal if any(fleet.jobs()) else None
    assert fleet.errors(10, paced=True) == [None] * 10


def test_a_held_job_outlasts_a_time_that_does_not_suit_it(fleet: Fleet) -> None:
    answers = [None, NO_ROOM, ErrorBody("no overflight", refused=True), None]
    fleet.decide = lambda *_: answers.pop(0)
    assert fleet.errors(2, paced=True) == [None, None]


def test_a_paced_job_is_refused_once_no_earlier_job_is_left_to_wait_for(fleet: Fleet) -> None:
    def decide(job: dict[str, Any], _: float) -> ErrorBody | None:
        if fleet.now_s > 30:
            fleet.admit(f"a later one at {fleet.now_s}")
        return None if job["key"] == "j0" else NO_ROOM

    fleet.admit("next week's", 7 * 86_400)
    fleet.decide = decide
    assert fleet.errors(9, paced=True) == [None, *[NO_ROOM] * 8] and fleet.now_s > 60


def test_a_paced_job_does_not_wait_for_a_pause_to_end(fleet: Fleet) -> None:
    fleet.admit("earlier")
    fleet.decide = lambda *_: replace(NO_ROOM, limit="paused")
    assert all(fleet.errors(1, paced=True)) and fleet.now_s == 1


@pytest.mark.parametrize("answers", [[OFFER, TOO_LATE], [TOO_LATE, TOO_LATE, OFFER]])
def test_an_offer_is_taken_though_the_job_still_counts_from_its_batch(
    fleet: Fleet, answers: list[ErrorBody]
) -> None:
    left = iter(answers)
    fleet.decide = lambda job, _: None if job["deadline_s"] == 900 else next(left)
    assert fleet.errors(1, accept_offers=True) == [None]


@pytest.mark.parametrize(("paced", "error"), [(True, None), (False, OVER_SHARE)])
def test_a_job_that_has_taken_an_offer_may_meet_the_fair_share(
    fleet: Fleet, paced: bool, error: ErrorBody | None
) -> None:
    fleet.decide = lambda job, _: (
        OFFER if job["deadline_s"] < 900 else OVER_SHARE if fleet.now_s < 50 else None
    )
    assert fleet.errors(1, paced=paced, accept_offers=True) == [error]


def test_a_connection_that_breaks_after_a_long_wait_is_followed_by_another(fleet: Fleet) -> None:
    def decide(*_: object) -> None:
        if fleet.now_s < 100:
            fleet.sleep(100)
            raise httpx.ReadError("the site was killed")

    fleet.decide = decide
    assert fleet.errors(2) == [None, None]


@pytest.mark.parametrize("refusal", [OVER_QUOTA, replace(OVER_QUOTA, limit="capture_gb")])
def test_a_paced_job_waits_for_a_quota_that_another_file_takes_first(
    fleet: Fleet, refusal: ErrorBody
) -> None:
    others = [f"from another file, {number}" for number in range(5)]

    def decide(*_: object) -> ErrorBody | None:
        if others and not any(fleet.jobs()):
            fleet.admit(others.pop())
        return refusal if any(fleet.jobs()) else None

    fleet.decide = decide
    assert fleet.errors(3, paced=True) == [None] * 3 and not others


def test_a_paced_job_that_is_larger_than_the_quota_waits_for_no_later_job(fleet: Fleet) -> None:
    too_large = replace(OVER_QUOTA, reason=f"over quota. {SPLIT_THE_JOB}", limit="capture_gb")

    def decide(*_: object) -> ErrorBody:
        fleet.admit(f"a later one at {fleet.now_s}")
        return too_large

    fleet.decide = decide
    assert fleet.errors(2, paced=True) == [too_large] * 2


def reader(key: str, source: str, **fields: object) -> dict[str, object]:
    return {"key": key, "steps": [{"id": "input", "op": "product", "job": source}], **fields}


def needs_sources(fleet: Fleet, otherwise: Decide) -> None:
    def decide(job: dict[str, Any], waited_s: float) -> ErrorBody | None:
        sources = {step["job"] for step in job.get("steps", ())}
        return otherwise(job, waited_s) if sources <= {it.key for it in fleet.admitted} else NO_SOURCE

    fleet.decide = decide


@pytest.mark.parametrize("priority", ["routine", "urgent"])
@pytest.mark.parametrize("refusal", [OVER_QUOTA, OVER_SHARE])
def test_a_paced_reader_is_held_back_with_its_source(fleet: Fleet, refusal: ErrorBody, priority: str) -> None:
    tries = list[str]()

    def decide(job: dict[str, Any], _: float) -> ErrorBody | None:
        tries.append(job["key"])
        return refusal if any(fleet.jobs()) else None

    fleet.admit("earlier")
    needs_sources(fleet, decide)
    jobs = [{"key": "a"}, reader("b", "a"), reader("c", "b", priority=priority)]
    assert [(it.key, it.code) for it in fleet.submit_all(jobs, paced=True)] == [(key, 201) for key in "abc"]
    assert tries.count("a") < 15, "the batch rests between its tries, though a reader is still untried"


@pytest.mark.parametrize("ever_fits", [True, False])
def test_a_paced_reader_is_not_given_up_while_its_source_is_under_way(fleet: Fleet, ever_fits: bool) -> None:
    too_soon = ErrorBody("its source is delivered too late", refused=True)
    needs_sources(
        fleet, lambda job, _: too_soon if "steps" in job and (any(fleet.jobs()) or not ever_fits) else None
    )
    answers = fleet.submit_all([{"key": "a"}, reader("b", "a")], paced=True)
    assert [it.error for it in answers] == [None, None if ever_fits else too_soon] and fleet.now_s > 60


def test_a_paced_reader_is_refused_if_no_earlier_line_gives_it_a_source(fleet: Fleet) -> None:
    needs_sources(fleet, lambda *_: NO_ROOM)
    jobs = [{"key": "a"}, reader("b", "a"), reader("c", "d"), reader("d", "c"), reader("e", "e")]
    errors = {it.key: it.error for it in fleet.submit_all(jobs, paced=True)}
    assert errors == {"a": NO_ROOM, **dict.fromkeys("bcde", NO_SOURCE)}


def test_a_paced_batch_sends_lines_that_are_no_jobs(fleet: Fleet) -> None:
    jobs = [{"key": "a", "steps": 1}, {"key": "b", "steps": [1]}, {"key": "c", "steps": [{"job": []}]}]
    assert [it.key for it in fleet.submit_all(jobs, paced=True)] == ["a", "b", "c"]


def test_a_taken_key_whose_history_is_refused_does_not_end_its_batch(
    fleet: Fleet, monkeypatch: pytest.MonkeyPatch
) -> None:
    def history(key: str) -> NoReturn:
        raise Refused(f"the history of {key!r} was lost")

    monkeypatch.setattr(fleet, "history", history)
    taken = ErrorBody("another job has this key")
    fleet.decide = lambda job, _: taken if job["key"] == "j0" else OFFER if job["deadline_s"] < 900 else None
    assert fleet.errors(2, accept_offers=True) == [taken, None]
