"""A host that is slow to store outputs says so before that can cost a task its slot."""

import pytest

from tests.satellite.bench import Bench
from tests.satellite.test_core import command
from tests.satellite.test_flight import capture


@pytest.mark.parametrize(("second_s", "named"), [(115, [["b"]]), (130, [])], ids=["in a row", "apart"])
def test_short_delays_that_add_up_are_an_overrun(second_s: float, named: list[list[str]]) -> None:
    b = Bench()
    log = b.log

    def store_slowly(event: str, **fields: object) -> None:
        log(event, **fields)
        b._now_s += 3 * (event == "stored")

    b.log = store_slowly
    b.is_told(command(capture("a", 100)))
    b.is_told(command(capture("b", second_s)))
    b.until(200)
    assert [fields["jobs"] for *_, fields in b.events if fields.get("kind") == "overrun"] == named
