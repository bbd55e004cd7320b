"""How a leader writes: in order, fenced by its term, and never again after a write that may have failed."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import pytest

from overfly.ground.records.schema import BATCH, LEADER
from overfly.ground.records.writer import Deposed, FencedWriter
from overfly.model.errors import Unavailable
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import JobRecord

TERM = 7


class Commit(NamedTuple):
    expect: Mapping[str, int]
    keys: list[str]
    outcome: Future[int | None]


class SlowRecords:
    """Each commit waits until the test decides it."""

    def __init__(self) -> None:
        self.commits: list[Commit] = []

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], _: Sequence[str]
    ) -> Future[int | None]:
        self.commits.append(Commit(expect, list(put), Future()))
        return self.commits[-1].outcome


def update(writer: FencedWriter, key: str) -> Future[str]:
    async def write() -> str:
        try:
            await writer.save((JobRecord(key, "capturing", "", "routine", 0, 10800, 1800), None))
        except Deposed:
            return "deposed"
        return "written"

    return spawn(write())


def test_writes_that_gather_during_one_commit_go_together_in_the_next() -> None:
    records = SlowRecords()
    writer = FencedWriter(records, TERM)
    a, b, _ = (update(writer, key) for key in "abc")
    assert not a.done
    records.commits[0].outcome.resolve(8)
    assert a.result() == "written" and not b.done
    assert [commit.keys for commit in records.commits] == [["job/a", BATCH], ["job/b", "job/c", BATCH]]
    assert [commit.expect for commit in records.commits] == [{LEADER: TERM}, {LEADER: TERM, BATCH: 8}]


def test_a_commit_stays_within_its_limit_of_keys_however_many_jobs_each_write_has() -> None:
    records = SlowRecords()
    writer = FencedWriter(records, TERM)
    for write in range(9):
        jobs = [
            (JobRecord(f"{write}-{i}", "capturing", "", "routine", 0, 10800, 1800), None) for i in range(800)
        ]
        spawn(writer.save(*jobs))
    for commit in records.commits:
        commit.outcome.resolve(8)
    assert [len(commit.keys) for commit in records.commits] == [801, 1601, 1601, 1601, 1601]


@pytest.mark.parametrize("why", ["another site leads", "no answer"])
def test_nothing_is_written_after_a_write_that_is_not_known_to_have_happened(why: str) -> None:
    records = SlowRecords()
    writer = FencedWriter(records, TERM)
    a, b = update(writer, "a"), update(writer, "b")
    if why == "no answer":
        records.commits[0].outcome.fail(Unavailable())
    else:
        records.commits[0].outcome.resolve(None)
    assert [write.result() for write in (a, b, update(writer, "c"))] == ["deposed"] * 3
    assert len(records.commits) == 1
