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
from playwright.sync_api import Page, Route

from overfly.model.history import JobHistory
from tests.cluster.browser import page_at, sign_in
from tests.known_issues.marks import known_issue, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk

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
}


class Site:
    """It answers 503 to each call that `answers` lacks."""

    def __init__(self, page: Page) -> None:
        self.page, self._calls = page, Counter[str]()
        self.answers: dict[str, object] = {
            "fleet": FLEET,
            "fleet/clock": CLOCK,
            "jobs": {"jobs": [], "cursor": 0, "next": None},
            "changes": {},
        }
        page.route("**/v1/**", self._answer)

    def open(self, fragment: str = "") -> None:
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
        route.fulfill(status=200 if path in self.answers else 503, body=msgspec.json.encode(body))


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


@known_issue("the pill looks only at the clock and the overview")
def test_a_page_that_gets_no_changes_is_not_called_live(site: Site) -> None:
    del site.answers["changes"]
    site.open()
    site.await_calls("changes", 7)
    # A slow host may make the clock's answer look overdue for a moment. That warning is not the one that is due.
    pill = site.page.wait_for_function(
        "() => [document.querySelector('#age').textContent].find((it) => !it.startsWith('no answer from'))"
    )
    with promised():
        assert "live" not in pill.json_value()


@known_issue("a list that could not be read is shown as an empty one")
def test_jobs_that_cannot_be_read_are_not_said_to_be_none(site: Site) -> None:
    del site.answers["jobs"]
    site.open()
    site.await_calls("jobs", 3)
    with promised():
        assert "No jobs yet" not in site.page.inner_text("#list")


def open_a_delivered_job(site: Site, folder: Path) -> JobHistory:
    stage = Stage(folder, chain())
    stage.until("delivered")
    history = site.answers["jobs/a/history"] = at_desk(stage, stage.leader(), "history", "a")
    site.open("job=a")
    site.page.get_by_text(history.record.delivery.sha256).wait_for()
    return history


@known_issue("the button is drawn whatever the role")
def test_an_observer_is_offered_no_download(site: Site, tmp_path: Path) -> None:
    site.answers["fleet"] = FLEET | {"role": "observer", "interval_s": 600}
    open_a_delivered_job(site, tmp_path)
    with promised():
        assert "Download the product" not in site.page.inner_text("#job")


@known_issue("a job's page is not refreshed once the job has ended")
def test_a_job_s_page_says_that_its_product_has_been_deleted(site: Site, tmp_path: Path) -> None:
    history = open_a_delivered_job(site, tmp_path)
    deleted = site.answers["jobs/a"] = replace(history.record, removed="deleted")
    site.answers["jobs/a/history"] = replace(history, record=deleted)
    site.await_calls("fleet/clock", 6)
    with promised():
        assert "deleted" in site.page.inner_text("#job")


@known_issue("a date is shown without its year")
def test_two_dates_that_are_a_year_apart_look_different(site: Site) -> None:
    this_year, next_year = site.page.evaluate(
        "async (times) => { const { moment } = await import('/console/time.js'); return times.map((s) => moment(s)) }",
        [3 * 86_400, 368 * 86_400],
    )
    with promised():
        assert this_year != next_year
