"""An order's dry run plans its parts beside its owner's orders that still wait at the desk."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from overfly.ground.network.tickets import IsWaiting
from overfly.model.calls.principal import Principal, Quota
from overfly.model.codec import decode_json
from overfly.model.jobs.job import ErrorBody, Job, JobRecord, Quote
from overfly.model.jobs.job_format import job_to_json
from overfly.model.jobs.rehearsal import Rehearsed
from overfly.model.operations.cloud_forecast import CloudQuestion
from overfly.orders.order import Order, OrderQuote
from overfly.orders.recipes import Terms
from tests.desk.test_clerk import played
from tests.desk.test_edits import ask
from tests.desk.world import World
from tests.simulation.rehearsing import Orderer, _error
from tests.simulation.stage import Stage, chain

ADA = Principal("ada", "analyst", Quota(jobs=2))
TERMS = {"recipe": "mosaic", "min_sun_elevation_deg": None, "tile_mb": 400, "priority": "urgent"}


class Desks(World):
    """Order desks whose ground control is that of a simulated fleet."""

    def __init__(self, stage: Stage) -> None:
        super().__init__()
        self.holders, self.now_s, self._stage = [ADA], stage.now_s, stage
        self._call = Orderer(stage, ADA, [], Terms()).call

    async def submit(self, job: Job, who: Principal, is_wanted: IsWaiting) -> JobRecord | ErrorBody:
        if (answer := self._call("submit", job_to_json(job))).record:
            self.write(answer.record)
        return answer.record or _error(answer)

    async def quote(self, job: Job, who: Principal) -> Quote | ErrorBody:
        return await self.rehearse(job, who, None)

    async def rehearse(self, job: Job, who: Principal, rehearsed: Rehearsed | None) -> Quote | ErrorBody:
        answer = self._call("quote", job_to_json(job), rehearsed=rehearsed)
        return answer if isinstance(answer, Quote) else _error(answer)

    async def cloud_chances(self, asked: CloudQuestion) -> list[float | None]:
        return [None]

    async def play(self, seconds: float) -> None:
        until_s = self._stage.now_s + seconds
        while self._stage.now_s < until_s:
            self._stage.run(30)
            for old in [change.job for change in self.latest.values() if not change.job.ended]:
                if (record := self._call("status", old.key).record) != old:
                    self.write(record)
            self.now_s = self._stage.now_s
            await self._ticks(100)
        await self.books.refresh()
        assert not self.bugs


@pytest.mark.parametrize("is_triggered", [True, False])
@played
async def test_a_dry_run_foretells_an_order_beside_standing_ones(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    # Without threads and random keys, every run takes the same course.
    monkeypatch.setattr(asyncio, "to_thread", AsyncMock(side_effect=lambda work, *given: work(*given)))
    monkeypatch.setattr("secrets.token_hex", lambda count: "00" * count)
    stage = Stage(tmp_path, chain("first"), shape="dense")
    stage.until("booked")
    desks, asked = Desks(stage), TERMS | {"key": "later", "area": [10, 45, 12, 46], "deadline_s": 43_200}
    soon = {"schedule": "FREQ=DAILY;COUNT=1", "starts": "2027-01-04T00:10:00Z", "deadline_s": 21_600}
    for number in range(2 if is_triggered else 0):
        await ask(desks, "POST", "/v1/standing-orders", **asked | soon | {"key": f"earlier-{number}"})
    await desks.play(60)
    assert not desks.latest
    quote = decode_json((await ask(desks, "POST", "/v1/order-quotes", **asked)).content, OrderQuote)
    order = decode_json((await ask(desks, "POST", "/v1/orders", **asked)).content, Order)
    while not order.ended and stage.now_s < 86_400:
        await desks.play(300)
        order = decode_json((await ask(desks, "GET", "/v1/orders/later")).content, Order)
    assert order.status == "delivered" and all(part.expected for part in quote.parts)
    quoted, taken = (max(part.expected for part in it.parts) - order.created for it in (quote, order))
    assert taken <= 1.25 * quoted
