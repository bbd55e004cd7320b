"""Plays the same seeds with the code of two trees, and finds where their records first differ.

One seed gives one record, so equal records prove that a move or a rename has changed nothing that those seeds reach.
"""

import json
import shutil
from collections.abc import Iterator
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

from tests.commits import run_module

_LOGS = ("events/*.jsonl", "history.jsonl", "*.csv")
"""The files of a record that follow from the seed alone. The summary also has wall times."""


class Difference(NamedTuple):
    place: str
    old: str
    new: str

    @property
    def at_s(self) -> float:
        """The mission time of the earlier event. A difference in another file comes after all events."""
        lines = (line for line in (self.old, self.new) if line and self.place.startswith("events/"))
        return min((json.loads(line)["t"] for line in lines), default=float("inf"))


def compare_seed(seed: int, old: Path, new: Path, out: Path) -> Difference | None:
    """Play a seed in both trees. Both records stay in `out` if they differ."""
    shutil.rmtree(out, ignore_errors=True)
    for name, tree in (("old", old), ("new", new)):
        played = run_module(tree, "tests.swarm", "replay", seed, "--out", out / name)
        # A seed that breaks a rule still has a record to compare.
        if not any((out / name).glob("record/events/*")):
            said = played.stderr or played.stdout
            raise RuntimeError(f"seed {seed} left no record with the {name} code:\n{said}")
    if (found := first_difference(out / "old/record", out / "new/record")) is None:
        shutil.rmtree(out)
    return found


def first_difference(old: Path, new: Path) -> Difference | None:
    """Return the earliest pair of lines in which two records differ. A line that one of them lacks is empty."""
    return min(_first_in_each_file(old, new), key=lambda found: found.at_s, default=None)


def _first_in_each_file(old: Path, new: Path) -> Iterator[Difference]:
    names = {
        path.relative_to(record) for record in (old, new) for logs in _LOGS for path in record.glob(logs)
    }
    for name in sorted(names):
        pairs = enumerate(zip_longest(_lines(old / name), _lines(new / name), fillvalue=""), 1)
        for number, (before, after) in pairs:
            if before != after:
                yield Difference(f"{name}:{number}", before, after)
                break


def _lines(path: Path) -> list[str]:
    return path.read_text().splitlines() if path.exists() else []
