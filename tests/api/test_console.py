"""The console in headless Chromium, on a stand-in for the API."""

from collections import Counter
from collections.abc import Iterator
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from pathlib import Path
from threading import Thread
from urllib.parse import urlsplit

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import Page, Route, expect

from overfly.model.history import JobHistory
from overfly.model.job import JobRecord
from tests.cluster.browser import page_at, sign_in
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk
from tests.simulation.test_removals import result

CLOCK = {"now_s": 3600, "speed": 1}
FLEET = {
    "name": "Stand-in",
    "epoch": "2027-01-04T00:00:00Z",
    "satellites": [],
    "stations": [],
    "retired": [],
    "titles": {},
    "site": "alpha",
    "role": "analyst",
    "clock": CLOCK,
    "unheard_sites": [],
}


class Site:
    """It answers 503 to each call that `answers` lacks."""

    def __init__(self, page: Page) -> None:
        self.page, self._calls = page, Counter[str]()
        self.answers: dict[str, object] = {
            "fleet": FLEET,
            "fleet/clock": CLOCK,
            "jobs": {"jobs": [], "cursor": 0, "next": None},
            "changes": b"id: 0\n\n",
        }
        page.route("**/v1/**", self._answer)

    def open(self, fragment: str = "jobs") -> None:
        self.page.goto(f"{self.page.url}console/#{fragment}")
        sign_in(self.page, "token")

    def await_calls(self, path: str, count: int) -> None:
        wanted = self._calls[path] + count
        while self._calls[path] < wanted:
            self.page.wait_for_event("response", lambda response: f"/v1/{path}" in response.url)

    def _answer(self, route: Route) -> None:
        path = urlsplit(route.request.url).path.removeprefix("/v1/")
        self._calls[path] += 1
        body = self.answers.get(path, {"reason": "the records cannot be read"})
        body = body if isinstance(body, bytes) else msgspec.json.encode(body)
        route.fulfill(status=200 if path in self.answers else 503, body=body)


@pytest.fixture
def site() -> Iterator[Site]:
    static = partial(SimpleHTTPRequestHandler, directory=str(files("overfly")))
    with ThreadingHTTPServer(("127.0.0.1", 0), static) as server:
        Thread(target=server.serve_forever).start()
        try:
            with page_at(f"http://127.0.0.1:{server.server_port}/") as page:
                yield Site(page)
        finally:
            server.shutdown()


def test_a_page_that_gets_no_changes_is_not_called_live(site: Site) -> None:
    del site.answers["changes"]
    site.open()
    site.await_calls("changes", 7)
    # A slow host may make the clock's answer look overdue for a moment. That warning is not the one that is due.
    pill = site.page.wait_for_function(
        "() => [document.querySelector('#age').textContent].find((it) => !it.startsWith('no answer from'))"
    )
    assert "live" not in pill.json_value()


def test_a_page_shows_no_time_until_its_site_knows_it(site: Site) -> None:
    site.answers["fleet"] = FLEET | {"clock": None, "retired": None}
    del site.answers["fleet/clock"]
    site.open()
    site.page.get_by_text("time unknown").wait_for()
    site.answers["fleet/clock"] = CLOCK
    site.page.get_by_text("2027-01-04 01:00").wait_for()


def test_jobs_that_cannot_be_read_are_not_said_to_be_none(site: Site) -> None:
    del site.answers["jobs"]
    site.open()
    site.await_calls("jobs", 3)
    assert "No jobs yet" not in site.page.inner_text("#list")


def open_a_delivered_job(site: Site, folder: Path) -> JobHistory:
    stage = Stage(folder, chain())
    stage.until("delivered")
    history = site.answers["jobs/a/history"] = at_desk(stage, stage.leader(), "history", "a")
    site.open("job=a")
    site.page.get_by_text(history.record.delivery.sha256).wait_for()
    return history


def test_an_observer_is_offered_no_download(site: Site, tmp_path: Path) -> None:
    site.answers["fleet"] = FLEET | {"role": "observer", "interval_s": 600}
    open_a_delivered_job(site, tmp_path)
    assert "Download the product" not in site.page.inner_text("#job")


def test_a_job_s_page_says_that_its_product_has_been_deleted(site: Site, tmp_path: Path) -> None:
    history = open_a_delivered_job(site, tmp_path)
    deleted = site.answers["jobs/a"] = replace(history.record, removed="deleted")
    site.answers["jobs/a/history"] = replace(history, record=deleted)
    site.await_calls("fleet/clock", 6)
    assert "deleted" in site.page.inner_text("#job")


def test_two_dates_that_are_a_year_apart_look_different(site: Site) -> None:
    this_year, next_year = site.page.evaluate(
        "async (times) => { const { moment } = await import('/console/time.js'); return times.map((s) => moment(s)) }",
        [3 * 86_400, 368 * 86_400],
    )
    assert this_year != next_year


