"""STAPI in front of a simulated fleet, whose time passes only while a call waits for ground control."""

from collections.abc import Callable
from datetime import timedelta
from itertools import cycle
from pathlib import Path
from typing import Any

import httpx
import pytest
import uvloop
from fastapi import HTTPException
from msgspec.structs import replace
from starlette.types import Receive, Scope, Send

from overfly.api.guards.waiting import IS_WAITING
from overfly.api.replies import segment_of
from overfly.api.stapi.app import make_stapi
from overfly.api.stapi.filters import limits_in
from overfly.ground.records.carrying_over import found_again
from overfly.model.calls.principal import FIRST_OPERATOR, Principal, Quota
from overfly.model.future import Future
from overfly.model.identity import JobId
from overfly.model.jobs.history import JobHistory, PlacedStep
from overfly.model.jobs.job import Answer, Delivery, Job, Step
from overfly.orders.resolution import resolutions_m
from overfly.simulation import planners
from tests.simulation.stage import STEP_S, Stage, chain

PLACE = {"type": "Point", "coordinates": [23.6, 37.94]}
"""On the fleet's third day, the Sun is 10 degrees high here from about hour 54.8 to hour 62.1."""
STEEP = {"op": "<=", "args": [{"property": "view:off_nadir"}, 3]}
DELIVERY = Delivery("all", {}, "0" * 64, 1)


class Site:
    """Stands in for the leader's `JobService`, and calls STAPI as a client would."""

    def __init__(self, stage: Stage) -> None:
        self._stage, self._service = stage, stage.world.machines[stage.leader()].core.service
        self.fleet, self.now, self.holder = self._service.fleet, self._service.now, FIRST_OPERATOR
        self.questions, self.headers = 0, dict[str, str]()
        self._app = make_stapi(self, "/stapi", "/docs")

    def __getattr__(self, name: str) -> Callable[..., Future[Any]]:
        def call(*args: object, **more: object) -> Future[Any]:
            answer = getattr(self._service, name)(*args, **more)
            while not answer.done:
                self._stage.run(STEP_S)
            return answer

        return call

    async def _is_waiting(self) -> bool:
        self.questions += 1
        return True

    async def _serve(self, scope: Scope, receive: Receive, send: Send) -> None:
        await self._app(scope | {"holder": self.holder, IS_WAITING: self._is_waiting}, receive, send)

    async def post(self, what: str, from_h: float, until_h: float, **more: object) -> httpx.Response:
        dates = "/".join((self.fleet.epoch + timedelta(hours=h)).isoformat() for h in (from_h, until_h))
        async with httpx.AsyncClient(
            transport=httpx.ASGITransport(self._serve), base_url="http://site"
        ) as client:
            body = {"datetime": dates, "geometry": PLACE, **more}
            return await client.post(f"/stapi/products/mosaic/{what}", json=body, headers=self.headers)

    async def get(self, path: str) -> httpx.Response:
        async with httpx.AsyncClient(
            transport=httpx.ASGITransport(self._serve), base_url="http://site"
        ) as client:
            return await client.get(f"/stapi/{path}")

    async def order(self, key: str, from_h: float, until_h: float, **more: object) -> int:
        return (await self.post("orders", from_h, until_h, order_parameters={"key": key}, **more)).status_code

    async def days_with_opportunities(self, first: int, last: int, **more: object) -> set[str]:
        days, token = set(), {}
        while True:
            page = (await self.post("opportunities", 24 * first, 24 * (last + 1), **more, **token)).json()
            days |= {found["properties"]["first_capture"][:10] for found in page["features"]}
            if not (links := [link for link in page["links"] if link["rel"] == "next"]):
                return days
            token = {"next": links[0]["body"]["next"]}


@pytest.fixture
def site(tmp_path: Path) -> Site:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    return Site(stage)


def test_a_key_with_other_dates_is_another_order(site: Site) -> None:
    async def codes() -> list[int]:
        return [
            await site.order("k", *hours) for hours in ((24, 72), (24, 72), (192, 216), (24, 96), (1, 72))
        ]

    assert uvloop.run(codes()) == [201, 201, 409, 409, 409]


