"""An operator lifts the fair share for one urgent order, and for nothing else."""

import httpx
import pytest

from overfly.ground.network.tickets import IsWaiting
from overfly.model.calls.principal import Principal
from overfly.model.jobs.job import ErrorBody, Job, JobRecord
from overfly.orders.order import Order
from tests.desk.test_clerk import HOUR_S, place, played
from tests.desk.test_edits import ask
from tests.desk.world import World


class OverItsShare(World):
    async def submit(self, job: Job, who: Principal, is_wanted: IsWaiting) -> JobRecord | ErrorBody:
        if not who.is_expedited:
            return ErrorBody("over your fair share", refused=True, limit="fair_share", may_pass=True)
        assert who.owner == "ada" and who.quota
        return await super().submit(job, who, is_wanted)


@played
async def test_only_the_expedited_order_goes_ahead() -> None:
    world = OverItsShare()
    for key, priority in (("flood", "urgent"), ("fire", "urgent"), ("survey", "routine")):
        await place(world, key, 3, priority=priority)
    await world.play(600)
    with pytest.raises(httpx.HTTPStatusError, match="403"):
        await ask(world, "POST", "/v1/orders/flood/expedite")
    world.holders.insert(0, Principal("olga", "operator"))
    with pytest.raises(httpx.HTTPStatusError, match="409"):
        await ask(world, "POST", "/v1/orders/survey/expedite")
    assert not world.admitted
    assert (await ask(world, "POST", "/v1/orders/flood/expedite")).json()["expedited_by"] == "olga"
    await world.play(2 * HOUR_S)
    statuses = {order.key: {part.status for part in order.parts} for order in world.books.all(Order)}
    assert statuses == {"flood": {"delivered"}, "fire": {"waiting"}, "survey": {"waiting"}}
