"""A new order takes no key under which its owner's commands would find a job."""

from contextlib import nullcontext

import httpx
import pytest

from overfly.ground.records.schema import JOB
from overfly.model.calls.principal import Principal
from overfly.model.jobs.job import ErrorBody, Job, JobRecord
from overfly.orders.order import Order
from overfly.runtime.etcd.state import encode_commit
from tests.desk.test_clerk import played
from tests.desk.test_edits import ask
from tests.desk.world import World

ORDER = {"key": "port", "recipe": "mosaic", "area": [0, 0, 0.1, 0.1]}


def job_of(owner: str) -> JobRecord:
    return JobRecord("port", "accepted", "", "routine", 0, 0, 0, owner=owner)


@played
async def test_a_new_order_may_not_take_the_key_of_its_owners_job() -> None:
    (world := World()).write(job_of("ada"))
    with pytest.raises(httpx.HTTPStatusError, match="409") as refusal:
        await ask(world, "POST", "/v1/orders", **ORDER)
    assert "taken by a job" in refusal.value.response.text and not world.books.all(Order)


@played
async def test_a_strangers_job_hides_no_order() -> None:
    (world := World()).write(job_of("bob"))
    assert (await ask(world, "POST", "/v1/orders", **ORDER)).status_code == 201


@played
async def test_an_order_that_shares_its_key_with_a_job_can_be_sent_again() -> None:
    await ask(world := World(), "POST", "/v1/orders", **ORDER)
    world.write(job_of("ada"))
    assert (await ask(world, "POST", "/v1/orders", **ORDER)).status_code == 200


@pytest.mark.parametrize(("owner", "is_placed"), [("ada", False), ("bob", True)])
@played
async def test_a_job_that_is_admitted_while_an_order_is_cut_keeps_its_key(
    owner: str, is_placed: bool
) -> None:
    class Overtaken(World):
        async def quote(self, job: Job, who: Principal) -> ErrorBody:
            self.write(job_of(owner))
            self.state.apply(encode_commit({}, {JOB + "port": b"its record"}, []))
            return await super().quote(job, who)

    world = Overtaken()
    with nullcontext() if is_placed else pytest.raises(httpx.HTTPStatusError, match="409"):
        await ask(world, "POST", "/v1/orders", **ORDER)
    await world.books.refresh()
    assert bool(world.books.all(Order)) == is_placed
