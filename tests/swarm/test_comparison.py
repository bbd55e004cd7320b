"""The comparison of two trees' records finds the earliest difference, and finds none where there is none."""

import json
from pathlib import Path

import pytest

from tests.commits import ROOT, checkout
from tests.swarm.comparison import compare_seed, first_difference


def record(folder: Path, **logs: list[tuple[float, str]]) -> Path:
    (folder / "events").mkdir(parents=True)
    for name, events in logs.items():
        lines = (json.dumps({"t": t, "event": event}) + "\n" for t, event in events)
        (folder / f"events/{name}.jsonl").write_text("".join(lines))
    return folder


def test_the_earliest_difference_is_found_whichever_log_has_it(tmp_path: Path) -> None:
    old = record(tmp_path / "old", a=[(9, "saved")], b=[(1, "started"), (5, "stored")])
    new = record(tmp_path / "new", a=[(9, "released")], b=[(1, "started"), (6, "stored")])
    (new / "contacts.csv").write_text("a,b\n")
    found = first_difference(old, new)
    assert found and (found.place, found.at_s) == ("events/b.jsonl:2", 5)


def test_a_line_or_a_log_that_one_record_lacks_is_a_difference(tmp_path: Path) -> None:
    short = record(tmp_path / "short", a=[(1, "started")])
    longer = record(tmp_path / "longer", a=[(1, "started"), (2, "stored")])
    wider = record(tmp_path / "wider", a=[(1, "started")], b=[(3, "started")])
    for other, place in ((longer, "events/a.jsonl:2"), (wider, "events/b.jsonl:1")):
        assert first_difference(short, other).place == first_difference(other, short).place == place


def test_a_tree_equals_itself_and_leaves_no_record(tmp_path: Path) -> None:
    assert compare_seed(17, ROOT, ROOT, tmp_path / "17") is None
    assert not (tmp_path / "17").exists()


def test_code_that_cannot_play_the_seed_does_not_count_as_equal(tmp_path: Path) -> None:
    with pytest.raises(RuntimeError, match="left no record with the old code"):
        compare_seed(17, tmp_path, tmp_path, tmp_path / "17")


def test_an_unknown_commit_has_no_checkout() -> None:
    assert checkout("no-such-commit") is None
