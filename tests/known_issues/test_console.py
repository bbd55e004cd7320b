"""The console places orders that were not meant, and shows what is not so. It runs in Chromium, on a stand-in site.

The name of this file puts it in the pool of the tests that keep to the real clock.
"""

import hashlib
import json
import math
import re
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any

import httpx
import pytest
import shapely
from msgspec.structs import replace
from playwright.sync_api import Page, Request, Route, expect
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from overfly.api.guards.access import token_in
from overfly.api.guards.sessions import with_sessions
from overfly.model.calls.sessions import SESSION, name_of_run
from overfly.model.jobs.job import JobRecord
from overfly.model.operations.logbook import Refusals
from overfly.model.operations.use import Use
from overfly.orders.opportunity import NamedOverflight, Opportunities, Opportunity
from overfly.orders.order import Order, OrderQuote, PartQuote
from tests.api import test_console as stand_in
from tests.api.test_console import CLOCK, STATUS, Site, as_an_operator, open_the_map
from tests.cluster.test_map import draw, go_to, press
from tests.desk.world import EPOCH
from tests.known_issues.desk_behind import DeskBehind, Run, loop_of_its_own
from tests.known_issues.marks import known_issue, known_issue_with_control, promised

site = stand_in.site

KM_PER_DEG, USUAL_WIDTH_KM, DAY_S = 111.2, 5, 86_400
BOX = (23.6, 37.9, 23.7, 38.0)
LINE = shapely.LineString([(20, 0), (21, 0)])
ORDER = {"key": "port", "recipe": "mosaic", "area": BOX}
ARRIVAL = EPOCH + timedelta(hours=2)
QUOTE = OrderQuote((PartQuote(BOX, 100, 1, ARRIVAL, None),), 1, 1, ARRIVAL)


@pytest.fixture
def run() -> Iterator[Run]:
    with loop_of_its_own() as run:
        yield run


@pytest.fixture
def desk(run: Run, site: Site) -> DeskBehind:
    """The loop comes first, so that it outlasts the page."""
    return DeskBehind(site, run)


def open_the_form(site: Site) -> Page:
    site.answers |= {"order-quotes": QUOTE, "opportunities": Opportunities((), ARRIVAL, 20)}
    site.page.emulate_media(reduced_motion="reduce")
    open_the_map(site, "new")
    expect(site.page.locator("#hint")).to_contain_text("Draw on the map")
    return site.page


def upload(page: Page, shape: shapely.Geometry) -> None:
    geojson = shapely.to_geojson(shape).encode()
    file = {"name": "area.geojson", "mimeType": "application/geo+json", "buffer": geojson}
    page.locator("[name=files]").set_input_files(file)
    await_the_quote(page)


def await_the_quote(page: Page) -> None:
    expect(page.locator("#quote")).to_contain_text("Arrives")


def is_an_order(request: Request) -> bool:
    return request.method == "POST" and request.url.endswith("/v1/orders")


def order_that_is_sent(page: Page) -> dict[str, Any]:
    page.route("**/v1/orders", lambda route: route.fulfill(status=422, json={"reason": "that is enough"}))
    with page.expect_request(is_an_order) as sent:
        press(page, "Place the order")
    return sent.value.post_data_json


def place(page: Page) -> str:
    """Press the button, and return what the panel says once the site has answered."""
    press(page, "Place the order")
    page.locator("#orders h1:visible, #order-refusal:not(:empty):visible").wait_for()
    return page.inner_text("#side")


@known_issue_with_control("a new search for opportunities clears the choice, and says nothing")
def test_an_order_is_for_the_opportunity_that_was_chosen(site: Site, is_triggered: bool) -> None:
    start, end = ARRIVAL, ARRIVAL + timedelta(minutes=1)
    chosen = Opportunity(NamedOverflight("a-000", start, end, None).id, "a-000", start, end, 5, 9, 1, None)
    page = open_the_form(site)
    site.answers["opportunities"] = Opportunities((chosen,), end, 20)
    upload(page, shapely.box(*BOX))
    (button := page.locator("[data-opportunity]")).press("Enter")
    expect(button).to_have_attribute("aria-pressed", "true")
    page.get_by_label("Cloud limit" if is_triggered else "Resolution").fill("30")
    await_the_quote(page)
    expect(button).to_be_visible()
    says_so = re.search("cleared|no longer|again", page.inner_text("#new-order"))
    order = order_that_is_sent(page)
    with promised():
        assert order.get("opportunity") == chosen.id or says_so


