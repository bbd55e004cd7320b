"""An edit of a webhook or a standing order holds from when it is answered: no later, and no earlier."""

import json
from datetime import timedelta
from typing import Any

import httpx
import pytest
from starlette.types import Receive, Scope, Send

from overfly.api.guards.waiting import IS_WAITING
from overfly.desk import progress
from overfly.desk.app import make_app
from overfly.desk.books import news_prefix
from overfly.desk.courier import Trouble
from overfly.ground.network.tickets import always_waiting
from overfly.model.calls.principal import Principal
from overfly.orders.order import Order, StandingOrder
from overfly.orders.parts import Cut
from overfly.orders.webhook import Webhook
from tests.desk.test_clerk import HOUR_S, NO_ROOM, add_webhooks, periods, place, place_standing, played
from tests.desk.world import EPOCH, World

WATCH = "/v1/standing-orders/watch"


async def ask(world: World, method: str, path: str, **body: Any) -> httpx.Response:
    """Make a call as ada, at a desk that is no clerk."""
    app = make_app(world.desk("d", world.books))

    async def as_ada(scope: Scope, receive: Receive, send: Send) -> None:
        await app({**scope, "holder": world.holders[0], IS_WAITING: always_waiting}, receive, send)

    async with httpx.AsyncClient(transport=httpx.ASGITransport(as_ada), base_url="http://desk") as client:
        return (await client.request(method, path, json=body)).raise_for_status()


async def edit_webhook(world: World, *about: str, url: str = "http://receiver/") -> None:
    await ask(world, "PUT", "/v1/webhooks/own", url=url, about=about)
    await world.play(HOUR_S)


@played
async def test_two_fleets_give_their_messages_different_ids() -> None:
    ids = []
    for world in (World(), World()):
        await add_webhooks(world)
        await edit_webhook(world, "job", "order")
        await place(world, "port", 1)
        await world.play(5 * HOUR_S)
        ids += [its_id for _, its_id, _ in world.posts]
    assert len(ids) == len(set(ids)) == 4


@played
async def test_a_webhook_that_is_put_again_is_called_at_its_new_url_only() -> None:
    world = World()
    await add_webhooks(world, "ada/own")
    await world.play(HOUR_S)
    await edit_webhook(world, "job", "order", url="http://receiver/new")
    await place(world, "port", 1)
    await world.play(5 * HOUR_S)
    assert world.urls == {"http://receiver/new"}


@played
async def test_a_webhook_hears_of_the_jobs_that_end_while_it_asks_for_jobs() -> None:
    world = World()
    await add_webhooks(world, "ada/own")
    for key, about in (("first", "job"), ("second", "order"), ("third", "job")):
        await edit_webhook(world, about)
        await place(world, key, 1)
        await world.play(5 * HOUR_S)
    told = [json.loads(body) for _, _, body in world.posts]
    assert [(it["type"], it["data"]["key"].partition(".")[0]) for it in told] == [
        ("job.delivered", "first"),
        ("order.delivered", "second"),
        ("job.delivered", "third"),
    ]


@played
async def test_a_desk_that_has_missed_a_webhooks_edit_ends_no_order_without_its_message() -> None:
    world = World()
    world.stop(*"abc")
    await add_webhooks(world, "ada/own")
    await edit_webhook(world, "job")
    await place(world, "port", 1)
    await (behind := world.new_books()).refresh()
    await edit_webhook(world, "order")
    await behind.change(Order, "port", lambda it: progress.without_unwanted(progress.cancelling(it), EPOCH))
    assert len(world.state.changed(news_prefix(world.books.all(Webhook)[0]), 0)) == 1


@played
async def test_a_period_that_opened_while_no_clerk_was_at_work_keeps_the_terms_of_its_time() -> None:
    world = World()
    world.stop(*"abc")
    await place_standing(world, "FREQ=HOURLY")
    await world.play(HOUR_S / 2)
    for edit in ({"paused": True}, {"paused": False}, {"priority": "urgent"}):
        await ask(world, "PATCH", WATCH, **edit)
        await world.play(HOUR_S)
    world.restart("a")
    await world.play(HOUR_S)
    assert [("paused" in str(it.reason), it.terms.priority) for it in periods(world)[:4]] == [
        (False, "routine"),
        (True, "routine"),
        (False, "routine"),
        (False, "urgent"),
    ]


