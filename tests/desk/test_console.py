"""The console places only the orders that are meant, and shows them as they are. It runs in Chromium.

The name of this file puts it in the pool of the tests that keep to the real clock.
"""

import hashlib
import io
import json
import math
import re
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any

import httpx
import numpy as np
import pytest
import shapely
from msgspec.structs import replace
from PIL import Image
from playwright.sync_api import Page, Request, Route, expect
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from overfly.api.guards.access import token_in
from overfly.api.guards.sessions import with_sessions
from overfly.model.calls.sessions import SESSION, name_of_run
from overfly.model.jobs.job import JobRecord
from overfly.model.operations.logbook import Refusals
from overfly.model.operations.use import Use
from overfly.orders.opportunity import Opportunities, Opportunity
from overfly.orders.order import Order, OrderQuote, PartQuote
from overfly.security.sign_outs import SignOuts
from tests.api import test_console as stand_in
from tests.api.test_console import CLOCK, STATUS, Site, as_an_operator, open_the_map
from tests.cluster.fleets import eventually
from tests.cluster.test_map import ZOOM, draw, go_to, press
from tests.desk.desk_behind import DeskBehind, Run, loop_of_its_own
from tests.desk.world import EPOCH
from tests.runtime.memory_records import MemoryRecords

site = stand_in.site

KM_PER_DEG, USUAL_WIDTH_KM, DAY_S = 111.2, 5, 86_400
BOX = (23.6, 37.9, 23.7, 38.0)
LINE = shapely.LineString([(20, 0), (21, 0)])
ORDER = {"key": "port", "recipe": "mosaic", "area": BOX}
ARRIVAL = EPOCH + timedelta(hours=2)
PASS = Opportunity(
    "a-000@20270104T020000Z+60", "a-000", ARRIVAL, ARRIVAL + timedelta(minutes=1), 5, 9, 1, None
)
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


def middle_of_the_map(page: Page) -> dict[str, float]:
    box = page.locator("#chart").bounding_box()
    return {"x": box["x"] + box["width"] / 2, "y": box["y"] + box["height"] / 2}


def is_an_order(request: Request) -> bool:
    return request.method == "POST" and request.url.endswith("/v1/orders")


def order_that_is_sent(page: Page) -> dict[str, Any]:
    page.route("**/v1/orders/*", lambda route: route.fulfill(status=404, json={"reason": "no such order"}))
    page.route("**/v1/orders", lambda route: route.fulfill(status=422, json={"reason": "that is enough"}))
    with page.expect_request(is_an_order) as sent:
        press(page, "Place the order")
    return sent.value.post_data_json


def place(page: Page) -> str:
    """Press the button, and return what the panel says once the site has answered."""
    press(page, "Place the order")
    page.locator("#orders h1:visible, #order-refusal:not(:empty):visible").wait_for()
    return page.inner_text("#side")


@pytest.mark.parametrize("is_triggered", [True, False])
def test_an_order_is_for_the_opportunity_that_was_chosen(site: Site, is_triggered: bool) -> None:
    page = open_the_form(site)
    site.answers["opportunities"] = Opportunities((PASS,), PASS.end, 20)
    upload(page, shapely.box(*BOX))
    (button := page.locator("[data-opportunity]")).press("Enter")
    expect(button).to_have_attribute("aria-pressed", "true")
    page.get_by_label("Cloud limit" if is_triggered else "Resolution").fill("30")
    await_the_quote(page)
    expect(button).to_be_visible()
    says_so = re.search("cleared|no longer|again", page.inner_text("#new-order"))
    order = order_that_is_sent(page)
    assert order.get("opportunity") == PASS.id and not says_so