@known_issue_with_control("Enter submits the form, whose button does not wait for the quote")
def test_leaving_a_field_places_no_order_before_its_quote(site: Site, is_triggered: bool) -> None:
    upload(page := open_the_form(site), LINE)
    unanswered: list[Route] = []
    for path in ("order-quotes", "orders"):
        page.route(f"**/v1/{path}", lambda route: unanswered.append(route))
    page.get_by_label("Width").fill("7")
    page.get_by_label("Width").press("Enter" if is_triggered else "Tab")
    site.await_calls(
        "fleet/clock", 2
    )  # The second of these calls is made after anything that the key has sent.
    assert page.inner_text("#quote") == "Planning…"
    orders = [route.request.post_data for route in unanswered if is_an_order(route.request)]
    for route in unanswered:
        route.abort()
    with promised():
        assert orders == []


@known_issue_with_control("the form takes the answer 200 for a new order")
def test_an_order_under_yesterday_s_name_is_new_or_is_said_to_be_old(
    desk: DeskBehind, is_triggered: bool
) -> None:
    def order(name: str) -> str:
        page.get_by_label("Name").fill(name)
        upload(page, shapely.box(*BOX))
        return place(page)

    page = open_the_form(desk.site)
    order("port")
    desk.play(DAY_S)
    expect(page.locator("#orders .title .pill")).to_have_text("delivered")
    page.get_by_role("link", name="New order").press("Enter")
    expect(page.locator("#hint")).to_contain_text("Draw on the map")
    said = order("port" if is_triggered else "harbour")
    with promised():
        assert len(desk.world.books.all(Order)) == 2 or re.search("already|was used|before|earlier", said)


@known_issue_with_control("the form forgets that the order under this name may be its own")
def test_a_lost_answer_leads_to_no_second_order(desk: DeskBehind, is_triggered: bool) -> None:
    def lose_the_answer(route: Route) -> None:
        desk.answer_to(route)
        route.abort()

    upload(page := open_the_form(desk.site), shapely.box(*BOX))
    page.route("**/v1/orders", lose_the_answer)
    assert "The order may have been placed" in place(page)
    page.unroute("**/v1/orders", lose_the_answer)
    assert len(desk.world.books.all(Order)) == 1
    if is_triggered:
        page.get_by_label("Deadline").select_option("1 day")
        await_the_quote(page)
    said = place(page)
    with promised():
        assert "choose another key" not in said


@known_issue_with_control("a leg is straight on the Mercator map, and is ordered as straight in degrees")
def test_a_corridor_follows_the_line_that_was_drawn(site: Site, is_triggered: bool) -> None:
    """A leg along a parallel is straight in both."""
    go_to(page := open_the_form(site), 68, 20)
    for _ in range(5):
        press(page, "Zoom out")
    down = 200 if is_triggered else 0
    draw(page, "Line", (-200, -down), (200, down))
    page.keyboard.press("Enter")
    await_the_quote(page)
    order = order_that_is_sent(page)
    (line,) = shapely.from_geojson(json.dumps(order["area"])).geoms
    (west, north), *_, (east, south) = line.coords
    northing = sum(math.asinh(math.tan(math.radians(lat))) for lat in (north, south)) / 2
    drawn_middle = shapely.Point((west + east) / 2, math.degrees(math.atan(math.sinh(northing))))
    km_per_deg = KM_PER_DEG * math.cos(math.radians(drawn_middle.y)), KM_PER_DEG
    line, drawn_middle = shapely.transform([line, drawn_middle], lambda degrees: degrees * km_per_deg)
    assert 300 < line.length < 600
    with promised():
        assert line.distance(drawn_middle) <= order["width_km"] / 2


@known_issue_with_control("an upload empties the width, and a line without one is as wide as a tile")
def test_an_uploaded_line_is_no_wider_than_a_drawn_one(desk: DeskBehind, is_triggered: bool) -> None:
    upload(page := open_the_form(desk.site), LINE)
    if not is_triggered:
        page.get_by_label("Width").fill(str(USUAL_WIDTH_KM))
        await_the_quote(page)
    shown_km = float(page.get_by_label("Width").input_value() or USUAL_WIDTH_KM)
    place(page)
    (order,) = desk.world.books.all(Order)
    with promised():
        assert sum(part.area_km2 for part in order.parts) / (LINE.length * KM_PER_DEG) < 2 * shown_km