def as_an_operator(site: Site, folder: Path) -> dict[str, object]:
    """Open the console of a fleet in which all is well, and return the overview that it gets."""
    stage = Stage(folder, chain())
    stage.until("booked")
    core, fleet = stage.world.machines[stage.leader()].core, stage.world.fleet
    overview = msgspec.json.decode(result(stage, core.operators.overview()).body)
    satellites = [satellite.name for satellite in fleet.satellites]
    km = [[7000, 0, 0] * len(satellites)] * 2
    site.answers |= {
        "fleet": FLEET
        | {"role": "operator", "interval_s": 600, "satellites": satellites, "stations": fleet.stations},
        "fleet/overview": overview,
        "fleet/doubts": {"out_of_orbit": [], "out_of_reach": [], "doubts": []},
        "admission": {"pause": None},
        "incidents": {"incidents": [], "now_s": 0, "since_s": 0},
        **{f"fleet/sky/{n}": {"from_s": 600 * n, "step_s": 600, "km": km, "contacts": []} for n in (6, 7)},
    }
    site.open()
    expect(site.page.locator("#age")).to_contain_text("live")
    return overview


@pytest.mark.parametrize(
    ("path", "panels"),
    [
        ("changes", ["#jobs", "[data-figure='Delivered']"]),
        ("incidents", ["#incidents"]),
        ("fleet/overview", ["#load", "#globe", "#performance", "[data-figure='Nodes down']"]),
    ],
)
def test_each_panel_says_when_its_figures_are_old(
    site: Site, tmp_path: Path, path: str, panels: list[str]
) -> None:
    as_an_operator(site, tmp_path)
    answer = site.answers.pop(path)
    for panel in panels:
        expect(site.page.locator(panel)).to_have_attribute("data-state", "old")
    assert "live" not in site.page.inner_text("#age")
    site.answers[path] = answer
    for panel in panels:
        expect(site.page.locator(panel)).to_have_attribute("data-state", "current")


def test_figures_that_were_never_read_are_not_shown_as_zero(site: Site) -> None:
    del site.answers["jobs"]
    site.open()
    expect(site.page.locator("#list")).to_contain_text("The jobs cannot be read: the records cannot be read")
    assert "0" not in site.page.inner_text("#figures") + site.page.inner_text("#filters")


def test_control_sites_that_are_down_are_named(site: Site, tmp_path: Path) -> None:
    as_an_operator(site, tmp_path)["down"] = {"oregon": 100, "s-001": 100}
    expect(site.page.locator("#warnings")).to_have_text("these control sites are down: oregon")
    assert "live" not in site.page.inner_text("#age")


def test_an_analyst_sees_that_a_control_site_is_down(site: Site) -> None:
    fleet = site.answers["fleet"] = FLEET | {"stations": [{"name": "oregon", "control": True}]}
    site.open()
    expect(site.page.locator("#age")).to_contain_text("live")
    fleet["unheard_sites"] = ["oregon"]
    expect(site.page.locator("#age")).to_have_text("control sites down: 1")


def test_an_analyst_sees_that_admission_is_paused(site: Site) -> None:
    site.open()
    expect(site.page.locator("#age")).to_contain_text("live")
    site.answers["fleet"] = FLEET | {"refusing": "paused"}
    expect(site.page.locator("#age")).to_have_text("admission is paused")
    expect(site.page.locator("#warnings")).to_contain_text("new jobs are refused")


def test_a_sign_in_during_an_outage_goes_on_once_that_is_over(site: Site) -> None:
    del site.answers["fleet"]
    site.open()
    expect(site.page.get_by_role("alert")).to_have_text("the records cannot be read")
    site.answers["fleet"] = FLEET
    expect(site.page.locator("#list")).to_contain_text("No jobs yet")


def test_a_token_with_an_odd_character_is_no_token(site: Site) -> None:
    site.page.goto(f"{site.page.url}console/")
    sign_in(site.page, "5 €")
    expect(site.page.get_by_role("alert")).to_have_text("This fleet has no such token.")


def test_the_list_shows_a_long_key_s_tags_and_a_deletion_and_a_filter_keeps_the_focus(site: Site) -> None:
    job = JobRecord("harbour-of-rotterdam" * 3, "delivered", "", "urgent", 0, 9, 5, 5, removed="deleted")
    site.answers["jobs"] = {"jobs": [job], "cursor": 0, "next": None}
    site.page.set_viewport_size({"width": 700, "height": 700})
    site.open()
    expect(site.page.locator("a.job")).to_contain_text("deleted")
    expect(site.page.get_by_text("urgent")).to_be_in_viewport(ratio=0.9)
    (failed := site.page.get_by_role("button", name="Failed")).press("Enter")
    expect(site.page.locator("#list")).to_have_text("No job matches.")
    expect(failed).to_be_focused()
