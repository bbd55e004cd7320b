"""What requests cost the records. Each commit is replicated whole, whether or not its conditions hold."""

import asyncio
from collections.abc import Mapping, Sequence

import httpx
import pytest

from overfly.desk import books
from overfly.model.calls.backup import TokenHash
from overfly.model.calls.principal import Principal
from overfly.model.future import Future
from overfly.model.ports import Entry
from overfly.orders.order import Order
from overfly.orders.webhook import Webhook
from overfly.runtime.etcd.state import State
from overfly.security.tokens import Tokens, initial_records
from tests.desk.test_clerk import add_webhooks, place, place_standing, played
from tests.desk.test_edits import WATCH, ask
from tests.desk.world import World
from tests.runtime.memory_records import MemoryRecords

BURST = 24


class WeighedRecords(MemoryRecords):
    """They begin with so many tokens, and count the bytes that are sent to them."""

    def __init__(self, tokens: int) -> None:
        super().__init__()
        hashes = [TokenHash(f"{n:064x}", Principal(f"user-{n}", "analyst")) for n in range(tokens)]
        self.entries = {key: Entry(key, value, 1) for key, value in initial_records(hashes).items()}
        self.sent_bytes = 0

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> Future[int | None]:
        self.sent_bytes += sum(map(len, put.values()))
        return super().commit(expect, put, delete)


@played
async def test_edits_of_an_area_cost_little_more_side_by_side_than_in_turn(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, sent, apply = World(), list[int](), State.apply
    world.stop(*"abc")
    await place_standing(world, "FREQ=YEARLY")
    monkeypatch.setattr(
        State, "apply", lambda state, commit: sent.append(len(commit)) or apply(state, commit)
    )
    areas = [[west, 0, west + 1, 1] for west in range(BURST)]
    for area in areas:
        await ask(world, "PATCH", WATCH, area=area)
    in_turn_bytes = sum(sent)
    sent.clear()
    await asyncio.gather(*(ask(world, "PATCH", WATCH, area=area) for area in areas))
    assert sum(sent) < 3 * in_turn_bytes


@played
async def test_revocations_cost_little_more_side_by_side_than_in_turn() -> None:
    records = WeighedRecords(500)
    tokens = Tokens(records, "root")
    for number in range(BURST):
        await tokens.revoke(f"user-{number}")
    in_turn_bytes, records.sent_bytes = records.sent_bytes, 0
    await asyncio.gather(*(tokens.revoke(f"user-{BURST + number}") for number in range(BURST)))
    assert records.sent_bytes < 3 * in_turn_bytes


@played
async def test_a_new_token_costs_little_more_among_many_than_among_few() -> None:
    few, many = WeighedRecords(100), WeighedRecords(19_000)
    for records in (few, many):
        await Tokens(records, "root").add(Principal("ada", "analyst"))
    assert many.sent_bytes < 20 * few.sent_bytes


@played
async def test_a_flood_of_large_areas_uses_up_only_its_senders_share(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(books, "AREA_BURST_BYTES", 1000)
    monkeypatch.setattr(books, "AREA_BYTES_PER_S", 0.001)
    world, order = World(), {"key": "port", "recipe": "mosaic", "area": [4, 0, 5, 1]}
    world.stop(*"abc")
    await place_standing(world, "FREQ=YEARLY")
    for _ in range(3):  # An area that stays as it is costs nothing.
        await ask(world, "PATCH", WATCH, area=[0, 0, 1, 1])
    for method, path, body in (
        ("PATCH", WATCH, {"area": order["area"]}),
        ("POST", "/v1/orders", order),
        ("POST", "/v1/standing-orders", order | {"schedule": "FREQ=YEARLY"}),
    ):
        with pytest.raises(httpx.HTTPStatusError, match="503"):
            await ask(world, method, path, **body)
    await ask(world, "PATCH", WATCH, paused=True)
    await ask(world, "DELETE", WATCH)
    world.holders.reverse()
    await ask(world, "POST", "/v1/orders", **order)


@played
async def test_changes_of_webhooks_are_paced_and_make_no_desk_read_its_orders_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(books, "AREA_BURST_BYTES", 50_000)
    monkeypatch.setattr(books, "AREA_BYTES_PER_S", 0.001)
    world = World()
    world.stop(*"abc")
    await place(world, "port", 1)
    await add_webhooks(world, "ada/one", "ada/two")
    await (other := world.new_books()).refresh()
    (order,) = other.all(Order)
    await ask(world, "DELETE", "/v1/webhooks/one")
    await other.refresh()
    assert [hook.name for hook in other.all(Webhook)] == ["two"] and other.get(Order, "port") is order
    with pytest.raises(httpx.HTTPStatusError, match="503"):
        await ask(world, "DELETE", "/v1/webhooks/two")
    assert await other.swap((order, None))
    await world.books.refresh()
    assert world.books.all(Order) == []