@pytest.mark.parametrize(
    ("label", "value"), [("Width", "3"), ("Until (UTC)", "2027-01-09T00:00"), ("Cloud limit", "9")]
)
def test_a_choice_that_no_longer_holds_is_said_to_be_cleared(site: Site, label: str, value: str) -> None:
    page = open_the_form(site)
    site.answers["opportunities"] = Opportunities((PASS,), ARRIVAL, 20)
    upload(page, shapely.box(*BOX))
    page.locator("[data-opportunity]").press("Enter")
    expect(page.locator("#quote")).to_contain_text("a-000 on Jan 4 02:00")
    site.answers["opportunities"] = Opportunities((), ARRIVAL, 20)
    page.get_by_label(label).fill(value)
    expect(page.locator("#choice-ended")).to_contain_text("a-000 on Jan 4 02:00 has been cleared")
    assert "opportunity" not in order_that_is_sent(page)


def test_an_order_that_would_fail_cannot_be_placed_until_it_takes_the_offered_deadline(site: Site) -> None:
    page = open_the_form(site)
    refused = PartQuote(BOX, 100, 1, None, "too few satellites", earliest_deadline_s=19_020, would_fail=True)
    site.answers["order-quotes"] = OrderQuote((refused,), 0, 1, None, earliest_deadline_s=19_020)
    upload(page, shapely.box(*BOX))
    expect(page.locator("#place")).to_be_disabled()
    site.answers["order-quotes"] = QUOTE
    press(page, "Take a deadline of 5.3 h")
    assert order_that_is_sent(page)["deadline_s"] == 19_020


def test_enter_places_no_order_even_once_it_is_quoted(site: Site) -> None:
    upload(page := open_the_form(site), LINE)
    expect(page.locator("#place")).to_be_enabled()
    orders: list[Request] = []
    page.on("request", lambda request: is_an_order(request) and orders.append(request))
    for label in ("Name", "Width"):
        page.get_by_label(label).press("Enter")
    site.await_calls("fleet/clock", 2)
    assert orders == []


def test_a_quote_that_has_failed_can_be_asked_for_again(site: Site) -> None:
    (page := open_the_form(site)).route("**/order-quotes", lambda route: route.abort())
    press(page, "This view")
    expect(page.locator("#order-refusal")).to_have_text("the site does not answer")
    expect(page.locator("#place")).to_be_disabled()
    page.unroute("**/order-quotes")
    press(page, "Quote again")
    expect(page.locator("#place")).to_be_enabled()


@pytest.mark.parametrize("is_triggered", [True, False])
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
    assert orders == []


@pytest.mark.parametrize("is_triggered", [True, False])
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
    assert len(desk.world.books.all(Order)) == 2 or re.search("already|was used|before|earlier", said)


@pytest.mark.parametrize("is_triggered", [True, False])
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
    assert "choose another key" not in said and "No second one has been placed" in said
    assert len(desk.world.books.all(Order)) == 1


def test_an_old_order_is_not_taken_for_a_try_that_got_no_answer(desk: DeskBehind) -> None:
    desk.ask("POST", "/v1/orders", **ORDER | {"area": [0, 0, 0.1, 0.1]}).raise_for_status()
    upload(page := open_the_form(desk.site), shapely.box(*BOX))
    page.get_by_label("Name").fill(ORDER["key"])
    page.route("**/v1/orders", lambda route: route.abort(), times=1)
    place(page)
    said = place(page)
    assert "nothing has been ordered" in said and "had been placed" not in said


def test_a_shape_is_shown_while_it_is_drawn(site: Site) -> None:
    def look() -> bytes:
        return page.screenshot(clip=middle_of_the_map(page) | {"width": 100, "height": 100})

    go_to(page := open_the_form(site), 37.9, 23.6)
    press(page, "Polygon")
    site.await_calls("fleet/clock", 2)
    before = look()
    draw(page, "Polygon", (-50, 20), (150, 20), (150, 150))
    eventually(lambda: look() != before)


def test_a_shape_that_is_let_go_beside_the_map_is_quoted_again(site: Site) -> None:
    go_to(page := open_the_form(site), 37.9, 23.6)
    press(page, "This view")
    await_the_quote(page)
    x, y = middle_of_the_map(page).values()
    page.mouse.click(x, y)
    page.mouse.down()
    page.mouse.move(page.locator("#chart").bounding_box()["x"] - 30, y, steps=10)
    with page.expect_request("**/order-quotes"):
        page.mouse.up()