@known_issue("only a change of the form asks for a new quote")
def test_a_quote_does_not_keep_an_arrival_that_has_passed(site: Site) -> None:
    upload(page := open_the_form(site), shapely.box(*BOX))
    quoted = page.inner_text("#quote")
    assert "Jan 4 02:00" in quoted
    site.answers["order-quotes"] = replace(QUOTE, expected=ARRIVAL + timedelta(hours=3))
    site.answers["fleet/clock"] = CLOCK | {"now_s": 4 * 3600}
    expect(page.locator("#clock")).to_contain_text("2027-01-04 04:")
    site.await_calls("fleet/clock", 3)
    with promised():
        assert page.inner_text("#quote") != quoted or page.get_attribute("#quote", "data-state") == "old"


@known_issue("the form shows the API's own complaint")
def test_a_resolution_of_zero_is_refused_in_the_form_s_words(desk: DeskBehind) -> None:
    upload(page := open_the_form(desk.site), shapely.box(*BOX))
    page.get_by_label("Resolution").fill("0")
    expect(refusal := page.locator("#order-refusal")).not_to_be_empty()
    with promised():
        assert "$.resolution_m" not in refusal.inner_text()


@known_issue("an order's panel lists only its `parts`")
def test_an_order_in_parts_offers_its_joined_picture(desk: DeskBehind) -> None:
    desk.world.fleet = replace(desk.world.fleet, joinable=("mosaic",))
    desk.ask("POST", "/v1/orders", **ORDER | {"area": [0, 0, 1.5, 0.1]}).raise_for_status()
    desk.play(DAY_S)
    (order,) = desk.world.books.all(Order)
    assert order.status == order.joined.status == "delivered"
    open_the_map(desk.site, "order=port")
    items = [
        {
            "id": part.job,
            "bbox": part.bbox,
            "properties": {"datetime": ARRIVAL},
            "assets": {"product": {"type": "image/tiff"}},
        }
        for part in order.every_part
    ]
    desk.site.answers["/stac/search"] = {"features": items, "links": []}
    expect(desk.page.get_by_role("link", name="Its job").first).to_be_visible()
    links = desk.page.locator("#orders a").evaluate_all("(links) => links.map((it) => it.hash)")
    with promised():
        assert f"#job={order.joined.job}" in links


@known_issue("an order's panel takes no notice that a product is gone")
def test_a_part_whose_product_is_deleted_says_so(desk: DeskBehind) -> None:
    desk.ask("POST", "/v1/orders", **ORDER).raise_for_status()
    desk.play(DAY_S)
    (change,) = desk.world.latest.values()
    assert change.job.status == "delivered"
    desk.world.write(deleted := replace(change.job, removed="deleted"))
    desk.play(3600)
    desk.site.answers[f"jobs/{deleted.key}"] = deleted
    open_the_map(desk.site, "order=port")
    expect(part := desk.page.locator("#orders .row")).to_contain_text("Part 1")
    desk.site.await_calls("fleet/clock", 2)
    with promised():
        assert "deleted" in part.inner_text()


@known_issue_with_control("the list leaves out the standing orders that have ended")
def test_a_cancelled_standing_order_stays_in_the_list(desk: DeskBehind, is_triggered: bool) -> None:
    desk.ask("POST", "/v1/standing-orders", **ORDER, schedule="FREQ=DAILY").raise_for_status()
    if is_triggered:
        desk.ask("DELETE", "/v1/standing-orders/port").raise_for_status()
        desk.play(3600)
    assert [it["key"] for it in desk.ask("GET", "/v1/standing-orders").json()] == ["port"]
    open_the_map(desk.site, "map")
    listed = desk.page.wait_for_function(
        "() => document.querySelector('#orders > *')"
        " && [...document.querySelectorAll('#orders a')].map((it) => it.hash)"
    )
    with promised():
        assert "#standing=port" in listed.json_value()


