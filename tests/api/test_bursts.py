"""What the API does with a burst of orders, a client that hangs up, and one that says how long it has waited."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import aiohttp
import pytest

from overfly.aio.bridge import awaited
from overfly.api.guards import pacing, returns
from overfly.api.guards.tries import GRANT
from overfly.client import Client
from overfly.ground.network.calls import BUSY, UNSURE
from overfly.ground.network.first_try import ThisTry
from overfly.ground.network.tickets import IsWaiting
from overfly.ground.network.turned_away import mark_of
from overfly.model.calls.confirming import HEADER, WAITED, confirming
from overfly.model.errors import NoAnswer
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import Answer, Credit, Grant
from tests.api.test_api import RECORD, EchoService, on_any_machine, with_api  # noqa: F401


def submitting(service: EchoService, *answers: Answer) -> list[ThisTry]:
    """Have the service give these answers in turn, and then none. Return its list of the tries whose clients waited."""
    tries, to_give = list[ThisTry](), list(answers)

    async def submit(_: object, __: object, is_waiting: IsWaiting, this_try: ThisTry) -> Answer:
        assert await is_waiting()
        tries.append(this_try)
        return to_give.pop(0) if to_give else await Future[Answer]()

    service.submit = lambda *asked: spawn(submit(*asked))
    return tries


def test_orders_beyond_the_pace_get_503_and_hold_up_no_cancellation(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(pacing, "REQUESTS_PER_S", 0.001)

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async def order(path: str) -> tuple[int, str | None]:
            async with session.post(f"{url}/v1/{path}", json={}) as response:
                return response.status, response.headers.get("Retry-After")

        assert await order("jobs") == (200, None)
        paths = ("jobs", "quotes", "stapi/products/mosaic/orders")
        assert Counter(await asyncio.gather(*map(order, paths * 10))) == {(503, "1"): 30}
        async with session.delete(f"{url}/v1/jobs/k") as response:
            assert response.status == 200
        assert [kind for kind, _ in service.asked] == ["submit", "cancel"]

    with_api(scenario)


@pytest.mark.parametrize("confirms", [False, True])
def test_the_site_hears_when_a_client_hangs_up_and_not_before(confirms: bool) -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        tries, headers = submitting(service), confirming() if confirms else {}
        if confirms:
            async with session.post(f"{url}/v1/jobs", json={}, headers=headers) as question:
                headers = confirming([question.headers[HEADER]])

        async def order() -> None:
            async with session.post(f"{url}/v1/jobs", json={}, headers=headers) as response:
                await response.read()

        ordering = asyncio.create_task(order())
        while not tries:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.2)
        assert not tries[0].left.done
        ordering.cancel()
        await asyncio.wait_for(awaited(tries[0].left), 60)

    with_api(scenario)


@pytest.mark.parametrize("said", ["-1", "nan", "inf", "soon", ""])
def test_a_wait_that_is_no_number_of_seconds_is_refused(said: str) -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async with session.post(f"{url}/v1/jobs", json={}, headers={WAITED: said}) as response:
            assert response.status == 422 and WAITED in (await response.json())["reason"]
        assert not service.asked

    with_api(scenario)


def test_the_client_outlasts_a_full_queue_and_says_how_long_it_has_waited(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("overfly.client.connection._LAST_PAUSE_S", 0.4)

    async def scenario(service: EchoService, _: aiohttp.ClientSession, url: str) -> None:
        with Client([url], "secret", retry_for_s=1) as client:
            tries = submitting(service, *[BUSY] * 4, Answer(201, RECORD))
            assert await asyncio.to_thread(client.submit, {}) == RECORD
            waits_s = [this_try.waited_wall_s for this_try in tries]
            assert waits_s == sorted(waits_s) and waits_s[-1] >= 4 * 0.4
            monkeypatch.setattr("overfly.client.connection._QUEUE_PATIENCE", 1)
            submitting(service, *[BUSY] * 4, Answer(201, RECORD))
            with pytest.raises(NoAnswer, match="more requests than it can take"):
                await asyncio.to_thread(client.submit, {})

    with_api(scenario)


def test_a_crowd_is_asked_back_ever_later_but_an_urgent_job_is_not(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(returns, "RETURNS_PER_S", 1)
    monkeypatch.setattr(pacing, "REQUESTS_PER_S", 1e6)
    monkeypatch.setattr("overfly.security.leaky_bucket.time", SimpleNamespace(monotonic=lambda: 0.0))

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async def wait_s(priority: str) -> int:
            async with session.post(f"{url}/v1/jobs", json={"priority": priority}) as response:
                return int(response.headers["Retry-After"])

        service.answer = BUSY
        assert [await wait_s("routine") for _ in range(13)] == [1, *range(1, 11), 10, 10]
        assert await wait_s("urgent") == 1

    with_api(scenario)


def test_a_job_that_was_turned_away_has_waited_no_longer_than_since_its_first_try(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def take_turn(*_: object, is_urgent: bool) -> bool:
        return next(turns)

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async def send(key: str) -> None:
            async with session.post(f"{url}/v1/jobs", json={"key": key}) as response:
                assert response.status == 503

        tries, now = submitting(service, BUSY), asyncio.get_running_loop().time
        await send("earlier")
        await asyncio.sleep(0.1)
        first_s = now()
        for key in "ab":
            await send(key)
        told = tries[0].turned_away_wall_s
        assert told[mark_of("", "earlier")] > told[mark_of("", "a")]
        waits_s.extend((told[mark_of("", "a")], now() - first_s))

    turns, waits_s = iter([False, False, True]), list[float]()
    monkeypatch.setattr(pacing._Lane, "take_turn", take_turn)
    with_api(scenario)
    told_s, longest_s = waits_s
    assert told_s <= longest_s


def test_the_site_is_told_once_of_the_jobs_that_were_turned_away(monkeypatch: pytest.MonkeyPatch) -> None:
    turns = iter([False, True, True])

    async def take_turn(*_: object, is_urgent: bool) -> bool:
        return next(turns)

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        tries = submitting(service, BUSY, BUSY)
        for key in "abc":
            async with session.post(f"{url}/v1/jobs", json={"key": key}) as response:
                assert response.status == 503
        assert [list(one.turned_away_wall_s) for one in tries] == [[mark_of("", "a")], []]

    monkeypatch.setattr(pacing._Lane, "take_turn", take_turn)
    with_api(scenario)


def test_an_urgent_job_passes_the_orders_that_fill_a_site(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(pacing, "REQUESTS_PER_S", 0.001)

    async def scenario() -> list[bool]:
        lane, asked = pacing._Lane(), [("ada", False), ("bo", False), ("bo", True), ("cy", True)]
        return [await lane.take_turn(name, 0, is_urgent=is_urgent) for name, is_urgent in asked]

    assert asyncio.run(scenario()) == [True, False, True, False]


def test_tries_beyond_the_leaders_credits_never_reach_the_site(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: 0.0))

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async def order(**job: object) -> int:
            async with session.post(f"{url}/v1/jobs", json=job, headers={WAITED: "100"}) as response:
                assert GRANT not in response.headers
                return response.status

        service.answer = Answer(201, RECORD, grant=Grant(Credit(0), Credit(0), patience=0.5))
        assert [await order() for _ in range(10)] == [201, 201, *[503] * 8], "one in a round needs no credit"
        assert len(service.asked) == 2
        assert [await order(priority="urgent"), await order(deadline_s=150)] == [201, 201]

    with_api(scenario)


def test_every_503_says_when_to_come_back_and_that_grows_with_the_crowd(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(returns, "RETURNS_PER_S", 0.1)
    monkeypatch.setattr("overfly.security.leaky_bucket.time", SimpleNamespace(monotonic=lambda: 0.0))
    monkeypatch.setattr(pacing, "REQUESTS_PER_S", 1e6)

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async def wait_s(headers: dict[str, str]) -> int:
            async with session.post(f"{url}/v1/jobs", json={}, headers=headers) as response:
                return int(response.headers["Retry-After"])

        service.answer = UNSURE
        assert [await wait_s({WAITED: "0"}) for _ in range(8)] == [1, 10, 20, 30, 40, 50, 60, 60]
        assert await wait_s({}) == 10, "a client that states no wait is taken to be back soon"

    with_api(scenario)