@pytest.mark.parametrize("method", ["PATCH", "DELETE"])
@played
async def test_a_new_schedule_or_a_cancellation_drops_no_period_that_has_opened(method: str) -> None:
    world = World()
    world.stop(*"abc")
    await place_standing(world, "FREQ=HOURLY")
    await world.play(2.5 * HOUR_S)
    await ask(world, method, WATCH, schedule="FREQ=DAILY")
    world.restart("a")
    await world.play(5 * HOUR_S)
    assert [it.created for it in periods(world) if it.ended] == [EPOCH + timedelta(hours=n) for n in range(3)]


@played
async def test_an_edit_at_a_site_whose_clock_is_behind_does_not_stop_a_standing_order() -> None:
    world = World()
    await place_standing(world, "FREQ=HOURLY")
    await world.play(1.5 * HOUR_S)
    world.stop(*"abc")
    world.now_s = HOUR_S - 10
    await ask(world, "PATCH", WATCH, schedule="FREQ=HOURLY;COUNT=4")
    world.restart("a")
    await world.play(5 * HOUR_S)
    assert len(periods(world)) == 4


@played
async def test_a_standing_corridor_keeps_its_width_when_its_line_is_edited() -> None:
    async def area_km2_after(**edit: Any) -> float:
        await ask(world, "PATCH", WATCH, area={"type": "LineString", "coordinates": [[4, 0], [5, 0]]}, **edit)
        return sum(cut.area_km2 for cut in await world.books.area(world.books.all(StandingOrder)[0]))

    world = World()
    world.stop(*"abc")
    await place_standing(world, "FREQ=DAILY")
    assert await area_km2_after(width_km=60) == await area_km2_after() > await area_km2_after(width_km=None)


@played
async def test_a_finer_resolution_cuts_a_standing_orders_parts_smaller() -> None:
    async def cuts_after(**edit: Any) -> list[Cut]:
        await ask(world, "PATCH", WATCH, **edit)
        return await world.books.area(world.books.all(StandingOrder)[0])

    world = World()
    world.stop(*"abc")
    await place_standing(world, "FREQ=DAILY")
    [whole] = await cuts_after(area=[179.7, 10, -179.78, 10.52])
    for resolution_m, sizes in ((7, [1, 2, 2, 4]), (3, [1] * 9)):
        cuts = await cuts_after(resolution_m=resolution_m)
        assert sorted(len(cut.tiles) for cut in cuts) == sizes
        assert {tile for cut in cuts for tile in cut.tiles} == set(whole.tiles)
        assert sum(cut.area_km2 for cut in cuts) == pytest.approx(whole.area_km2)


@pytest.mark.parametrize("starts", ["0001-01-01T00:00:00+05:00", "9999-12-31T23:59:59-05:00"])
@played
async def test_a_start_that_has_no_date_in_utc_is_refused_by_its_name(starts: str) -> None:
    order = {"key": "k", "recipe": "mosaic", "area": [4, 52, 4.1, 52.1], "schedule": "FREQ=YEARLY"}
    with pytest.raises(httpx.HTTPStatusError, match="422") as refusal:
        await ask(World(), "POST", "/v1/standing-orders", **order, starts=starts)
    assert refusal.value.response.json()["reason"].startswith("starts:")


@played
async def test_later_messages_wait_for_that_of_an_order_which_was_not_taken() -> None:
    async def post(hook: Webhook, its_id: str, body: bytes) -> Trouble | None:
        return (
            Trouble("it answered 500")
            if world.now_s < 12 * HOUR_S
            else await World.post(world, hook, its_id, body)
        )

    world, keys = World(), [f"k{n}" for n in range(6)]
    world.post, world.refusal_of = post, lambda job: NO_ROOM if job.key.startswith("k") else None
    for site in "abc":
        world.restart(site)
    await add_webhooks(world, "ada/own")
    for key in (*keys, "port"):
        await place(world, key, 1)
        await world.play(HOUR_S)
    for site in "abc":
        world.restart(site)
    await world.play(15 * HOUR_S)
    [job] = world.admitted
    assert [json.loads(body)["data"]["key"] for _, _, body in world.posts] == [*keys, job, "port"]


