"""The swarm in CI. Replay a failing seed with `python -m tests.swarm replay SEED`."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.swarm.seeds import play

SEEDS, BATCH = 240, 12

FOUND = {
    "one control site kept the only copy of a product": 5,
    "a count of copies outlived its job": 168,
    "no second copy was made while no repair could be found": 182,
    "no second copy was made of a replaced attempt": 230,
    "no second copy was made of a replaced attempt that was half shipped": 4888,
    "an attempt that an earlier leader had replaced was never superseded": 2170,
    "a lone piece waited for a repair while its last good contact went by": 4298,
    "a restart that nobody noticed was taken for a long outage": 2642,
    "the check took a relay to know of a loss that it had no word of": 7275,
    "a cancelled job's slots were given away while it still used them": 296,
    "the same, with pieces already in the radio": 1142,
    "a partition was blamed on the wrong side only": 482,
    "lateness was not counted from the client's first try": 501,
    "a waking site admitted a submission that had been refused": 708,
    "a job without a second depot never ended": 719,
    "a new leader sent orders through a site that it knew was silent": 1340,
    "a relay counted on an anchor that the ground had given up": 172,
    "a relay waited four hours with the only copy": 11210,
    "no order could reach a lone holder": 23588,
    "a repair waited hours for a detour that was lost": 23948,
    "a product was accepted on the word of a depot that was known to be down": 26034,
    "the nemesis erased a second of three sites before the first had caught up": 6510,
    "a letter went back and forth between two dead windows, and its repeats multiplied": 504875,
    "a leader was paused between accepting a product and saying so, and no failure named the late job": 508824,
    "a product was accepted on the old word of a depot that was blamed in the same moment": 510473,
    "an order that tried an earlier window in its last moment gave up the one that it had booked": 515451,
    "a job that was delivered ahead of its repair gave away slots that a relay went on to use": 533668,
    "the check took two partitions that began together for one": 537354,
    "a letter that had missed every station went in a circle for too long": 542655,
}
"""Seeds that once failed. A change of the planner moves what a seed meets, so several also have a story."""


def problems(seeds: range | list[int]) -> dict[int, list[str]]:
    return {result.seed: result.problems[:3] for result in map(play, seeds) if result.problems}


@pytest.mark.parametrize("first", range(0, SEEDS, BATCH))
def test_every_promise_holds(first: int) -> None:
    assert problems(range(first, first + BATCH)) == {}


@pytest.mark.parametrize("bug", FOUND)
def test_a_seed_that_once_failed(bug: str) -> None:
    assert problems([FOUND[bug]]) == {}


def test_one_seed_gives_one_result_in_any_process() -> None:
    seeds = range(18)
    script = f"from tests.swarm.seeds import play; print(*(play(seed).digest for seed in reversed({seeds})))"
    elsewhere = subprocess.run(
        [sys.executable, "-c", script],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": "1234"},
        capture_output=True,
        text=True,
        check=True,
    )
    assert elsewhere.stdout.split()[::-1] == [play(seed).digest for seed in seeds]
