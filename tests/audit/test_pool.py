"""The rules for shared tiles, each broken in the record of a real simulation."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import Rule
from tests.simulation.pooling import HERE, Crowd
from tests.swarm.pooling import order

Line = dict[str, Any]
Lines = list[Line]
SUBMITTED, POOLED = "submitted.jsonl", "events/_pool.jsonl"


@pytest.fixture(scope="module")
def record(tmp_path_factory: pytest.TempPathFactory) -> Path:
    terms = {"recipe": "change", "max_off_nadir_deg": 48}
    crowd = [order(f"other-{number}", HERE, **terms) for number in range(3)]
    stage = Crowd(tmp_path_factory.mktemp("pool"), *crowd, order("a", HERE, **terms))
    stage.keeps_every_promise()
    assert stage.cells_of("a") == ["cell-1", "cell-2", "cell-3", "cell-4"]
    return stage.folder


def violations(record: Path, to: Path, changes: dict[str, Callable[[Lines], object]]) -> str:
    """Return what the check finds in a copy of `record`, in which each of `changes` has edited some files' lines."""
    shutil.copytree(record, to, dirs_exist_ok=True)
    for pattern, change in changes.items():
        for path in to.glob(pattern):
            change(lines := [json.loads(line) for line in path.read_text().splitlines()])
            path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return "\n".join(map(str, check(to).violations))


def job(lines: Lines, key: str) -> Line:
    return next(line["job"] for line in lines if line["job"]["key"] == key)


def step(key: str, number: int, **fields: object) -> Callable[[Lines], None]:
    return lambda lines: job(lines, key)["steps"][number].update(fields)


def halve_an_outline(lines: Lines) -> None:
    del job(lines, "a")["steps"][0]["outline"][0][0]


def skip_the_change(lines: Lines) -> None:
    job(lines, "a")["steps"][-2]["op"] = "orthorectify"


def add_a_cell_off_the_grid(lines: Lines) -> None:
    lines.append(json.loads(json.dumps(lines[-1] | {"job": job(lines, "cell-1") | {"key": "cell-9"}})))
    lines[-1]["job"]["steps"][0]["lat"] += 0.05


def add_a_job_of_two_tiles(lines: Lines) -> None:
    lines.append(lines[-1] | {"job": order("extra", HERE, HERE._replace(lat=0))})


def widen_an_outline(lines: Lines) -> None:
    tile = job(lines, "cell-1")["steps"][0]
    corners = (-0.093, -0.093), (0.093, -0.093), (0.093, 0.093), (-0.093, 0.093)
    job(lines, "a")["steps"][0]["outline"] = [[[tile["lon"] + 1.06 * x, tile["lat"] + y] for x, y in corners]]


@pytest.mark.parametrize(
    ("change", "rule", "message"),
    [
        (halve_an_outline, Rule.POOL_GROUND, "job a: its cells do not cover cap0"),
        (widen_an_outline, Rule.POOL_GROUND, "job a: shows ground that was not ordered"),
        (step("cell-2", 0, size_mb=590), Rule.POOL_GROUND, "job a: a cell has fewer MB"),
        (step("cell-2", 0, max_off_nadir_deg=49), Rule.POOL_TERMS, "job a: cell-2 is not on the terms"),
        (
            lambda it: job(it, "a").update(deadline_s=20_000),
            Rule.POOL_TERMS,
            "job a: has not kept its priority",
        ),
        (lambda it: job(it, "a").update(not_before_s=100), Rule.POOL_TERMS, "job a: has not kept its start"),
        (skip_the_change, Rule.POOL_STEPS, "job a: asked for"),
        (step("cell-3", 1, op="orthorectify"), Rule.POOL_STEPS, "job a: asked for"),
        (add_a_cell_off_the_grid, Rule.POOL_CELL, "the cells at"),
        (add_a_job_of_two_tiles, Rule.POOL_CELL, "job extra: is not in the workload"),
        (step("early-0", 0, size_mb=1), Rule.POOL_RECORD, "job early-0: was admitted, but is not among"),
        (list.clear, Rule.POOL_RECORD, "job a: is pooled, but"),
    ],
)
def test_what_was_run_must_serve_what_was_ordered(
    record: Path, tmp_path: Path, change: Callable[[Lines], object], rule: Rule, message: str
) -> None:
    assert f"{rule}: {message}" in violations(record, tmp_path, {SUBMITTED: change})


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (list.clear, "was admitted, but is not among"),
        (lambda it: it[0]["cells"].pop(), "does not merge just"),
    ],
)
def test_an_order_that_shares_has_an_event_with_its_cells(
    record: Path, tmp_path: Path, change: Callable[[Lines], object], message: str
) -> None:
    assert f"{Rule.POOL_RECORD}: job a: {message}" in violations(record, tmp_path, {POOLED: change})


def test_a_cell_is_captured_after_the_start_of_its_order(record: Path, tmp_path: Path) -> None:
    def sooner(lines: Lines) -> None:
        for line in lines:
            if (line["event"], line.get("job")) == ("captured", "cell-1"):
                line["start"] = 300

    found = violations(record, tmp_path, {"events/*.jsonl": sooner})
    assert f"{Rule.POOL_TERMS}: job a: cell-1 is captured at 300.0 s, before its start" in found


def test_no_cell_is_cancelled_while_an_order_needs_it(record: Path, tmp_path: Path) -> None:
    call = {"client": "c", "call": "cancel", "key": "cell-1", "sent": 500, "returned": 501, "code": 200}
    found = violations(record, tmp_path, {"cell_history.jsonl": lambda lines: lines.append(call)})
    assert f"{Rule.POOL_CANCELLED}: job a: needed cell-1, which was cancelled" in found


def test_the_summary_counts_orders_and_no_cells(record: Path) -> None:
    assert json.loads((record / "summary.json").read_text())["delivered"] == 7
    assert (check(record).figures["jobs"], check(record).figures["cells"]) == (7, 4)
    assert not any("cell-" in line for line in (record / "history.jsonl").read_text().splitlines())