@pytest.mark.parametrize("is_placed_meanwhile", [False, True])
def test_a_503_makes_no_other_order_of_that_name_pass_for_the_new_one(
    desk: DeskBehind, is_placed_meanwhile: bool
) -> None:
    def place_the_other() -> None:
        desk.ask("POST", "/v1/orders", **ORDER | {"area": [15, 78.2, 15.5, 78.3]}).raise_for_status()

    def refuse(route: Route) -> None:
        if is_placed_meanwhile:
            place_the_other()
        route.fulfill(status=503, json={"reason": "no majority"})

    if not is_placed_meanwhile:
        place_the_other()
    upload(page := open_the_form(desk.site), shapely.box(*BOX))
    page.get_by_label("Name").fill("port")
    page.route("**/v1/orders", refuse, times=1)
    assert "nothing has been ordered" in place(page)
    assert [order.parts[0].bbox[0] < 16 for order in desk.world.books.all(Order)] == [True]


def test_a_503_makes_no_old_order_on_the_same_terms_pass_for_the_new_one(desk: DeskBehind) -> None:
    def order() -> str:
        page.get_by_label("Name").fill("port")
        upload(page, shapely.box(*BOX))
        return place(page)

    page = open_the_form(desk.site)
    order()
    page.get_by_role("link", name="New order").press("Enter")
    expect(page.locator("#hint")).to_contain_text("Draw on the map")
    page.route("**/v1/orders", lambda route: route.fulfill(status=503, json={"reason": "busy"}), times=1)
    assert "nothing has been ordered" in order()


def await_ink(page: Page, right: int, down: int, is_there: bool = True) -> None:
    """Wait until the map shows the colour of drawing, or does not, so far right of and below its middle."""
    box, ink = page.locator("#chart").bounding_box(), page.evaluate("getComputedStyle(document.body).color")
    x, y = box["x"] + box["width"] / 2 + right, box["y"] + box["height"] / 2 + down

    def has_ink() -> bool:
        shot = page.screenshot(clip={"x": x - 4, "y": y - 4, "width": 8, "height": 8})
        pixels = np.asarray(Image.open(io.BytesIO(shot)).convert("RGB"), int)
        return bool((abs(pixels - list(map(int, re.findall(r"\d+", ink)))).max(axis=2) < 30).any())

    eventually(lambda: has_ink() == is_there)


@pytest.mark.parametrize("lon", [0, -140, 179.99])
def test_a_shape_shows_where_it_is_being_drawn(site: Site, lon: float) -> None:
    go_to(page := open_the_form(site), -50, lon)
    for tool in ("Polygon", "Line"):
        press(page, "Clear")
        await_ink(page, 50, -100, is_there=False)
        draw(page, tool, (-100, -100), (100, -100), (100, 100))
        await_ink(page, 50, -100)


def test_a_drag_that_is_let_go_beside_the_map_ends_and_is_quoted(site: Site) -> None:
    def west_of(request: dict[str, Any]) -> float:
        return shapely.from_geojson(json.dumps(request["area"])).bounds[0]

    go_to(page := open_the_form(site), -50, -140)
    with page.expect_request("**/order-quotes") as first:
        press(page, "This view")
    await_the_quote(page)
    box = page.locator("#chart").bounding_box()
    x, y = box["x"] + box["width"] / 4, box["y"] + box["height"] / 2
    page.mouse.click(x, y)
    page.mouse.down()
    page.mouse.move(box["x"] - 30, y, steps=10)
    page.mouse.up()
    moved_deg = (x - box["x"] + 30) * 360 / 512 / 2**ZOOM
    page.mouse.move(x, y, steps=3)  # This would move the shape back, if the drag went on.
    west = west_of(order_that_is_sent(page))
    assert west == pytest.approx(west_of(first.value.post_data_json) - moved_deg, abs=moved_deg / 4)


@pytest.mark.parametrize("is_triggered", [True, False])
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
    assert line.distance(drawn_middle) <= order["width_km"] / 2


