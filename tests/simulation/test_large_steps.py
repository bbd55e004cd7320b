"""A step's data neither holds a station's loop up nor exhausts its memory, whatever its size."""

import math
from collections import Counter
from pathlib import Path
from typing import Any

import pytest

from overfly.dtn.store import Store
from overfly.ground import computing
from overfly.ground.site import ComputingSite
from overfly.imaging.imager import Imager
from overfly.model import large_data
from overfly.model.messaging import real_sizes
from overfly.model.ports import Room
from overfly.simulation.machine import Machine
from tests.simulation.reading import Reading, reader
from tests.swarm.jobs import Json

DELIVERED_S, INPUTS = 3 * 3600, 6


def many_inputs() -> Json:
    steps = [{"id": f"in{number}", "op": "product", "job": "west"} for number in range(INPUTS)]
    mosaic = {"id": "all", "op": "mosaic", "inputs": [step["id"] for step in steps]}
    return {"key": "joined", "steps": [*steps, mosaic, {"id": "out", "op": "downlink", "inputs": ["all"]}]}


def with_short_turns(folder: Path, monkeypatch: pytest.MonkeyPatch, ahead_s: float = 0) -> Reading:
    """Every piece is as much as a turn may handle. The reader is submitted `ahead_s` before its start."""
    stage = Reading(folder, many_inputs() | {"not_before_s": ahead_s}, at_s=DELIVERED_S - ahead_s)
    stage.run(DELIVERED_S - 1)
    monkeypatch.setattr(large_data, "BYTES_PER_TURN", 1)
    return stage


def counted(monkeypatch: pytest.MonkeyPatch, stage: Reading, kind: type, method: str) -> Counter[object]:
    """Return how often each object's method is called at each instant."""
    calls, inner = Counter[object](), getattr(kind, method)

    def outer(self: object, *given: Any) -> Any:
        calls[id(self), stage.now_s] += 1
        return inner(self, *given)

    monkeypatch.setattr(kind, method, outer)
    return calls


def has_the_right_product(stage: Reading) -> bool:
    inputs, size_mb = INPUTS * [stage.product("west")], stage.record("joined").delivery.size_mb
    return stage.product("joined") == Imager(stage.world.fleet).compute(
        "mosaic", inputs, size_mb, product=True
    )


def test_large_inputs_are_taken_and_read_in_turns(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    stage = with_short_turns(tmp_path, monkeypatch)
    monkeypatch.setattr(computing, "_TURNS_AT_ONCE", math.inf)
    takings, reads = (
        counted(monkeypatch, stage, ComputingSite, "made"),
        counted(monkeypatch, stage, Store, "read"),
    )
    stage.until("computed", job="joined", step="all")
    assert (takings.total(), max(takings.values())) == (INPUTS + 1, 1)
    *of_inputs, _of_product = reads.values()
    assert len(of_inputs) >= INPUTS and max(of_inputs) == 1
    assert stage.keeps_every_promise().figures["delivered"] == 3
    assert has_the_right_product(stage)


def test_a_large_output_is_stored_in_turns(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    stage = with_short_turns(tmp_path, monkeypatch)
    at_once, spooled = (
        counted(monkeypatch, stage, Store, "add"),
        counted(monkeypatch, stage, Store, "add_spools"),
    )
    stage.until("delivered", job="joined")
    assert (at_once.total(), spooled.total()) == (0, INPUTS + 1)
    assert has_the_right_product(stage)


def test_a_wait_for_sites_that_are_down_is_no_overrun(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The reader's inputs are taken in turns once their sites are back, when its tasks are long overdue."""
    stage = with_short_turns(tmp_path, monkeypatch, ahead_s=300)
    monkeypatch.setattr(computing, "_TURNS_AT_ONCE", math.inf)
    stage.isolate(*stage.record("west").delivery.sites, for_s=3000)
    stage.until("delivered", job="joined")
    assert stage.all("failure", kind="plan_broken", jobs=["joined"])
    assert not [it for it in stage.all("failure", kind="overrun") if it["lag_s"] > 60]


def test_a_step_is_run_again_if_an_input_is_lost_while_it_is_read(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, read, lost = with_short_turns(tmp_path, monkeypatch), Store.read, []

    def lose_one(store: Store, held: Any, *more: Any) -> bytes | None:
        if held.piece.output.step == "in3" and not lost:
            lost.append(held)
            return None
        return read(store, held, *more)

    monkeypatch.setattr(Store, "read", lose_one)
    stage.until("delivered", job="joined")
    assert lost and stage.all("replanned", job="joined")


@pytest.mark.parametrize(("products", "step"), [(0, "in0"), (INPUTS, "all")])
def test_a_step_for_which_a_station_has_no_memory_fails_with_that_reason(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, products: float, step: str
) -> None:
    stage = with_short_turns(tmp_path, monkeypatch)
    free_bytes = products * len(stage.product("west"))
    monkeypatch.setattr(Machine, "room", lambda _: Room(math.inf, free_bytes))
    stage.until("failed", job="joined")
    assert "MB more of memory" in stage.record("joined").reason
    assert not stage.all("computed", job="joined", step=step)


def test_a_step_beyond_the_limit_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    stage = Reading(tmp_path)
    stage.run(DELIVERED_S)
    one_bytes = real_sizes.output_bytes(stage.world.fleet.settings, stage.record("west").delivery.size_mb)
    monkeypatch.setattr(real_sizes, "MOST_STEP_BYTES", 2.5 * one_bytes)
    answer = stage.ask(stage.leader(), "submit", "joined", many_inputs())
    assert answer.code == 409 and "step 'all': it would hold" in answer.reason
    assert stage.ask(stage.leader(), "submit", "two", reader("west", "east", key="two")).code == 201
