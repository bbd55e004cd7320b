"""The clerks keep the promises about orders, periods and webhooks, whatever is lost, delayed or restarted."""

import asyncio
import functools
import json
from collections.abc import Callable, Coroutine
from datetime import timedelta
from typing import Any

import pytest
from msgspec.structs import replace

from overfly.api.on_behalf import WINDOW
from overfly.desk import progress
from overfly.desk.books import area_key, cursor_key
from overfly.desk.schedules import first_period
from overfly.ground.network.tickets import always_waiting
from overfly.ground.records.archive import giving_up
from overfly.ground.records.schema import HEAD, TAKEN_IN, Head, head_of
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.jobs.job import UNDER_WAY, ErrorBody, Job
from overfly.orders.areas import Tile
from overfly.orders.order import Order, StandingOrder
from overfly.orders.parts import Cut
from overfly.orders.recipes import Terms, job_over
from overfly.orders.webhook import Destinations, Webhook
from overfly.runtime.etcd.state import encode_commit
from tests.desk.world import EPOCH, World

HOUR_S = 3600
NO_ROOM, OVER_QUOTA = ErrorBody("no room", refused=True), ErrorBody("over quota", refused=True, limit="jobs")


def played(test: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    return functools.wraps(test)(lambda **given: asyncio.run(test(**given)))


def ground(parts: int) -> list[Cut]:
    return [Cut((Tile(0, lon),), (lon, 0, lon, 0), 100) for lon in range(parts)]


async def place(world: World, key: str, parts: int, owner: str = "ada", **terms: Any) -> None:
    order = progress.new_order(
        key, owner, "mosaic", Terms(**terms), "", ground(parts), world.fleet.date_of(world.now_s)
    )
    while not await world.books.swap((None, order), put={area_key(order): codec.encode(ground(parts))}):
        pass


async def place_standing(world: World, schedule: str, recipe: str = "mosaic") -> None:
    first = first_period(schedule, EPOCH, EPOCH, may_have_begun=True)
    standing = StandingOrder("watch", "active", "ada", recipe, Terms(), "", EPOCH, schedule, EPOCH, first)
    assert await world.books.swap((None, standing), put={area_key(standing): codec.encode(ground(1))})


async def add_webhooks(world: World, *keys: str) -> None:
    hooks = [Webhook(key[4:], key[:3], "http://receiver/", ("job", "order"), key) for key in keys]
    new = [(None, it) for it in (*hooks, Destinations(("http://receiver",)))]
    assert await world.books.swap(*new, put={cursor_key(hook): codec.encode(0) for hook in hooks})


def periods(world: World) -> list[Order]:
    return sorted(
        (order for order in world.books.all(Order) if order.standing), key=lambda order: order.created
    )


@pytest.mark.parametrize("seed", range(40))
@played
async def test_every_promise_holds_through_lost_calls_restarts_and_rival_clerks(seed: int) -> None:
    world = World(seed, faults=0.03)
    draw, seen, stages = world.draw, dict[str, Order](), ("waiting", *UNDER_WAY)
    world.ends, world.refusal_of = (
        ["delivered"] * 4 + ["failed"],
        lambda _: draw.choice([None] * 4 + [NO_ROOM, OVER_QUOTA]),
    )
    await add_webhooks(world, "ada/own", "bob/own", "ada/dead")
    await place_standing(world, "FREQ=HOURLY;INTERVAL=3;COUNT=5", draw.choice(["mosaic", "change"]))
    for step in range(160):
        world.faults *= step < 100
        if world.faults and draw.random() < 0.15:
            await place(world, f"order-{step}", draw.randint(1, 5), draw.choice(["ada", "bob"]))
        if world.faults and draw.random() < 0.1 and seen:
            await world.books.change(Order, draw.choice(list(seen)[-2:]), progress.cancelling)
        if world.faults and draw.random() < 0.1:
            world.restart(draw.choice("abc"))
        await world.play(600)
        for order in world.books.all(Order):
            before, seen[order.key] = seen.get(order.key, order), order
            assert before == order or not before.ended
            for old, new in zip(before.parts, order.parts, strict=True):
                assert (
                    old == new
                    if old.ended
                    else new.ended or stages.index(new.status) >= stages.index(old.status)
                )

    parts = {part.job: part for order in seen.values() for part in order.parts}
    assert all(order.ended and (order.status == "delivered") != bool(order.reason) for order in seen.values())
    assert world.admitted.keys() <= parts.keys() and all(change.job.ended for change in world.latest.values())
    for key, part in parts.items():
        assert (part.status == "delivered") != bool(part.reason)
        assert part.status == world.latest[key].job.status if part.expected else part.status != "delivered"
        assert bool(part.expected) == (key in world.admitted)
    assert [order.created for order in periods(world)] == [EPOCH + timedelta(hours=3 * n) for n in range(5)]
    for owner in ("ada", "bob"):
        told = [json.loads(body) for hook, _, body in world.posts if hook == f"{owner}/own"]
        ended = [("job", it.job) for it in world.latest.values()] + [("order", it) for it in seen.values()]
        due = [(f"{kind}.{it.status}", it.key) for kind, it in ended if it.owner == owner]
        assert sorted((message["type"], message["data"]["key"]) for message in told) == sorted(due)
    assert len({its_id for _, its_id, _ in world.posts}) == len(world.posts)
    assert not world.state.changed("desk/area/", 0) and not world.state.changed("desk/news/ada/own", 0)


@played
async def test_a_job_that_is_admitted_after_its_order_was_cancelled_is_cancelled_too() -> None:
    world = World()
    world.refusal_of = lambda _: OVER_QUOTA
    await place(world, "port", 1)
    await world.books.change(Order, "port", progress.cancelling)
    await world.play(HOUR_S)
    [order], world.refusal_of = world.books.all(Order), lambda _: None
    await world.submit(
        job_over([Tile(0, 0)], "mosaic", Terms(key=order.parts[0].job)), world.holders[0], always_waiting
    )
    await world.play(HOUR_S)
    assert order.status == world.latest[order.parts[0].job].job.status == "cancelled"


@pytest.mark.parametrize("refusal", [NO_ROOM, OVER_QUOTA])
@played
async def test_parts_that_do_not_fit_together_take_turns(refusal: ErrorBody) -> None:
    world = World()
    world.refusal_of = lambda _: (
        None if all(change.job.ended for change in world.latest.values()) else refusal
    )
    await place(world, "flood", 4)
    await world.play(10 * HOUR_S)
    assert [(order.status, order.share_covered) for order in world.books.all(Order)] == [("delivered", 1)]


@played
async def test_a_part_that_never_fits_fails_with_its_reason_and_the_rest_are_delivered() -> None:
    world = World()
    world.refusal_of = lambda job: NO_ROOM if job.key.endswith(".3") else None
    await place(world, "ports", 4)
    await world.play(5 * HOUR_S)
    [order] = world.books.all(Order)
    assert (order.status, order.share_covered, order.parts[2].reason) == ("partly_delivered", 0.75, "no room")


@played
async def test_an_order_that_never_gets_an_answer_holds_up_no_other() -> None:
    def refusal_of(job: Job) -> None:
        if job.key.startswith("slow"):
            raise Unavailable

    world = World()
    world.refusal_of = refusal_of
    for key in ("slow", "quick"):
        await place(world, key, 1)
        await world.play(3 * HOUR_S)
    assert [order.key for order in world.books.all(Order) if order.status == "delivered"] == ["quick"]


@played
async def test_a_window_of_a_large_orders_parts_is_submitted_side_by_side() -> None:
    async def never_answer(job: Job, *_: object) -> None:
        asked.append(job.key)
        await asyncio.Future()

    world, asked = World(), list[str]()
    world.submit = never_answer
    await place(world, "flood", 40)
    await world.play(HOUR_S)
    assert len(set(asked)) == WINDOW


@played
async def test_a_large_order_does_not_cost_its_owner_a_period_of_a_standing_order() -> None:
    world = World()
    await place_standing(world, "FREQ=HOURLY;COUNT=4")
    await place(world, "flood", 170)
    await world.play(8 * HOUR_S)
    assert [period.status for period in periods(world)] == ["delivered"] * 4


@played
async def test_a_receiver_that_fails_now_and_then_gets_through_a_backlog() -> None:
    world = World()
    await place(world, "flood", 6)
    await world.play(5 * HOUR_S)
    await add_webhooks(world, "ada/fitful")
    await world.play(5 * HOUR_S)
    assert list(world.posts.values()) == [1] * 6


@played
async def test_a_period_that_a_restore_has_forgotten_finds_its_job_again() -> None:
    world = World()
    await place_standing(world, "FREQ=HOURLY;COUNT=2")
    backup = world.state.snapshot()
    await world.play(5 * HOUR_S)
    world.restore(backup)
    await world.play(HOUR_S)
    assert [order.status for order in periods(world)] == ["delivered"] * 2 and len(world.admitted) == 2


@played
async def test_an_owner_without_a_token_gets_no_job_and_no_message() -> None:
    world = World()
    world.holders = []
    await add_webhooks(world, "ada/own")
    await place(world, "port", 1, start="now", deadline_s=HOUR_S)
    await world.play(2 * HOUR_S)
    [order], [hook] = world.books.all(Order), world.books.all(Webhook)
    assert order.status == "failed" and "ada has no token" in str(order.reason)
    assert not world.admitted and not world.posts and hook.trouble == "its owner has no token"


@played
async def test_a_change_keeps_its_baseline_across_a_period_that_was_paused() -> None:
    world = World()
    await place_standing(world, "FREQ=HOURLY;INTERVAL=4;COUNT=4", "change")
    for hours, status in ((6, "paused"), (4, "active")):
        await world.play(hours * HOUR_S)
        await world.books.change(StandingOrder, "watch", functools.partial(replace, status=status))
    await world.play(8 * HOUR_S)
    assert [order.status for order in periods(world)] == ["delivered", "delivered", "cancelled", "delivered"]
    assert (
        "paused" in str(periods(world)[2].reason) and world.books.all(StandingOrder)[0].status == "finished"
    )
    assert [(it.steps[0].baseline_s, it.steps[0].before_baseline) for it in world.admitted.values()] == [
        (0, True)
    ] * 3


@played
async def test_only_an_owners_oldest_ended_orders_are_forgotten(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("overfly.desk.clerk.KEPT_ORDERS", 2)
    world = World()
    for key in ("bob-0", "ada-0", "ada-1", "ada-2"):
        await place(world, key, 1, key[:3])
        await world.play(3 * HOUR_S)
    assert {order.key for order in world.books.all(Order)} == {"bob-0", "ada-1", "ada-2"}


@pytest.mark.parametrize("is_cancelled", [False, True])
@played
async def test_a_try_that_is_held_up_until_its_part_has_ended_makes_no_job(is_cancelled: bool) -> None:
    world = World()
    world.on_its_way = held_up = asyncio.Event()
    await place(world, "port", 1, start="now", deadline_s=2 * HOUR_S)
    await world.play(HOUR_S)
    world.on_its_way = None
    if is_cancelled:
        await world.books.change(Order, "port", progress.cancelling)
    await world.play(2 * HOUR_S)
    assert [order.status for order in world.books.all(Order)] == ["cancelled" if is_cancelled else "failed"]
    held_up.set()
    await world.play(HOUR_S)
    assert not world.admitted


@played
async def test_a_part_whose_job_is_being_admitted_as_its_time_ends_is_delivered() -> None:
    world = World()
    world.deciding = slow = asyncio.Event()
    await place(world, "port", 1, start="now", deadline_s=HOUR_S)
    await world.play(2 * HOUR_S)
    slow.set()
    await world.play(5 * HOUR_S)
    assert [order.status for order in world.books.all(Order)] == ["delivered"]


@pytest.mark.parametrize("is_cancelled", [False, True])
@played
async def test_an_outsiders_job_under_a_parts_key_and_the_order_leave_each_other_alone(
    is_cancelled: bool,
) -> None:
    world = World()
    world.refusal_of = lambda job: None if job.priority == "urgent" else OVER_QUOTA
    await place(world, "port", 1)
    await world.play(HOUR_S)
    taken = world.books.all(Order)[0].parts[0].job
    job = job_over([Tile(-33, 151)], "mosaic", Terms(key=taken, priority="urgent"))
    await world.submit(job, world.holders[1], always_waiting)
    if is_cancelled:
        await world.books.change(Order, "port", progress.cancelling)
    world.refusal_of = lambda _: None
    await world.play(5 * HOUR_S)
    [order] = world.books.all(Order)
    assert world.latest[taken].job.status == "delivered"
    assert order.status == ("cancelled" if is_cancelled else "delivered")
    own = [key for key, change in world.latest.items() if change.job.owner == "ada"]
    assert own == ([] if is_cancelled else [order.parts[0].job])


@played
async def test_a_part_that_other_peoples_jobs_keep_out_waits() -> None:
    world = World()
    booked = ErrorBody("the cameras are fully booked", refused=True, may_pass=True)
    world.refusal_of = lambda _: booked if world.now_s < 3 * HOUR_S else None
    await place(world, "port", 1)
    await world.play(8 * HOUR_S)
    assert [order.status for order in world.books.all(Order)] == ["delivered"]


@played
async def test_an_error_in_one_order_holds_up_no_other(monkeypatch: pytest.MonkeyPatch) -> None:
    def with_jobs(order: Order, *given: Any, **named: Any) -> Order:
        assert order.key != "odd"
        return sound(order, *given, **named)

    world, sound = World(), progress.with_jobs
    monkeypatch.setattr(progress, "with_jobs", with_jobs)
    reported, world.bugs = world.bugs, []
    for key in ("odd", "plain"):
        await place(world, key, 1)
    await world.play(5 * HOUR_S)
    assert reported and [order.key for order in world.books.all(Order) if order.ended] == ["plain"]


@played
async def test_a_standing_change_keeps_its_last_look_however_many_orders_end(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("overfly.desk.clerk.KEPT_ORDERS", 2)
    world = World()
    await place_standing(world, "FREQ=HOURLY;INTERVAL=15;COUNT=2", "change")
    for number in range(10):
        await world.play(2.5 * HOUR_S)
        await place(world, f"other-{number}", 1)
    first, second = (job for key, job in world.admitted.items() if key.startswith("watch"))
    assert second.steps[0].baseline_s == first.steps[0].baseline_s == 0
    assert not periods(world), "a finished standing order needs none"


@pytest.mark.parametrize(
    "crowded",
    [replace(OVER_QUOTA, limit="fair_share"), replace(NO_ROOM, retry_after_s=300)],
    ids=["fair share", "load"],
)
@played
async def test_a_crowded_place_keeps_out_no_part_that_lies_elsewhere(crowded: ErrorBody) -> None:
    def refusal_of(job: Job) -> ErrorBody | None:
        tried.add(job.key)
        return crowded if job.steps[0].lon < 5 else None

    world, tried = World(), set[str]()
    world.refusal_of = refusal_of
    cuts = [Cut((Tile(0, lon),), (lon, 0, lon, 0), 100) for lon in (*(n / 20 for n in range(60)), 150)]
    order = progress.new_order("apart", "ada", "mosaic", Terms(), "", cuts, EPOCH)
    assert await world.books.swap((None, order), put={area_key(order): codec.encode(cuts)})
    await world.play(5 * HOUR_S)
    *near, far = world.books.all(Order)[0].parts
    assert far.status == "delivered" and len(tried) <= 2 * WINDOW
    assert {(part.status, part.reason) for part in near} == {("waiting", crowded.reason)}


@played
async def test_parts_that_are_too_large_for_a_quota_keep_out_no_smaller_one() -> None:
    world, too_much = World(), replace(OVER_QUOTA, limit="capture_gb")
    world.refusal_of = lambda job: too_much if "cap1" in job.step else None
    cuts = [replace(cut, tiles=(*cut.tiles, Tile(0.18, cut.bbox[0]))) for cut in ground(40)] + ground(3)
    order = progress.new_order("mixed", "ada", "mosaic", Terms(), "", cuts, EPOCH)
    assert await world.books.swap((None, order), put={area_key(order): codec.encode(cuts)})
    await world.play(5 * HOUR_S)
    assert len(world.admitted) == 3


@played
async def test_a_try_is_not_repeated_once_its_owner_has_no_token() -> None:
    async def never_answer(job: Job, who: object, is_wanted: Any) -> None:
        questions.append(is_wanted)
        await asyncio.Future()

    world, questions = World(), list[Any]()
    world.submit = never_answer
    await place(world, "port", 1)
    await world.play(HOUR_S)
    assert await questions[0]()
    world.holders = []
    assert not await questions[0]()


@played
async def test_the_deadline_of_a_period_that_had_begun_counts_from_when_it_was_ordered() -> None:
    world, period = World(), first_period("FREQ=DAILY", EPOCH, EPOCH, may_have_begun=True)
    await world.play(4 * HOUR_S)
    now, terms = world.fleet.date_of(world.now_s), Terms(start="now")
    standing = StandingOrder("watch", "active", "ada", "mosaic", terms, "", now, "FREQ=DAILY", EPOCH, period)
    assert await world.books.swap((None, standing), put={area_key(standing): codec.encode(ground(1))})
    await world.play(5 * HOUR_S)
    assert [order.status for order in periods(world)] == ["delivered"]


@pytest.mark.parametrize(
    "terms", [{}, {"start": "now", "deadline_s": 2 * HOUR_S}], ids=["by daylight", "now"]
)
@pytest.mark.parametrize("waits_h", [1, 4])
@played
async def test_a_part_that_has_waited_keeps_the_start_of_its_order(
    terms: dict[str, Any], waits_h: int
) -> None:
    world = World()
    world.refusal_of = lambda _: OVER_QUOTA if world.now_s < waits_h * HOUR_S else None
    await place(world, "port", 1, not_before_s=3 * HOUR_S, **terms)
    await world.play(6 * HOUR_S)
    [job] = world.admitted.values()
    assert job.not_before_s == pytest.approx(max(0, 3 - waits_h) * HOUR_S, abs=HOUR_S / 4)


@played
async def test_an_order_follows_the_jobs_whose_deliveries_a_new_era_has_lost() -> None:
    world = World()
    await add_webhooks(world, "ada/own")
    await place(world, "port", 2)
    await world.play(3 * HOUR_S)
    first, second = (change.job for change in world.latest.values())
    traces = replace(second, owner="", fingerprint="")
    for job, status, share in (first, "partly_delivered", 0.5), (traces, "failed", 0):
        world.write(replace(job, status="failed", delivery=None, reason="the fleet was restored"))
        await world.play(HOUR_S)
        [order] = world.books.all(Order)
        assert (order.status, order.share_covered) == (status, share) and "restored" in order.reason
    told = {its_id: json.loads(body)["type"] for _, its_id, body in world.posts}
    assert {"order.delivered", "order.partly_delivered", "order.failed"} <= set(told.values())


def take_in_products(world: World, sites: str) -> None:
    era = codec.encode(head_of(world.state.get(HEAD)).era)
    world.state.apply(encode_commit({}, {TAKEN_IN + site: era for site in sites}, []))


@pytest.mark.parametrize("faults", [0, 0.05])
@played
async def test_an_order_follows_the_jobs_that_an_accepted_loss_has_forgotten(faults: float) -> None:
    def statuses() -> list[str]:
        order = world.books.get(Order, "port")
        return [it.status for it in (order, *order.parts)]

    world = World()
    await add_webhooks(world, "ada/own")
    await place(world, "port", 3)
    await world.play(3 * HOUR_S)
    _, second, third = (part.job for part in world.books.get(Order, "port").parts)
    traces = [replace(world.latest.pop(key).job, owner="", fingerprint="") for key in (second, third)]
    world.state.apply(encode_commit({}, giving_up(Head(), [1]), []))
    world.faults = faults
    take_in_products(world, "ab")
    await world.play(6 * HOUR_S)
    assert statuses() == ["delivered"] * 4, "the last site may have their products"

    world.write(traces[0])
    take_in_products(world, "c")
    await world.play(24 * HOUR_S)
    assert statuses() == ["partly_delivered", "delivered", "delivered", "failed"]
    assert "record was lost" in world.books.get(Order, "port").reason

    world.write(traces[1])  # A disk has come back.
    await world.play(24 * HOUR_S)
    assert statuses() == ["delivered"] * 4 and world.books.get(Order, "port").reason is None
    told = {its_id: json.loads(body)["type"] for _, its_id, body in world.posts}
    of_order = [kind for kind in told.values() if kind.startswith("order")]
    assert of_order == ["order.delivered", "order.partly_delivered", "order.delivered"]


@played
async def test_an_order_ends_though_its_job_is_forgotten_before_the_clerk_has_seen_it_end() -> None:
    world = World()
    await place(world, "port", 1)
    while world.books.get(Order, "port").parts[0].status == "waiting":
        await world.play(10)
    world.latest.clear()
    world.state.apply(encode_commit({}, giving_up(Head(), [1]), []))
    take_in_products(world, "abc")
    await world.play(3 * HOUR_S)
    assert world.books.get(Order, "port").status == "failed" and not world.latest


def test_the_delay_of_a_period_that_had_begun_counts_from_when_it_was_ordered() -> None:
    now, terms = EPOCH + timedelta(hours=6), Terms(not_before_s=4 * HOUR_S)
    first = first_period("FREQ=DAILY", EPOCH, now, may_have_begun=True)
    standing = StandingOrder("watch", "active", "ada", "mosaic", terms, "", now, "FREQ=DAILY", EPOCH, first)
    order = progress.order_for_period(standing, ground(1), now)
    assert progress.terms_of(order, order.parts[0], now + timedelta(hours=1)).not_before_s == 3 * HOUR_S