@pytest.mark.parametrize(
    "panel",
    [
        pytest.param(
            "[data-figure='Refused in a day']", marks=known_issue("the figure ignores `unread_sites`")
        ),
        pytest.param("#use", marks=known_issue("the panel ignores `unread_sites`")),
        "#refusals",
    ],
    ids=["figure", "use", "control"],
)
def test_figures_that_lack_the_former_leader_s_share_say_so(site: Site, tmp_path: Path, panel: str) -> None:
    as_an_operator(site, tmp_path)
    refusals, use = (Refusals("fair_share", 1, 3000, "over"),), {"antennas": Use(0.05, 0.05)}
    site.answers["fleet/status"] = replace(STATUS, refusals=refusals, use=use, unread_sites=("oregon",))
    expect(site.page.locator("[data-figure='Refused in a day']")).to_contain_text("fair share")
    said = site.page.evaluate(
        "(panel) => { const it = document.querySelector(panel); return it.textContent + it.dataset.note }",
        panel,
    )
    with promised():
        assert re.search("oregon|incomplete|at least", said)


def list_these(site: Site, *jobs: JobRecord) -> list[str]:
    """Return the keys in the order in which the page lists them."""
    site.answers["jobs"] = {"jobs": jobs, "cursor": 0, "next": None}
    site.open()
    expect(keys := site.page.locator("a.job .key")).to_have_count(len(jobs))
    return keys.all_text_contents()


def accepted(key: str, submitted_s: float, start_s: float) -> JobRecord:
    return JobRecord(
        key, "accepted", "", "routine", start_s, start_s + 900, start_s + 600, submitted_s=submitted_s
    )


@known_issue_with_control("the list is sorted by submission under the heading Start")
def test_the_jobs_are_sorted_by_their_start(site: Site, is_triggered: bool) -> None:
    starts_s = {"a": 100, "b": 9000 if is_triggered else 200, "c": 300}
    keys = list_these(site, *(accepted(key, 100 * n, starts_s[key]) for n, key in enumerate(starts_s, 1)))
    expect(site.page.get_by_role("button", name="Start")).to_have_attribute("aria-pressed", "true")
    with promised():
        assert keys == sorted(starts_s, key=starts_s.get, reverse=True)


@known_issue("a search only filters the list")
def test_a_search_puts_the_exact_key_first(site: Site) -> None:
    list_these(site, *(accepted(f"job-{n}", n, n) for n in (7, 8, 70)))
    site.page.get_by_label("Find a job").fill("job-7")
    expect(site.page.get_by_role("button", name="All 2")).to_be_visible()
    with promised():
        assert site.page.locator("a.job .key").all_text_contents() == ["job-7", "job-70"]


@known_issue("signing out only makes the tab forget its session")
def test_a_session_is_refused_after_signing_out(run: Run, site: Site) -> None:
    """The real guard of sessions sees each of the page's calls before the stand-in does."""

    async def front(scope: Scope, receive: Receive, send: Send) -> None:
        await Response(status_code=200 if token_in(scope) == b"token" else 401)(scope, receive, send)

    async def hash_of(_: str) -> bytes:
        return hashlib.sha256(b"token").digest()

    def guarded(method: str, url: str, headers: dict[str, str]) -> httpx.Response:
        return run(guard.handle_async_request(httpx.Request(method, url, headers=headers)))

    def answer(route: Route) -> None:
        judged = guarded(route.request.method, route.request.url, route.request.headers)
        if SESSION in judged.headers:
            route.fulfill(json=site.answers["fleet"], headers={SESSION: judged.headers[SESSION]})
        else:
            route.fallback()

    def status_with(session: str) -> int:
        return guarded("GET", "http://127.0.0.1/v1/fleet", {"Authorization": f"Bearer {session}"}).status_code

    guard, page = (
        httpx.ASGITransport(with_sessions(front, name_of_run(b"fleet", b"run"), (), hash_of)),
        site.page,
    )
    page.route("**/v1/**", answer)
    site.open()
    expect(page.locator("#list")).to_contain_text("No jobs yet")
    session = page.evaluate("sessionStorage.token")
    assert session != "token" and status_with(session) == 200
    with page.expect_event("load"):
        press(page, "Sign out")
    expect(page.get_by_label("Token")).to_be_visible()
    with promised():
        assert status_with(session) == 401