@pytest.mark.parametrize(
    "dates", ["2027-01-05T00:00:00Z/..", "2027-01-05T00:00:00Z/", "../2027-01-07T00:00:00Z"]
)
def test_an_interval_may_have_one_open_end(site: Site, dates: str) -> None:
    async def ask() -> None:
        [found] = (await site.post("opportunities", 0, 0, datetime=dates, limit=1)).json()["features"]
        assert found["properties"]["first_capture"][:10] == (
            "2027-01-04" if dates[0] == "." else "2027-01-05"
        )
        assert [await site.order("k", 0, 0, datetime=dates) for _ in range(2)] == [201, 201]
        assert (await site.get("orders/k")).status_code == 200
        assert await site.order("other", 0, 0, datetime="../..") == 422

    uvloop.run(ask())


def test_an_opportunity_has_the_fields_that_stapi_requires(site: Site) -> None:
    line = {"type": "LineString", "coordinates": [[179.99, -17], [-179.99, -16.99]]}
    [found] = uvloop.run(site.post("opportunities", 24, 72, geometry=line, limit=1)).json()["features"]
    assert (found["stapi_type"], found["stapi_version"]) == ("Opportunity", "0.1.0")
    assert found["bbox"] == pytest.approx([179.99, -17, -179.99, -16.99])
    assert found["properties"]["satellites"] and found["links"][0]["rel"] == "create-order"


def test_a_geometry_in_another_crs_is_not_taken_for_wgs_84(site: Site) -> None:
    tokyo = PLACE | {"crs": {"type": "name", "properties": {"name": "EPSG:4301"}}}
    for geometry in (tokyo, {"type": "GeometryCollection", "geometries": [tokyo]}):
        answer = uvloop.run(site.post("opportunities", 24, 72, geometry=geometry))
        assert answer.status_code == 422 and "`crs` is EPSG:4301" in answer.text


CLOUD, SUN = {"property": "eo:cloud_cover"}, {"property": "view:sun_elevation"}


def cql2(op: str, *args: object) -> dict[str, object]:
    return {"op": op, "args": list(args)}


@pytest.mark.parametrize(
    ("given", "limits"),
    [
        (cql2("<", CLOUD, 20), {"max_cloud_percent": 19.999999}),
        (cql2(">=", 20, CLOUD), {"max_cloud_percent": 20}),
        (cql2("between", CLOUD, 0, 20), {"max_cloud_percent": 20}),
        (cql2("between", {"property": "view:off_nadir"}, [0, 30]), {"max_off_nadir_deg": 30}),
        (cql2("between", SUN, 25, 90), {"min_sun_elevation_deg": 25}),
        (
            cql2("and", cql2(">", SUN, 20), cql2("and", cql2(">=", SUN, 5))),
            {"min_sun_elevation_deg": 20.000001},
        ),
    ],
)
def test_a_filter_may_say_a_limit_in_any_usual_way(given: object, limits: dict[str, float]) -> None:
    assert limits_in(given) == limits


@pytest.mark.parametrize(
    "given",
    [
        cql2("between", CLOUD, 5, 20),
        cql2(">", CLOUD, 0),
        cql2("<", CLOUD, 0),
        cql2("<=", SUN, 60),
        cql2("or", {}),
    ],
)
def test_a_filter_that_no_capture_can_be_held_to_is_refused(given: object) -> None:
    with pytest.raises(HTTPException, match="422"):
        limits_in(given)


def test_a_repeat_that_came_before_its_order_was_in_the_records_is_not_refused(site: Site) -> None:
    not_yet: Future[Answer] = Future()
    not_yet.resolve(Answer(404))
    site.history = lambda *_: not_yet

    async def codes() -> list[int]:
        return [await site.order("k", 24, 72) for _ in range(2)]

    assert uvloop.run(codes()) == [201, 201]


def test_an_order_that_fits_still_fits_with_the_night_and_a_minute_of_the_next_day(site: Site) -> None:
    async def codes() -> list[int]:
        return [await site.order(f"until {until_h}", 60.3, until_h) for until_h in (72, 78.81)]

    assert uvloop.run(codes()) == [201, 201]


