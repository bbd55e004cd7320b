"""The records of a job that carried earlier looks, as format 7 stored them, still open."""

import pytest

from overfly.model import codec
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.job_format import has_fingerprint, job_to_json
from overfly.model.jobs.plan import Target
from overfly.orders.areas import Tile
from overfly.orders.baselines import tiles_in
from overfly.orders.recipes import Terms, job_over

SIGHT = {
    "lat": 51.0,
    "lon": 4.0,
    "times_s": [9.0],
    "margin": 2,
    "withheld": "1 9 0 4",
    "baseline": {"time_s": 2.0},
}
EARLIER = {"looks": [[51.0, 4.0, 9.0]], "first_s": -5.0, "sights": [SIGHT]}
BASELINES = [[51.0, 4.0, 3.0]]


def stored(value: object) -> bytes:
    return codec.encode_bare([7, None, value])


def test_a_history_with_earlier_looks_opens_whole_and_can_be_looked_back_to() -> None:
    step = {"id": "cap0", "op": "capture", "lat": 51.0, "lon": 4.0, "size_mb": 1.0, "baseline_s": 9.0}
    task = {"step": "cap0", "attempt": 0, "op": "capture", "node": "a", "start_s": 70.0, "end_s": 85.0}
    old = {
        "record": JobRecord("k", "delivered", "", "routine", 0, 0, 0),
        "job": {"key": "k", "steps": [step | {"baselines": BASELINES, "earlier": EARLIER}]},
        "revisions": [],
        "tasks": [task | {"size_mb": 1.0, "reported_end_s": None}],
        "transfers": [],
        "captures": [SIGHT],
    }
    history = codec.decode(stored(old), JobHistory)
    assert job_to_json(history.job)["steps"] == [step]
    assert Terms().since(tiles_in(history)).baseline_s == 70
    again = codec.decode(codec.encode(history), dict)
    assert (again["captures"], again["job"]["steps"][0]["earlier"]) == ([SIGHT], EARLIER)


def test_a_planned_capture_with_earlier_looks_keeps_its_baseline_and_its_terms() -> None:
    target = codec.decode(stored([51.0, 4.0, 99.0, [], 9.0, BASELINES, 20.0, [51.1, 4.0], EARLIER]), Target)
    assert (target.baseline_s, target.before_baseline, target.max_off_nadir_deg) == (9, False, 20)
    assert target.aim == (51.1, 4) and target in {codec.decode(codec.encode(target), Target)}


@pytest.mark.parametrize(
    ("baseline_s", "stored"),
    [(None, "70a72e6339df2dafab59a3604d08e3b8"), (9.0, "fd2b3400952d1fdd68ea50b9d0700230")],
)
def test_a_plain_change_is_the_same_job_as_when_its_captures_listed_no_earlier_looks(
    baseline_s: float | None, stored: str
) -> None:
    """Release 0.3.0 has given these fingerprints."""
    terms = Terms(key="harbour", baseline_s=baseline_s)
    assert has_fingerprint(job_over([Tile(51, 4)], "change", terms), stored)
    assert not has_fingerprint(job_over([Tile(51, 5)], "change", terms), stored)
