"""A host that is slow to store outputs says so before that can cost a task its slot."""

import pytest
from msgspec.structs import replace

from overfly.model.events.data import Stored
from overfly.model.events.event import Event
from tests.satellite.bench import Bench
from tests.satellite.test_flight import POWERED, processing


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