@pytest.mark.parametrize("path", ["/v1/orders/watch@20270104T000000Z", WATCH])
@played
async def test_an_orders_job_is_cancelled_in_the_name_of_whoever_cancelled_the_order(path: str) -> None:
    async def cancel(key: str, *names: str) -> None:
        signatures.add(names[-1])

    world, signatures = World(), set[str]()
    world.cancel, world.ends = cancel, ["downlinking"]
    await place_standing(world, "FREQ=DAILY")
    await world.play(HOUR_S)
    world.holders.insert(0, Principal("cy", "operator"))
    await ask(world, "DELETE", path)
    await world.play(HOUR_S)
    assert signatures == {"cy"}


@played
async def test_a_teams_webhook_is_silent_once_the_member_who_put_it_is_revoked() -> None:
    world, (eve, ada) = World(), (Principal(name, "analyst", team="t") for name in ("eve", "ada"))
    await add_webhooks(world)
    world.holders = [eve, ada]
    await edit_webhook(world, "job", "order")
    world.holders = [ada]
    await ask(world, "POST", "/v1/orders", key="port", recipe="mosaic", area=[0, 0, 0.1, 0.1])
    await world.play(6 * HOUR_S)
    assert not world.posts and "eve put it" in str(world.books.all(Webhook)[0].trouble)
    await edit_webhook(world, "job", "order")
    await world.play(6 * HOUR_S)
    assert len(world.posts) == 2


@played
async def test_whoever_joins_a_team_can_cancel_their_own_standing_order_and_no_mate_can() -> None:
    world = World()
    await place_standing(world, "FREQ=DAILY")
    world.holders = [Principal("eve", "analyst", team="t")]
    with pytest.raises(httpx.HTTPStatusError, match="403"):
        await ask(world, "DELETE", WATCH)
    world.holders = [Principal("ada", "analyst", team="t")]
    await ask(world, "DELETE", WATCH)
    assert world.books.all(StandingOrder)[0].status == "cancelled"


@played
async def test_a_member_says_which_of_two_webhooks_of_one_name_is_to_go() -> None:
    world = World()
    await add_webhooks(world, "ada/own")
    world.holders = [Principal("ada", "analyst", team="t")]
    await edit_webhook(world, "job")
    for path, code in ("own", "409"), ("own?owner=bob", "404"):
        with pytest.raises(httpx.HTTPStatusError, match=code):
            await ask(world, "DELETE", f"/v1/webhooks/{path}")
    await ask(world, "DELETE", "/v1/webhooks/own?owner=ada")
    with pytest.raises(httpx.HTTPStatusError, match="404"):
        await ask(world, "DELETE", "/v1/webhooks/own?owner=ada")
    assert [hook.owner for hook in world.books.all(Webhook)] == ["team:t"]


@played
async def test_whoever_joins_a_team_can_remove_their_own_webhook_and_no_mate_can() -> None:
    world = World()
    await add_webhooks(world, "ada/own")
    world.holders = [Principal("eve", "analyst", team="t")]
    with pytest.raises(httpx.HTTPStatusError, match="404"):
        await ask(world, "DELETE", "/v1/webhooks/own")
    world.holders = [Principal("ada", "analyst", team="t")]
    await ask(world, "DELETE", "/v1/webhooks/own")
    assert not world.books.all(Webhook)


@played
async def test_two_fleets_with_webhooks_of_an_earlier_release_give_their_messages_different_ids() -> None:
    ids = []
    for world in (World(), World()):
        await add_webhooks(world, "ada/own")
        await place(world, "port", 1)
        await world.play(5 * HOUR_S)
        ids += [its_id for _, its_id, _ in world.posts]
    assert len(ids) == 4
    assert len(set(ids)) == 4
