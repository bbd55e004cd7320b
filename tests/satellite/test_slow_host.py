"""A host that is slow to store outputs says so before that can cost a task its slot."""

import pytest
from msgspec.structs import replace

from overfly.model.events.data import Stored
from overfly.model.events.event import Event
from tests.dtn.samples import FLEET
from tests.satellite.bench import Bench
from tests.satellite.test_flight import POWERED, capture, command, processing


@pytest.mark.parametrize(("second_s", "named"), [(1200, [["b"]]), (1230, [])], ids=["in a row", "apart"])
def test_short_delays_that_add_up_are_an_overrun(second_s: float, named: list[list[str]]) -> None:
    b = Bench(fleet=replace(POWERED, power=None))
    log = b.log

    def store_slowly(event: Event) -> None:
        log(event)
        b._now_s += 3 * isinstance(event, Stored)

    b.log = store_slowly
    b.is_told(processing("a", 100, 1000))
    b.is_told(processing("b", 125, second_s))
    b.until(2000)
    assert [fields["jobs"] for *_, fields in b.events if fields.get("kind") == "overrun"] == named


@pytest.mark.parametrize(("lag_s", "kinds"), [(2, ["overrun", "missed_access_window"]), (0, [])])
def test_any_lag_that_costs_a_capture_its_window_is_an_overrun(lag_s: float, kinds: list[str]) -> None:
    b = Bench(fleet=replace(FLEET, power=None))
    log = b.log

    def capture_slowly(event: Event) -> None:
        log(event)
        b._now_s += lag_s * (event.tag() == "captured")

    b.log = capture_slowly
    second = capture("b", 115)
    b.is_told(command(capture("a", 100)))
    b.is_told(command(replace(second, target=replace(second.target, until_s=131))))
    b.until(200)
    assert [fields["kind"] for *_, fields in b.events if "b" in fields.get("jobs", ())] == kinds
