"""One desk reads a new product for all."""

import asyncio
from functools import partial

import pytest

from overfly.desk.catalogue import sharing
from overfly.desk.catalogue.index import Item
from overfly.desk.catalogue.sharing import shared_item
from overfly.model.errors import Unavailable
from overfly.model.identity import JobId
from tests.desk.world import World


def test_a_product_is_read_once_and_no_desk_takes_another_jobs_item(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(sharing, "_SLOTS", 1)
    reads: list[JobId] = []

    async def read(job: JobId) -> Item:
        reads.append(job)
        if job.key == "fitful" and reads.count(job) == 1:
            raise Unavailable
        return {"id": list(job)}

    async def scenario() -> None:
        records = World().books.records
        for job in (JobId("a", 0), JobId("a", 1), JobId("b", 1)):
            items = await asyncio.gather(*(shared_item(records, job, partial(read, job)) for _ in range(5)))
            assert items == [{"id": list(job)}] * 5 and reads.count(job) == 1
        with pytest.raises(Unavailable):
            await shared_item(records, job := JobId("fitful", 0), partial(read, job))
        assert await shared_item(records, job, partial(read, job)) == {"id": list(job)}

    asyncio.run(scenario())
