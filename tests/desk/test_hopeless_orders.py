"""What could never be carried out is refused at once, and by a dry run too."""

from datetime import timedelta

import httpx
import pytest

from overfly.model.job import ErrorBody, Job
from overfly.model.principal import Principal
from overfly.orders.order import Order
from tests.desk.test_clerk import NO_ROOM, played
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
async def test_a_dry_run_of_a_standing_order_plans_its_first_period(monkeypatch: pytest.MonkeyPatch) -> None:
    async def quote(job: Job, _: Principal) -> ErrorBody:
        planned.append(job)
        return NO_ROOM

    world, planned, starts = World(), list[Job](), EPOCH + timedelta(7)
    monkeypatch.setattr(world, "quote", quote)
    await ask(world, "POST", "/v1/order-quotes", **ORDER, schedule="FREQ=DAILY", starts=starts.isoformat())
    assert planned[-1].steps[0].window == (starts, starts + timedelta(1))


@played
async def test_an_order_is_refused_if_its_jobs_cannot_wait_for_their_window() -> None:
    world, window = World(), [(EPOCH + timedelta(days)).isoformat() for days in (40, 41)]
    with pytest.raises(httpx.HTTPStatusError, match="409"):
        await ask(world, "POST", "/v1/orders", **ORDER, window=window)
    assert not world.books.all(Order)
