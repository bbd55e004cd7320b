"""The analysts, and the summary of what they saw, against a scripted ground control on virtual time."""

import hashlib
import heapq
import itertools
import json

import pytest

from overfly.model.errors import InputError
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.future import Future
from overfly.model.jobs.job import Answer, JobRecord
from overfly.model.jobs.job_format import parse_job, product_file
from overfly.runs.analysts import Analysts
from overfly.runs.record import Record
from overfly.workloads.workload import Submission, write_workload
from tests.fleets import EXAMPLES, JOB

FLEET = load_fleet(EXAMPLES / "kestrel.toml")
TAKES_S = 3000


def job(key, **fields):
    return JOB | {"key": key, **fields}


class World:
    """Admits a job if its deadline is 1,000 s or more, and ends it TAKES_S after its start."""

    speed = 120

    def __init__(self, folder, workload, trouble=lambda site, call, now_s: 0, seed=0):
        write_workload(folder / "day.jsonl", workload)
        self.folder = folder
        self.record = Record.create(folder / "out", EXAMPLES / "kestrel.toml", folder / "day.jsonl", None)
        self.analysts = Analysts(
            self, self.call, FLEET.sites, workload, self.record, seed, folder / "products"
        )
        self.trouble = trouble
        self.jobs = {}
        self.now_s, self.timers, self.order = 0.0, [], itertools.count()

    def now(self):
        return self.now_s

    def at(self, time_s, callback):
        heapq.heappush(self.timers, (time_s, next(self.order), callback))

    def call(self, site, call):
        """`trouble` gives 0 for none, a status code, or None for silence."""
        code = self.trouble(site, call, self.now_s)
        answer = None if code is None else Answer(code) if code else self.answer(call)
        future = Future()
        self.at(self.now_s + (1 if answer else 200), lambda: future.resolve(answer))
        return future

    def answer(self, call):
        if call.kind == "submit":
            return self.admit(call.job)
        if call.key not in self.jobs:
            return Answer(404)
        if call.kind == "cancel":
            self.end(call.key, "cancelled")
        if call.kind == "product":
            return Answer(200, body=call.key.encode())
        return Answer(200, self.jobs[call.key])

    def admit(self, raw):
        try:
            valid = parse_job(raw, FLEET)
        except InputError as error:
            return Answer(422, reason=str(error))
        key, start_s = valid.key, self.now_s + valid.not_before_s
        if key in self.jobs:
            return Answer(200, self.jobs[key])
        if valid.deadline_s < 1000:
            return Answer(409, reason="refused: too soon")
        self.jobs[key] = JobRecord(key, "accepted", "", "routine", start_s, 0, start_s + TAKES_S)
        self.at(start_s + TAKES_S, lambda: self.end(key, "failed" if key == "doomed" else "delivered"))
        return Answer(201, self.jobs[key])

    def end(self, key, status):
        if not self.jobs[key].ended:
            self.jobs[key] = JobRecord(key, status, "", "routine", self.jobs[key].start_s, 0, 0, self.now_s)
            self.record.events("ground").write(self.now_s, "oregon", status, {"job": key})

    def run_until(self, done):
        while not done():
            self.now_s, _, callback = heapq.heappop(self.timers)
            callback()

    def play(self, until_s=50_000):
        self.analysts.start()
        self.run_until(lambda: self.analysts.settled or self.now_s > until_s)
        last_round = self.analysts.last_round()
        self.run_until(lambda: last_round.done)
        self.summary = self.record.finish(speed=120, wall_s=1, cpu_s=1, peak_memory_mb=1)
        self.history = [
            json.loads(line) for line in (self.folder / "out/history.jsonl").read_text().splitlines()
        ]
        return self

    def calls(self, kind, key):
        return [line for line in self.history if (line["call"], line["key"]) == (kind, key)]


def test_a_job_is_submitted_on_time_polled_sparingly_at_changing_sites_and_fetched(tmp_path):
    world = World(tmp_path, [Submission(12.5, job("a/b"))]).play()
    assert [(call["sent"], call["code"]) for call in world.calls("submit", "a/b")] == [(12.5, 201)]
    *polls, last = world.calls("status", "a/b")
    assert 5 <= len(polls) <= 12
    assert all(a["site"] != b["site"] for a, b in itertools.pairwise(polls))
    assert last == world.history[-1] and last["status"] == "delivered"
    assert [call["sha256"] for call in world.calls("product", "a/b")] == [hashlib.sha256(b"a/b").hexdigest()]
    assert (tmp_path / "products" / product_file("a/b")).read_bytes() == b"a/b"


@pytest.mark.parametrize("code", [None, 503])
def test_calls_are_repeated_elsewhere_and_the_wait_counts_from_the_first(tmp_path, code):
    def trouble(site, call, now_s):
        return code if now_s < (1000 if call.kind != "product" else 6000) else 0

    world = World(tmp_path, [Submission(0, job("a"))], trouble).play()
    for kind, answer in (("submit", 201), ("product", 200)):
        calls = world.calls(kind, "a")
        assert [call["code"] for call in calls] == [code] * (len(calls) - 1) + [answer]
        assert all(a["site"] != b["site"] for a, b in itertools.pairwise(calls))
    assert 1000 + TAKES_S <= world.summary.wait_p50_s < 1300 + TAKES_S


MIXED = [
    Submission(0, job("twice")),
    Submission(0, job("twice")),
    Submission(1, job("late", deadline_s=2000)),
    Submission(2, job("patient", deadline_s=TAKES_S + 1, not_before_s=5000)),
    Submission(3, job("refused", deadline_s=10)),
    Submission(4, job("second-try", deadline_s=10)),
    Submission(5, job("doomed")),
    Submission(6, job("dropped"), cancel_at_s=500),
    Submission(7, job("invalid", steps=[])),
    Submission(8, job("\ud800")),
    Submission(9, None),
    Submission(900, job("second-try", deadline_s=TAKES_S + 1)),
]


def test_every_kind_of_line_is_answered_and_counted_once(tmp_path):
    world = World(tmp_path, MIXED).play()
    summary, tally = world.summary, world.analysts.tally
    assert world.analysts.settled
    assert (summary.jobs, summary.admitted, summary.refused, summary.invalid_lines) == (7, 6, 1, 3)
    assert (summary.delivered, summary.late, summary.failed, summary.cancelled) == (4, 1, 1, 1)
    assert (summary.wait_p50_s, summary.wait_p95_s) == (TAKES_S, None)
    assert (tally.answered, tally.delivered, tally.under_way) == (len(MIXED), 4, 0)
    assert [call["sent"] for call in world.calls("cancel", "dropped")] == [500]
    assert [call["code"] for call in world.calls("status", "refused")] == [404]
    assert len(world.calls("product", "twice")) == 1


def test_one_seed_gives_one_history(tmp_path):
    def history(seed):
        return World(tmp_path, MIXED, lambda site, *_: None if site == "oregon" else 0, seed).play().history

    assert history(1) == history(1) != history(2)


def test_the_last_round_ends_though_ground_control_is_gone_for_good(tmp_path):
    workload = [Submission(at_s, job(f"k{at_s}")) for at_s in range(0, 1000, 10)]
    world = World(tmp_path, workload, lambda site, call, now_s: None if now_s > 500 else 0).play(until_s=2000)
    assert not world.analysts.settled
    assert len({line["key"] for line in world.history if line["client"].startswith("last")}) == 100
