"""What could never be carried out is refused at once, and by a dry run too."""

from datetime import timedelta

import httpx
import pytest
import shapely
from msgspec.structs import replace

from overfly.desk.progress import new_order
from overfly.desk.rehearsal import Rehearsal
from overfly.model.calls.principal import Principal
from overfly.model.jobs.job import ErrorBody, Job, Quote
from overfly.model.jobs.rehearsal import Rehearsed
from overfly.orders.order import Order
from overfly.orders.parts import cut_into_parts
from overfly.orders.recipes import Terms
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
    await ask(
        world,
        "POST",
        "/v1/order-quotes",
        **ORDER,
        schedule="FREQ=DAILY",
        starts=starts.isoformat(),
        not_before_s=600,
    )
    assert planned[-1].not_before_s == 7 * 86_400 + 600
    assert planned[-1].steps[0].window == (starts, starts + timedelta(1))


@played
async def test_an_order_is_refused_if_its_jobs_cannot_wait_for_their_window() -> None:
    world, window = World(), [(EPOCH + timedelta(days)).isoformat() for days in (40, 41)]
    with pytest.raises(httpx.HTTPStatusError, match="409"):
        await ask(world, "POST", "/v1/orders", **ORDER, window=window)
    assert not world.books.all(Order)


@played
async def test_a_dry_run_begins_again_if_its_leader_is_lost(monkeypatch: pytest.MonkeyPatch) -> None:
    async def rehearse(job: Job, _: Principal, rehearsed: Rehearsed) -> Quote | None:
        fitted.append(rehearsed.fitted)
        return None if len(fitted) == 2 else Quote(0, 9000, 60, 600, 900, ())

    async def cloud_chances(_: object) -> list[float]:
        return []

    world, fitted = World(), list[int]()
    monkeypatch.setattr(world, "rehearse", rehearse)
    monkeypatch.setattr(world, "cloud_chances", cloud_chances, raising=False)
    await ask(world, "POST", "/v1/order-quotes", **ORDER | {"area": [0, 0, 1.5, 0.1]})
    assert fitted == [0, 1, 0, 1, 2]


@played
async def test_a_limit_neither_hides_that_a_part_can_never_fit_nor_refuses_one_that_can(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def quote(job: Job, _: Principal) -> ErrorBody:
        return ErrorBody("over your fair share", refused=True, limit="fair_share", may_pass=True)

    world = World()
    monkeypatch.setattr(world, "quote", quote)
    monkeypatch.setattr(world, "fleet", replace(world.fleet, part_mb={"mosaic": 10_000}))
    with pytest.raises(httpx.HTTPStatusError, match="409") as refusal:
        await ask(world, "POST", "/v1/orders", **ORDER, resolution_m=0.5)
    assert refusal.value.response.json()["reason"].endswith("the finest resolution that fits now is 0.74 m")
    await ask(world, "POST", "/v1/orders", **ORDER, resolution_m=0.74)
    await world.books.refresh()
    assert len(world.books.all(Order)[0].parts) == 16


@pytest.mark.parametrize(("retry_after_s", "aheads_s"), [(2400, [0, 2400]), (None, [0])])
def test_a_dry_run_waits_for_a_load_only_if_that_is_known_to_pass(
    retry_after_s: float | None, aheads_s: list[float]
) -> None:
    cuts, tried = cut_into_parts([shapely.Point(0, 0)]), []
    rehearsal = Rehearsal(new_order("k", "ada", "mosaic", Terms(), "", cuts, EPOCH), cuts, EPOCH)
    refusal = ErrorBody("no room", refused=True, retry_after_s=retry_after_s, may_pass=True)
    for _, rehearsed in rehearsal:
        tried.append(rehearsed.ahead_s)
        rehearsal.hear(Quote(0, 9000, 60, 600, 900, ()) if rehearsed.ahead_s else refusal)
    assert tried == aheads_s