def test_a_search_and_an_order_go_on_beyond_days_without_an_opportunity(site: Site) -> None:
    async def scenario() -> None:
        by_day = [await site.days_with_opportunities(day, day, filter=STEEP) for day in range(1, 15)]
        gap = next(day for day in range(1, 13) if not by_day[day - 1] | by_day[day] and any(by_day[day:]))
        assert await site.days_with_opportunities(1, 14, filter=STEEP) >= set().union(*by_day)
        assert await site.order("k", 24 * gap, 24 * 15, filter=STEEP) == 201

    uvloop.run(scenario())


def test_no_page_of_opportunities_is_empty_while_more_follow(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    """STAPI's own client takes an empty page for the end."""
    monkeypatch.setattr("overfly.api.stapi.opportunities._TRIES_PER_PAGE", 1)

    async def scenario() -> None:
        token = {}
        while True:
            page = (await site.post("opportunities", 24, 24 * 15, filter=STEEP, **token)).json()
            if not (links := [link for link in page["links"] if link["rel"] == "next"]):
                break
            assert page["features"]
            token = {"next": links[0]["body"]["next"]}
        assert token

    uvloop.run(scenario())


def test_no_page_of_orders_is_empty_while_more_follow(site: Site) -> None:
    async def scenario() -> None:
        for key in ("first", "second"):
            assert await site.order(key, 48, 72) == 201
            for number in range(3):
                assert site.submit(chain(f"{key}-{number}"), FIRST_OPERATOR).result().code == 201
        pages, path = [], "orders?limit=1"
        while path:
            page = (await site.get(path)).json()
            pages.append([order["id"] for order in page["features"]])
            path = next(
                (it["href"].partition("/stapi/")[2] for it in page["links"] if it["rel"] == "next"), ""
            )
        assert pages[:2] == [["second"], ["first"]] and not any(pages[2:])

    uvloop.run(scenario())


def test_finer_pixels_take_more_of_a_quota(site: Site) -> None:
    site.holder, usual_m = (
        Principal("ada", "analyst", Quota(capture_gb=4)),
        resolutions_m(site.fleet)["mosaic"],
    )

    async def order() -> list[httpx.Response]:
        return [
            await site.post("orders", 24, 72, order_parameters={"resolution_m": m})
            for m in (0, usual_m / 2, usual_m)
        ]

    invalid, fine, usual = uvloop.run(order())
    assert (invalid.status_code, usual.status_code) == (422, 201) and "would add 12.0" in fine.text


def test_an_order_over_its_quota_is_told_which_limit(site: Site) -> None:
    site.holder = Principal("ada", "analyst", Quota(jobs=0))
    answer = uvloop.run(site.post("orders", 24, 72, order_parameters={}))
    assert (answer.status_code, answer.json()["limit"]) == (409, "jobs")


def test_a_search_and_an_order_get_their_answers_though_each_try_is_slow_to_plan(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A request that is sent again makes a job with other times, so it cannot take up the answer of its first try."""
    monkeypatch.setattr(planners, "PLANNING_S", 7 * site._stage.world.timeline.speed)

    async def codes() -> list[int]:
        search = await site.post("opportunities", 48, 72, limit=1)
        return [search.status_code, await site.order("by night", 66, 68), await site.order("k", 66, 24 * 5)]

    assert uvloop.run(codes()) == [200, 409, 201]


def test_what_would_be_ignored_or_misread_is_refused(site: Site) -> None:
    async def codes() -> list[int]:
        cloud = {"op": "<=", "args": [{"property": "eo:cloud_cover"}, True]}
        answers = [
            await site.post("orders?dry_run=1", 24, 72, order_parameters={}),
            await site.post("opportunities", 24, 72, filter=cloud),
            await site.get("orders?status=failed"),
            await site.get("orders?next=zz"),
            await site.get("orders/k/statuses?next=zz"),
            await site.get("orders?limit=1"),
        ]
        return [answer.status_code for answer in answers]

    assert uvloop.run(codes()) == [422, 422, 422, 422, 422, 200]


def test_days_on_which_an_order_does_not_fit_take_no_signs_of_life(site: Site) -> None:
    """A fifth would need a `100 Continue`, on which Node's `fetch` hangs up."""
    polar_night = {"type": "Point", "coordinates": [18, 75]}
    assert uvloop.run(site.order("k", 24, 24 * 8, geometry=polar_night)) == 409
    assert site.questions == 1


def answering(site: Site, answer: JobHistory | Answer) -> None:
    found: Future[JobHistory | Answer] = Future()
    found.resolve(answer)
    site.history = lambda *_: found


@pytest.mark.parametrize(("delivery", "code"), [(None, "failed"), (DELIVERY, "completed")])
def test_an_order_whose_steps_were_lost_still_says_how_it_ended(
    site: Site, delivery: Delivery | None, code: str
) -> None:
    record = found_again(JobId("k", 0), delivery, 7200).record
    answering(site, Answer(409, record, "it has no history"))
    order, statuses, page = (
        uvloop.run(site.get(path)) for path in ("orders/k", "orders/k/statuses", "orders")
    )
    assert (order.status_code, statuses.status_code) == (200, 200)
    status = order.json()["properties"]["status"]
    assert (status["status_code"], status["reason_text"]) == (code, record.reason)
    assert order.json()["properties"]["created"] == status["timestamp"]
    assert statuses.json()["statuses"][0] == status and page.json()["features"][0]["id"] == "k"


def test_an_order_has_the_type_of_its_product_and_the_times_of_its_real_capture(site: Site) -> None:
    ships = replace(site.fleet.ops["mosaic"], yields="detections")
    site.fleet = replace(site.fleet, ops={**site.fleet.ops, "ships": ships})
    steps = (
        Step("cap", "capture", lat=38, lon=23),
        Step("found", "ships", ("cap",)),
        Step("all", "mosaic", ("found",)),
        Step("out", "downlink", ("all",)),
    )
    record = replace(found_again(JobId("k", 0), DELIVERY, 7200).record, submitted_s=0)
    late = PlacedStep("cap", 1, "capture", "a-000", 600, 615, 1, reported_end_s=735)
    answering(site, JobHistory(record, Job("k", steps), (), (late,), ()))
    links = uvloop.run(site.get("orders/k")).json()["links"]
    assert [link["type"] for link in links if link["rel"] == "product"] == ["application/geo+json"]
    statuses = uvloop.run(site.get("orders/k/statuses")).json()["statuses"]
    assert [status["timestamp"][11:19] for status in statuses[1:3]] == ["00:12:15", "00:12:00"]


def test_only_an_order_that_was_never_admitted_is_not_found(site: Site) -> None:
    async def codes() -> list[int]:
        await site.order("k", 24, 72)
        site.holder = Principal("eve", "analyst")
        reads = [
            (await site.get(path)).status_code for path in ("orders/k", "orders/k/statuses", "orders/other")
        ]
        return [*reads, await site.order("k", 24, 72)]

    assert uvloop.run(codes()) == [403, 403, 404, 409]


def test_a_day_whose_dry_run_is_turned_away_takes_no_signs_of_life(site: Site) -> None:
    quote, is_busy = site.quote, cycle([True, True, False])

    def now_and_then(*args: object) -> Future[Any]:
        if not next(is_busy):
            return quote(*args)
        (busy := Future[Any]()).resolve(Answer(503, reason="other dry runs are being planned"))
        return busy

    site.quote = now_and_then
    assert uvloop.run(site.order("k", 24, 24 * 4, geometry={"type": "Point", "coordinates": [18, 75]})) == 409
    assert site.questions == 1


def test_a_fair_share_that_is_used_up_on_one_day_leaves_the_next(site: Site) -> None:
    def unless_early(name: str) -> Callable[..., Future[Any]]:
        def call(raw: dict[str, Any], *args: object, **more: object) -> Future[Any]:
            if site.now() + raw["not_before_s"] > 72 * 3600:
                return sound(raw, *args, **more)
            (refusal := Future[Answer]()).resolve(Answer(409, limit="fair_share", is_refusal=True))
            return refusal

        sound = getattr(site, name)
        return call

    async def scenario() -> None:
        assert await site.days_with_opportunities(2, 3) == {"2027-01-07"}
        assert await site.order("k", 48, 96) == 201
        for what, more in ("opportunities", {}), ("orders", {"order_parameters": {"key": "early"}}):
            answer = await site.post(what, 48, 70, **more)
            assert (answer.status_code, answer.json()["limit"]) == (409, "fair_share")

    site.quote, site.submit = unless_early("quote"), unless_early("submit")
    uvloop.run(scenario())


def test_every_order_link_of_a_search_can_be_followed(site: Site) -> None:
    async def scenario() -> None:
        page = (await site.post("opportunities", 24, 24 * 15, filter=STEEP, limit=1)).json()
        for links in (page["features"][0]["links"], page["links"]):
            (body,) = (link["body"] for link in links if link["rel"] == "create-order")
            assert body["filter"] == STEEP
            assert (await site.post("orders", 0, 0, **body)).status_code == 201

    uvloop.run(scenario())


def test_an_order_states_no_type_for_the_product_of_a_plug_in_that_the_fleet_no_longer_has(
    site: Site,
) -> None:
    """A backup may be restored into a fleet with other operations."""
    steps = (
        Step("cap", "capture", lat=38, lon=23),
        Step("found", "ships", ("cap",)),
        Step("all", "mosaic", ("found",)),
        Step("out", "downlink", ("all",)),
    )
    answering(
        site, JobHistory(found_again(JobId("k", 0), DELIVERY, 7200).record, Job("k", steps), (), (), ())
    )
    links = uvloop.run(site.get("orders/k")).json()["links"]
    assert [link.get("type") for link in links if link["rel"] == "product"] == [None]


@pytest.mark.parametrize("key", ["port.17", "pört 17/a?b#c", "a%2Eb", ".."])
def test_an_orders_id_is_its_key_and_its_links_lead_to_it(site: Site, key: str) -> None:
    async def scenario() -> None:
        answer = await site.post("orders", 24, 72, order_parameters={"key": key})
        links = {link["rel"]: link["href"] for link in answer.json()["links"]}
        assert answer.json()["id"] == key and answer.headers["location"] == links["self"]
        assert links["self"] == f"http://site/stapi/orders/{segment_of(key)}"
        assert links["monitor"] == f"{links['self']}/statuses"
        assert links["alternate"] == f"http://site/v1/jobs/{segment_of(key)}"
        assert (await site.get("orders")).json()["features"][0]["id"] == key

    uvloop.run(scenario())


def test_an_order_that_is_sent_again_after_its_dates_is_a_repeat(site: Site) -> None:
    async def ask() -> None:
        assert await site.order("k", 24, 48) == 201
        site.now = lambda: 49 * 3600
        assert await site.order("k", 24, 48) == 201

    uvloop.run(ask())


def test_a_client_s_wait_does_not_shorten_an_order_s_dates(site: Site) -> None:
    async def ask() -> int:
        [found] = (await site.post("opportunities", 24, 72, limit=1)).json()["features"]
        site.headers = {"Overfly-Waited": "3600"}
        return await site.order("k", 0, 0, datetime=found["links"][0]["body"]["datetime"])

    site._stage.run(4 * 3600)
    assert uvloop.run(ask()) == 201


def test_an_orders_captures_may_be_taken_only_within_its_dates(site: Site) -> None:
    assert uvloop.run(site.order("k", 24, 72)) == 201
    history = site.history("k", FIRST_OPERATOR).result()
    [(from_s, until_s)] = {it.window_s(site.fleet.epoch) for it in history.job.steps if it.op == "capture"}
    assert 24 * 3600 <= from_s < until_s == 72 * 3600


@pytest.mark.parametrize("end", ["9999-12-31T23:59:59.999999Z", "9999-12-31T23:59:59-05:00"])
def test_an_order_may_end_at_the_last_date_there_is(site: Site, end: str) -> None:
    assert uvloop.run(site.order("k", 0, 0, datetime=f"{site.fleet.epoch.isoformat()}/{end}")) == 201


def test_an_order_that_was_admitted_without_a_window_is_still_a_repeat(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def ask() -> None:
        with monkeypatch.context() as older:
            older.setattr(Job, "with_window", lambda job, _: job)
            assert await site.order("k", 24, 72) == 201
        assert not any(step.window for step in site.history("k", FIRST_OPERATOR).result().job.steps)
        assert await site.order("k", 24, 72) == 201
        # Ground control knows it too, should the site not find it.
        monkeypatch.setattr("overfly.api.stapi.orders._is_repeat", lambda *_: False)
        assert [await site.order("k", 24, until_h) for until_h in (72, 96)] == [201, 409]

    uvloop.run(ask())
