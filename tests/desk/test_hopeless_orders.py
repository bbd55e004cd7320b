"""What could never be carried out is refused at once, and by a dry run too."""

from datetime import timedelta

import httpx
import pytest

from overfly.orders.order import Order
from tests.desk.test_clerk import played
from tests.desk.test_edits import ask
from tests.desk.world import EPOCH, World

ORDER = {"key": "port", "recipe": "mosaic", "area": [0, 0, 0.1, 0.1]}


@played
async def test_a_dry_run_checks_the_schedule() -> None:
    await ask(world := World(), "POST", "/v1/order-quotes", **ORDER, schedule="FREQ=DAILY")
    with pytest.raises(httpx.HTTPStatusError) as refusal:
        await ask(world, "POST", "/v1/order-quotes", **ORDER, schedule="garbage")
    assert "give one RRULE" in refusal.value.response.text


@played
async def test_an_order_is_refused_if_its_jobs_cannot_wait_for_their_window() -> None:
    world, window = World(), [(EPOCH + timedelta(days)).isoformat() for days in (40, 41)]
    with pytest.raises(httpx.HTTPStatusError, match="409"):
        await ask(world, "POST", "/v1/orders", **ORDER, window=window)
    assert not world.books.all(Order)