@pytest.mark.parametrize("is_triggered", [True, False])
def test_an_uploaded_line_is_no_wider_than_a_drawn_one(desk: DeskBehind, is_triggered: bool) -> None:
    upload(page := open_the_form(desk.site), LINE)
    if not is_triggered:
        page.get_by_label("Width").fill(str(USUAL_WIDTH_KM))
        await_the_quote(page)
    shown_km = float(page.get_by_label("Width").input_value() or USUAL_WIDTH_KM)
    place(page)
    (order,) = desk.world.books.all(Order)
    assert sum(part.area_km2 for part in order.parts) / (LINE.length * KM_PER_DEG) < 2 * shown_km


def test_a_quote_does_not_keep_an_arrival_that_has_passed(site: Site) -> None:
    upload(page := open_the_form(site), shapely.box(*BOX))
    quoted = page.inner_text("#quote")
    assert "Jan 4 02:00" in quoted
    site.answers["order-quotes"] = replace(QUOTE, expected=ARRIVAL + timedelta(hours=3))
    site.answers["fleet/clock"] = CLOCK | {"now_s": 4 * 3600}
    expect(page.locator("#clock")).to_contain_text("2027-01-04 04:")
    site.await_calls("fleet/clock", 3)
    assert page.inner_text("#quote") != quoted or page.get_attribute("#quote", "data-state") == "old"


def test_a_resolution_of_zero_is_refused_in_the_form_s_words(desk: DeskBehind) -> None:
    upload(page := open_the_form(desk.site), shapely.box(*BOX))
    page.get_by_label("Resolution").fill("0")
    expect(refusal := page.locator("#order-refusal")).not_to_be_empty()
    assert refusal.inner_text().startswith("Resolution (m): ")
    assert "$.resolution_m" not in refusal.inner_text()
    page.get_by_label("Resolution").fill("")
    for label, day in (("From (UTC)", 9), ("Until (UTC)", 8)):
        page.get_by_label(label).fill(f"2027-01-0{day}T00:00")
    expect(refusal).to_have_text("Until must be later than From.")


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
    assert f"#job={order.joined.job}" in links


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
    assert "deleted" in part.inner_text()


@pytest.mark.parametrize("is_triggered", [True, False])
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
    assert "#standing=port" in listed.json_value()


@pytest.mark.parametrize(
    "panel",
    [
        "[data-figure='Refused in a day']",
        "#use",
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


@pytest.mark.parametrize("is_triggered", [True, False])
def test_the_jobs_are_sorted_by_their_start(site: Site, is_triggered: bool) -> None:
    starts_s = {"a": 100, "b": 9000 if is_triggered else 200, "c": 300}
    keys = list_these(site, *(accepted(key, 100 * n, starts_s[key]) for n, key in enumerate(starts_s, 1)))
    expect(site.page.get_by_role("button", name="Start")).to_have_attribute("aria-pressed", "true")
    assert keys == sorted(starts_s, key=starts_s.get, reverse=True)


def test_a_search_puts_the_exact_key_first(site: Site) -> None:
    list_these(site, *(accepted(f"job-{n}", n, n) for n in (7, 8, 70)))
    site.page.get_by_label("Find a job").fill("job-7")
    expect(site.page.get_by_role("button", name="All 2")).to_be_visible()
    assert site.page.locator("a.job .key").all_text_contents() == ["job-7", "job-70"]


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
        elif route.request.method == "DELETE":
            route.fulfill(status=judged.status_code)
        else:
            route.fallback()

    def status_with(session: str) -> int:
        return guarded("GET", "http://127.0.0.1/v1/fleet", {"Authorization": f"Bearer {session}"}).status_code

    guard, page = (
        httpx.ASGITransport(
            with_sessions(front, name_of_run(b"fleet", b"run"), (), hash_of, SignOuts(MemoryRecords()))
        ),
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
    assert status_with(session) == 401
    expect(page.locator("#refusal")).to_be_empty()


def test_a_sign_out_that_the_site_cannot_take_says_so(site: Site) -> None:
    site.open()
    with site.page.expect_event("load"):
        press(site.page, "Sign out")
    expect(site.page.locator("#refusal")).to_contain_text("could not be told")
    assert site.page.evaluate("sessionStorage.length") == 0
