"""The rules for products as inputs, each broken in the record of a real simulation."""

import gzip
import json
import shutil
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import Rule
from tests.simulation.reading import Reading, reader

Line = dict[str, Any]


def played(folder: Path, happen: Callable[[Reading], object]) -> Path:
    stage = Reading(folder, reader("west", "east", deadline_s=2400))
    stage.until("booked", job="joined")
    happen(stage)
    stage.keeps_every_promise()
    return folder / "record"


@pytest.fixture(scope="module")
def calm(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return played(tmp_path_factory.mktemp("calm"), lambda _: None)


@pytest.fixture(scope="module")
def set_back(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The reader is late, since its source has lost its camera twice."""

    def lose_cameras(stage: Reading) -> None:
        while stage.record("joined").expected_s < stage.record("joined").due_s:
            stage.strike("dropout", stage.plan("west").tasks[0].node, for_s=7200)
            stage.until("replanned", job="west")
            stage.run(120)

    return played(tmp_path_factory.mktemp("set-back"), lose_cameras)


@pytest.fixture(scope="module")
def cancelled(tmp_path_factory: pytest.TempPathFactory) -> Path:
    stage = Reading(folder := tmp_path_factory.mktemp("cancelled"), reader("west", "east"), cancel_west_s=400)
    stage.judge()
    assert check(folder / "record").violations == []
    return folder / "record"


def doctored(record: Path, to: Path, change: Callable[[Line], Iterable[Line]]) -> str:
    """Return the violations of a copy of `record`, in which `change` has replaced each line."""
    shutil.copytree(record, to, dirs_exist_ok=True)
    for path in (*to.glob("events/*.jsonl"), to / "history.jsonl", to / "workload.jsonl.gz"):
        opener = gzip.open if path.suffix == ".gz" else open
        with opener(path, "rt") as file:
            lines = [new for line in file for new in change(json.loads(line))]
        with opener(path, "wt") as file:
            file.writelines(json.dumps(line) + "\n" for line in lines)
    return "\n".join(map(str, check(to).violations))


def where(fields: Line, **new: object) -> Callable[[Line], list[Line]]:
    return lambda line: [line | new if fields.items() <= line.items() else line]


def without(fields: Line) -> Callable[[Line], list[Line]]:
    return lambda line: [] if fields.items() <= line.items() else [line]


def events(record: Path, **fields: object) -> list[Line]:
    lines = (json.loads(it) for path in record.glob("events/*.jsonl") for it in path.read_text().splitlines())
    return [line for line in lines if fields.items() <= line.items()]


TAKEN = {"event": "computed", "job": "joined", "step": "west"}


def naming(*keys: str) -> Callable[[Line], list[Line]]:
    def change(line: Line) -> list[Line]:
        if isinstance(job := line.get("job"), dict) and job["key"] == "joined":
            job["steps"][: len(keys)] = [
                step | {"job": key} for step, key in zip(job["steps"], keys, strict=False)
            ]
        return [line]

    return change


def test_a_reader_is_not_admitted_without_its_source(calm: Path, tmp_path: Path) -> None:
    unbooked = without({"event": "booked", "job": "west"})
    assert f"{Rule.INPUT_NAMED}: job joined: was admitted before its input west" in doctored(
        calm, tmp_path, unbooked
    )


def test_a_product_is_not_taken_before_it_is_delivered(calm: Path, tmp_path: Path) -> None:
    early_s = events(calm, event="delivered", job="west")[0]["t"] - 10
    assert "before west has a product" in doctored(calm, tmp_path, where(TAKEN, t=early_s, start=early_s))


def test_a_product_is_taken_only_where_it_is(calm: Path, tmp_path: Path) -> None:
    holders = {event["node"] for event in events(calm, event="stored", job="west")}
    fetchers = {event["node"] for event in events(calm, event="relayed", job="west")}
    elsewhere = min({event["node"] for event in events(calm, event="started")} - holders - fetchers)
    assert "the product of west had not come there" in doctored(calm, tmp_path, where(TAKEN, node=elsewhere))


def test_a_product_step_has_no_inputs(calm: Path, tmp_path: Path) -> None:
    assert "has inputs" in doctored(calm, tmp_path, where(TAKEN, inputs={"east": 1}))


def test_a_step_that_reads_a_product_does_not_run_in_orbit(calm: Path, tmp_path: Path) -> None:
    in_orbit = where({"event": "computed", "job": "joined", "step": "all"}, node="s-000")
    assert "comes of a product, but ran on s-000" in doctored(calm, tmp_path, in_orbit)


def test_a_product_step_yields_the_bytes_of_the_job_that_it_names(calm: Path, tmp_path: Path) -> None:
    assert f"{Rule.PRODUCT_BYTES}: job joined" in doctored(calm, tmp_path, naming("east", "west"))


def test_a_product_step_yields_no_more_than_that_products_size(calm: Path, tmp_path: Path) -> None:
    larger = where({"event": "stored", "job": "joined", "step": "west", "offset_mb": 0}, size_mb=361)
    assert "lies outside the output's 360.00 MB" in doctored(calm, tmp_path, larger)


@pytest.mark.parametrize("is_read", [True, False])
def test_a_product_is_not_removed_while_a_job_under_way_reads_it(
    calm: Path, tmp_path: Path, is_read: bool
) -> None:
    [delivered], [joined] = (events(calm, event="delivered", job=key) for key in ("west", "joined"))
    at_s = delivered["t"] + 10 if is_read else joined["t"] + 10

    def removing(line: Line) -> list[Line]:
        if line.get("key") == "west" and line.get("call") == "product":
            return [line | {"sent": at_s + 1, "returned": at_s + 2, "code": 410}]
        removal = {"t": at_s, "node": delivered["node"], "jobs": ["west"]}
        return [
            line,
            *(removal | {"event": it} for it in ("removal_asked", "removal_found") if line == delivered),
        ]

    assert ("had removed the product" in doctored(calm, tmp_path, removing)) == is_read


def test_a_late_reader_must_be_named_for_its_sources_setback(set_back: Path, tmp_path: Path) -> None:
    unnamed = without({"event": "failure", "jobs": ["joined"]})
    assert f"{Rule.LATE}: job joined" in doctored(set_back, tmp_path, unnamed)


def test_a_source_without_a_cause_excuses_no_reader(set_back: Path, tmp_path: Path) -> None:
    def innocent(line: Line) -> list[Line]:
        return [
            line | {"jobs": [it for it in line["jobs"] if it not in ("west", "east")]}
            if "about" in line and "jobs" in line
            else line
        ]

    assert f"{Rule.LATE}: job joined" in doctored(set_back, tmp_path, innocent)


@pytest.mark.parametrize("is_only_delayed", [False, True])
def test_a_source_that_was_only_delayed_excuses_no_reader_that_fails(
    set_back: Path, tmp_path: Path, is_only_delayed: bool
) -> None:
    def failing(line: Line) -> list[Line]:
        if (line.get("event"), line.get("job")) == ("delivered", "joined"):
            return [
                {name: line[name] for name in ("t", "node", "job")} | {"event": "failed", "reason": "late"}
            ]
        if line.get("key") == "joined" and line.get("status") == "delivered":
            return [line | {"status": "failed", "reason": "late"}]
        if is_only_delayed and line.get("event") == "fault":
            lag = line | {"event": "disturbance", "kind": "lag", "nodes": [line["node"]]}
            return [lag] if line["phase"] == "begin" else []
        return [line]

    assert (f"{Rule.FAILED}: job joined" in doctored(set_back, tmp_path, failing)) == is_only_delayed


def test_no_setback_is_passed_on_that_no_source_has_had(calm: Path, tmp_path: Path) -> None:
    def claiming(line: Line) -> list[Line]:
        claim = {"event": "failure", "kind": "input_set_back", "about": [], "jobs": ["joined"], "by": "west"}
        is_booked = (line.get("event"), line.get("job")) == ("booked", "joined")
        return [line, {"t": line["t"], "node": line["node"], **claim}] if is_booked else [line]

    assert f"{Rule.SET_BACK}: job joined" in doctored(calm, tmp_path, claiming)


def test_a_reader_fails_with_the_reason_of_its_source(cancelled: Path, tmp_path: Path) -> None:
    [failed] = events(cancelled, event="failed", job="joined")
    assert f"{Rule.FAILED}: job joined" in doctored(cancelled, tmp_path, where(failed, reason="bad luck"))


def test_a_reader_that_fails_with_its_source_is_named(cancelled: Path, tmp_path: Path) -> None:
    assert f"{Rule.FAILED}: job joined" in doctored(cancelled, tmp_path, without({"kind": "input_set_back"}))


def test_a_reader_does_not_wait_for_a_source_that_has_ended(cancelled: Path, tmp_path: Path) -> None:
    def waiting(line: Line) -> list[Line]:
        if (line.get("event"), line.get("job")) == ("failed", "joined"):
            return []
        return [line | {"status": "accepted"} if line.get("key") == "joined" else line]

    assert f"{Rule.INPUT_REASON}: job joined: has not ended" in doctored(cancelled, tmp_path, waiting)
