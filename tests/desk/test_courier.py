"""A webhook's receiver may ask for a rest, or say that it is gone."""

from contextlib import suppress
from datetime import UTC, datetime, timedelta
from email.utils import format_datetime

import pytest
import uvloop
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

from overfly.desk.books import Duty
from overfly.desk.courier import Courier, Trouble, post
from overfly.model.errors import Unavailable
from overfly.orders.webhook import Webhook
from tests.desk.test_clerk import HOUR_S, add_webhooks, place, played
from tests.desk.test_edits import edit_webhook
from tests.desk.world import World


def trouble_with(code: int, retry_after: str) -> Trouble | None:
    async def answer(_: web.BaseRequest) -> web.Response:
        return web.Response(status=code, headers={"Retry-After": retry_after})

    async def call() -> Trouble | None:
        async with RawTestServer(answer) as server:
            return await post(
                Webhook("own", "ada", str(server.make_url("/")), ("job",), "whsec_AAAA"), "id", b"{}"
            )

    return uvloop.run(call())


@pytest.mark.parametrize(
    ("code", "retry_after", "rest_wall_s"),
    [
        (429, "90", 90),
        (503, "9" * 400, 86_400),
        (503, "Fri, 31 Dec 9999 23:59:59 GMT", 86_400),
        (503, "Sun Nov  6 08:49:37 1994", 0),
        (500, "-5", 0),
        (500, "soon", 0),
    ],
)
def test_a_receivers_wish_for_a_rest_is_read(code: int, retry_after: str, rest_wall_s: int) -> None:
    assert trouble_with(code, retry_after)[1:] == (rest_wall_s, False)


def test_a_date_counts_from_now_and_only_a_410_says_that_a_receiver_is_gone() -> None:
    in_an_hour = format_datetime(datetime.now(UTC) + timedelta(hours=1), usegmt=True)
    assert 0 < trouble_with(429, in_an_hour).rest_wall_s <= 3600
    assert [trouble_with(code, "").is_gone for code in (404, 410)] == [False, True]
    assert trouble_with(204, "90") is None


async def world_with_news(answers: list[Trouble]) -> World:
    """Return a world in which an order has ended, and whose receiver has given the first of `answers`."""

    async def receive(hook: Webhook, its_id: str, body: bytes) -> Trouble | None:
        return answers.pop(0) if answers else await World.post(world, hook, its_id, body)

    world = World()
    world.post = receive
    for site in "abc":
        world.restart(site)
    await add_webhooks(world, "ada/own")
    await place(world, "port", 1)
    await world.play(6 * HOUR_S)
    return world


@played
async def test_a_receiver_gets_the_rest_that_it_asks_for_and_then_its_messages() -> None:
    world = await world_with_news(answers := [Trouble("it answered 500", is_gone=True)])
    for site in "abc":
        world.stop(site)
    await edit_webhook(world, "job", "order")
    answers.append(Trouble("it answered 429", 90))
    desk = world.desk(world.books.get(Duty).site, world.books)
    courier, rounds = Courier(desk, world.books.all(Webhook)[0], world.post), 0
    while not world.posts:
        rounds += 1
        with suppress(Unavailable):
            await courier.round()
    assert rounds == 92 and len(world.posts) == 2


@pytest.mark.parametrize("trouble", [Trouble("it is gone", is_gone=True), Trouble("it rests", 86_400)])
@played
async def test_a_receiver_that_is_gone_or_rests_is_called_once_it_is_put_again(trouble: Trouble) -> None:
    world = await world_with_news([trouble])
    for site in "abc" * trouble.is_gone:
        world.restart(site)
    await world.play(6 * HOUR_S)
    assert not world.posts and world.books.all(Webhook)[0].trouble == trouble.reason
    await edit_webhook(world, "job", "order")
    await world.play(HOUR_S)
    assert len(world.posts) == 2 and world.books.all(Webhook)[0].trouble is None


@played
async def test_a_rest_outlasts_the_site_that_was_asked_for_it() -> None:
    world = await world_with_news([Trouble("it rests", 86_400)])
    for site in "abc":
        world.restart(site)
    await world.play(6 * HOUR_S)
    assert not world.posts


@played
async def test_a_desk_that_is_the_clerk_again_keeps_a_rest_that_another_was_asked_for() -> None:
    async def receive(*_: object) -> Trouble:
        calls.append(world.now_s)
        return Trouble("it rests", 86_400)

    async def hand_over(site: str) -> None:
        await world.books.change(Duty, "", lambda duty: replace(duty, site=site))
        await world.play(HOUR_S)
        assert world.books.get(Duty).site == site

    world, calls = World(), list[int]()
    world.post = receive
    for site in "abc":
        world.restart(site)
    await add_webhooks(world, "ada/own")
    await world.play(HOUR_S)
    first = world.books.get(Duty).site
    await hand_over("b" if first == "a" else "a")
    await place(world, "port", 1)
    await world.play(6 * HOUR_S)
    assert len(calls) == 1
    await hand_over(first)
    assert len(calls) == 1
