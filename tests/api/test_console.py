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

from overfly.model.jobs.expiry import Horizon
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import JobRecord
from overfly.model.operations.incident import Incident, Incidents
from overfly.model.operations.logbook import Refusals
from overfly.model.operations.status import FleetStatus, FleetTroubles, HostStatus, SiteStatus
from overfly.model.operations.use import Use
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
    "signed_in": "ada",
    "clock": CLOCK,
    "unheard_sites": [],
}

HOST = HostStatus("rack-1", "1.0", 3600, False, ("a-000", "a-001"), ())
STATUS = FleetStatus(
    3600, "alpha", "alpha", (HOST,), (SiteStatus("alpha", "rack-1", None),), (), {}, None, ()
)


class Site:
    """It answers 503 to each call that `answers` lacks."""

    def __init__(self, page: Page) -> None:
        self.page, self._calls = page, Counter[str]()
        self.answers: dict[str, object] = {
            "fleet": FLEET,
            "fleet/clock": CLOCK,
            "fleet/troubles": FleetTroubles(0, 0, False),
            "jobs": {"jobs": [], "cursor": 0, "next": None},
            "changes": b"id: 0\n\n",
        }
        for paths in ("**/v1/**", "**/stac/**"):
            page.route(paths, self._answer)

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
        "fleet/status": msgspec.to_builtins(STATUS),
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
        ("fleet/status", ["#hosts", "#readiness", "#use", "#refusals", "[data-figure='Refused in a day']"]),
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


def test_a_plain_station_that_is_down_is_named(site: Site, tmp_path: Path) -> None:
    overview = as_an_operator(site, tmp_path)
    plain = next(station.name for station in site.answers["fleet"]["stations"] if not station.control)
    overview["down"] = {plain: 100}
    expect(site.page.locator("#age")).to_have_text("stations down: 1")
    expect(site.page.locator("#warnings")).to_have_text(f"these stations are down: {plain}")


def test_an_analyst_sees_that_a_host_is_down(site: Site) -> None:
    site.open()
    expect(site.page.locator("#age")).to_contain_text("live")
    site.answers["fleet"] = FLEET | {"silent_hosts": 1}
    expect(site.page.locator("#age")).to_have_text("hosts down: 1")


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


def test_a_download_that_fails_says_so_while_the_job_cannot_be_read(site: Site, tmp_path: Path) -> None:
    open_a_delivered_job(site, tmp_path)
    held: list[Route] = []
    site.page.route("**/product", lambda route: held.append(route))
    site.await_calls("jobs/a", 2)
    with site.page.expect_request("**/product"):
        site.page.get_by_role("button", name="Download").click()
    expect(site.page.locator("#job")).to_contain_text("Fetching the product")
    held[0].fulfill(status=503, json={"reason": "no holder answers"})
    expect(alert := site.page.locator("#job").get_by_role("alert")).to_contain_text("no holder answers")
    expect(alert).to_be_in_viewport(ratio=1)


def test_a_site_that_refuses_is_not_called_silent_and_names_no_leader(site: Site, tmp_path: Path) -> None:
    as_an_operator(site, tmp_path)
    expect(site.page.locator("#sites")).to_contain_text("led by")
    site.answers = {"fleet": site.answers["fleet"] | {"is_led": False, "unheard_sites": ["oregon"]}}
    expect(site.page.locator("#incidents")).to_have_attribute("data-state", "old")
    expect(site.page.locator("#age")).to_have_text("alpha hears no leader")
    expect(site.page.locator("#sites")).to_have_text("served by alpha · leader unknown")
    expect(site.page.locator("#clock")).to_have_text("time unknown")
    expect(site.page.locator("#warnings")).to_have_text("alpha does not hear these control sites: oregon")
    site.page.route("**/v1/**", lambda route: route.abort())
    expect(site.page.locator("#age")).to_contain_text("no answer from alpha")
    expect(site.page.locator("#warnings")).to_be_empty()


def test_the_plot_does_not_say_that_jobs_which_cannot_be_read_have_not_started(site: Site) -> None:
    jobs = site.answers.pop("jobs")
    site.page.add_init_script("CanvasRenderingContext2D.prototype.fillText = (text) => (window.drawn = text)")
    site.open()
    site.await_calls("jobs", 2)
    assert site.page.evaluate("drawn") == "The latencies are not known."
    site.answers["jobs"] = jobs
    site.page.wait_for_function("() => drawn === 'No job has started yet.'")


def list_jobs(site: Site, count: int, start_s: float = 0) -> None:
    jobs = [JobRecord(f"job-{i}", "accepted", "", "routine", start_s, 9, 5) for i in range(count)]
    site.answers["jobs"] = {"jobs": jobs, "cursor": 0, "next": None}


def list_an_outage(site: Site, node: str, since_s: float, *jobs: str) -> None:
    outage = Incident("id", "outage", (node,), "open", since_s, None, {}, (), len(jobs), jobs)
    site.answers["incidents"] = Incidents(3600, 0, (outage,))


def test_the_jobs_that_incidents_name_count_as_set_back(site: Site, tmp_path: Path) -> None:
    list_jobs(site, 4)
    as_an_operator(site, tmp_path)
    list_an_outage(site, "a-000", 0, "job-1", "job-3")
    site.page.get_by_role("button", name="Set back 2").click()
    expect(site.page.locator("a.job .key")).to_have_text(["job-1set back", "job-3set back"])
    expect(site.page.locator("[data-figure='Under way']")).to_contain_text("2 set back")


def test_a_station_without_contacts_is_not_called_down(site: Site, tmp_path: Path) -> None:
    overview = as_an_operator(site, tmp_path)
    overview["without_contacts"] = ["oregon"]
    list_an_outage(site, "oregon", 0)
    expect(site.page.locator("#warnings")).to_contain_text("their contacts with satellites fail: oregon")
    expect(site.page.locator("#incidents summary")).to_contain_text("No contacts for")
    expect(site.page.locator("#age")).to_have_text("stations without contacts: 1")
    overview["without_contacts"] = [station.name for station in site.answers["fleet"]["stations"]]
    expect(site.page.locator("[data-figure='Nodes down'] b")).to_have_text("?")


def test_a_store_is_never_more_than_full(site: Site, tmp_path: Path) -> None:
    as_an_operator(site, tmp_path)["load"]["stores"] = [{"satellite": "a-000", "at_s": 0, "share": 1.15}]
    expect(site.page.locator("#stores")).to_have_text("a-00000:00overbooked")


def test_a_date_in_another_year_is_not_cut_off(site: Site, tmp_path: Path) -> None:
    last_year_s = -7 * 86_400
    list_jobs(site, 1, last_year_s)
    as_an_operator(site, tmp_path)
    list_an_outage(site, "a-000", last_year_s)
    expect(dates := site.page.get_by_text("Dec 28, 2026 00:00")).to_have_count(2)
    assert dates.evaluate_all("(all) => all.map((it) => it.scrollWidth - it.clientWidth)") == [0, 0]


def test_a_search_ignores_the_spaces_around_it(site: Site) -> None:
    list_jobs(site, 3)
    site.open()
    site.page.get_by_label("Find a job").fill(" job-1 ")
    expect(site.page.locator("a.job .key")).to_have_text(["job-1"])


def test_tab_leads_through_the_whole_list_and_back(site: Site) -> None:
    list_jobs(site, count := 50)
    site.open()
    site.page.locator("a.job").first.focus()
    for key, places in (("Tab", range(1, count)), ("Shift+Tab", reversed(range(count - 1)))):
        for place in places:
            site.page.keyboard.press(key)
            assert site.page.evaluate("document.activeElement.hash") == f"#job=job-{place}"


def open_the_map(site: Site, panel: str) -> None:
    site.answers |= {
        "fleet": FLEET | {"resolution_m": {"mosaic": 30}},
        "orders": {"orders": [], "next": None},
        "standing-orders": [],
        "/stac/search": {"features": [], "links": []},
    }
    site.open(panel)


@pytest.mark.parametrize(
    ("name", "panel", "path"), [("map", "#orders", "orders"), ("pictures", "#pictures", "/stac/search")]
)
def test_the_map_s_panels_say_when_they_are_old_or_unknown(
    site: Site, name: str, panel: str, path: str
) -> None:
    def expect_state(state: str) -> None:
        for part in (panel, "#stage"):
            expect(site.page.locator(part)).to_have_attribute("data-state", state)

    open_the_map(site, name)
    expect_state("current")
    answer = site.answers.pop(path)
    expect_state("old")
    expect(site.page.locator("#age.warn")).to_be_visible()
    site.answers[path] = answer
    expect_state("current")
    site.page.evaluate("location.hash = 'order=unread'")
    expect(site.page.locator("#orders")).to_have_attribute("data-note", "this order cannot be read")


@pytest.mark.parametrize("file", ["map/chart.js", "map/map.css"])
def test_a_map_that_cannot_be_loaded_does_not_blame_webgl(site: Site, file: str) -> None:
    site.page.route(f"**/{file}", lambda route: route.abort())
    open_the_map(site, "map")
    expect(site.page.locator("#map")).to_contain_text("The map could not start. Reload the page")


def test_a_map_without_webgl_says_so(site: Site) -> None:
    site.page.add_init_script(
        "const { prototype } = HTMLCanvasElement, { getContext } = prototype;"
        "prototype.getContext = function (kind) { return kind === '2d' ? getContext.call(this, kind) : null }"
    )
    open_the_map(site, "map")
    expect(site.page.locator("#map")).to_contain_text("It needs WebGL")


def test_the_status_shows_a_dead_host_refusals_and_what_binds(site: Site, tmp_path: Path) -> None:
    as_an_operator(site, tmp_path)
    page, dead = site.page, replace(HOST, heard_s=3000, is_silent=True, down=("a-001",))
    refusals = (Refusals("fair_share", 2914, 3000, "<img src=x>"),)
    use = {"antennas": Use(0.4, 0.95)}
    site.answers["fleet/status"] = replace(
        STATUS, hosts=(dead,), refusals=refusals, use=use, binds="antennas"
    )
    expect(page.locator("#age.bad")).to_have_text("hosts down: 1")
    expect(page.locator("[data-figure='Refused in a day']")).to_contain_text("2,914 fair share")
    page.get_by_role("link", name="Status").click()
    expect(page.locator("#hosts tbody td")).to_have_text(["1.0", "2", "1", "silent for 10.0 min"])
    expect(page.locator("#refusals tbody td").last).to_have_text("<img src=x>")
    expect(page.locator("#use h2")).to_contain_text("the antennas bind")
    page.route("**/admission/pause", lambda route: route.fulfill(status=422, json={"reason": "too long"}))
    page.get_by_label("Reason").fill("a drill")
    page.get_by_role("button", name="Pause admission").click()
    expect(page.locator("#admission").get_by_role("alert")).to_contain_text("too long")


def test_jobs_sort_by_latency_and_a_cancellation_asks_first(site: Site, tmp_path: Path) -> None:
    ends = {
        "quick": ("delivered", 60),
        "given up": ("cancelled", 9000),
        "slow": ("delivered", 600),
        "lost": ("failed", 5),
    }
    jobs = [JobRecord(key, status, "", "routine", 0, 9999, 5, end_s) for key, (status, end_s) in ends.items()]
    site.answers["jobs"] = {"jobs": jobs, "cursor": 0, "next": None}
    stage = Stage(tmp_path, chain())
    stage.until("captured")
    site.answers["jobs/a/history"] = at_desk(stage, stage.leader(), "history", "a")
    site.open()
    page, methods = site.page, []
    expect(page.locator("#account")).to_contain_text("ada · analyst")
    expect(page.get_by_role("link", name="Status")).to_be_hidden()
    page.get_by_role("button", name="Latency against target").click()
    expect(page.locator("a.job .key")).to_have_text(["lost", "slow", "quick", "given up"])
    page.get_by_role("button", name="Start").click()
    expect(page.locator("a.job .key")).to_have_text(list(ends))
    page.evaluate("location.hash = 'job=a'")
    page.on("request", lambda request: methods.append(request.method))
    page.get_by_role("button", name="Cancel the job").click()  # The question is answered with no.
    site.await_calls("jobs/a/history", 1)
    assert set(methods) == {"GET"}


def test_the_nodes_of_a_silent_host_are_down_before_the_leader_misses_them(
    site: Site, tmp_path: Path
) -> None:
    overview = as_an_operator(site, tmp_path)
    fleet = site.answers["fleet"]
    satellites = tuple(fleet["satellites"])
    dead = replace(HOST, heard_s=3000, is_silent=True, nodes=satellites, down=satellites)
    site.answers["fleet/status"] = replace(STATUS, hosts=(dead,))
    expect(down := site.page.locator("[data-figure='Nodes down'] b")).to_have_text(str(len(satellites)))
    overview["without_contacts"] = [station.name for station in fleet["stations"]]
    expect(site.page.locator("[data-figure='Nodes down']")).to_contain_text("no satellite is heard")
    expect(down).to_have_text(str(len(satellites)))


def test_a_site_that_cannot_check_a_token_says_what_that_means(site: Site, tmp_path: Path) -> None:
    as_an_operator(site, tmp_path)
    expect(readiness := site.page.locator("#readiness td").last).to_have_text("ready")
    site.answers = {}
    expect(site.page.locator("#warnings")).to_contain_text("most control sites may be down")
    expect(readiness).to_have_text("unknown")


def test_the_error_of_a_pause_goes_once_admission_is_read_again(site: Site, tmp_path: Path) -> None:
    as_an_operator(site, tmp_path)
    page = site.page
    page.get_by_role("link", name="Status").click()
    page.route("**/admission", lambda route: route.abort())
    page.get_by_label("Reason").fill("a drill")
    page.get_by_role("button", name="Pause admission").click()
    expect(alert := page.locator("#admission [role=alert]")).to_contain_text("may not have been done")
    page.unroute("**/admission")
    expect(alert).to_be_empty()


def test_a_failed_job_that_is_deleted_stays_failed(site: Site) -> None:
    job = JobRecord("a", "failed", "", "routine", 0, 9, 5, 5, removed="deleted")
    site.answers["jobs"] = {"jobs": [job], "cursor": 0, "next": None}
    site.open()
    expect(site.page.locator("a.job")).to_contain_text("failed")


def test_no_heading_is_cut_off_and_no_note_covers_a_button(site: Site, tmp_path: Path) -> None:
    as_an_operator(site, tmp_path)
    page = site.page
    assert page.locator("[data-order=latency]").evaluate("(it) => it.scrollWidth - it.clientWidth") == 0
    (stage := Stage(tmp_path / "job", chain("harbour-of-rotterdam"))).until("captured")
    site.answers["jobs/a/history"] = at_desk(stage, stage.leader(), "history", "harbour-of-rotterdam")
    page.evaluate("location.hash = 'job=a'")
    expect(page.locator("#job")).to_contain_text("Overdue. It was expected at")
    del site.answers["jobs/a/history"]
    expect(page.locator("#job")).to_have_attribute("data-state", "old")
    (cancel := page.get_by_role("button", name="Cancel the job")).click(trial=True)
    page.set_viewport_size({"width": 375, "height": 720})
    cancel.click(trial=True)
    assert page.locator("#job h1").bounding_box()["height"] < 50


def test_an_analyst_s_pill_tells_of_each_trouble(site: Site) -> None:
    site.open()
    for troubles, words in [
        (FleetTroubles(0, 0, False), "● live"),
        (FleetTroubles(2, 0, False), "stations down: 2"),
        (FleetTroubles(None, 0, False), "no word of the stations"),
        (FleetTroubles(0, 3, False), "stations without contacts: 3"),
        (FleetTroubles(0, 0, True), "the satellites' hosts are too slow"),
    ]:
        site.answers["fleet/troubles"] = troubles
        expect(site.page.locator("#age")).to_have_text(words)


def test_an_operator_sees_that_the_fleet_is_too_slow_to_admit_jobs(site: Site, tmp_path: Path) -> None:
    as_an_operator(site, tmp_path)
    site.answers["fleet/status"] = replace(STATUS, is_too_slow=True)
    expect(site.page.locator("#age")).to_have_text("the satellites' hosts are too slow")
    expect(site.page.locator("#warnings")).to_contain_text("new jobs must wait")


@pytest.mark.parametrize("spared", [0, 1])
def test_a_spared_product_neither_looks_expired_nor_hides_those_that_are(
    site: Site, tmp_path: Path, spared: int
) -> None:
    (stage := Stage(tmp_path, chain())).until("delivered")
    jobs = [replace(stage.record("a"), key=f"job-{n}", start_s=-n, ended_s=n) for n in range(5)]
    site.answers["jobs"] = {"jobs": jobs, "cursor": 0, "next": None}
    site.open()
    expect(rows := site.page.locator("a.job")).to_have_count(len(jobs))
    horizon = site.answers["expiry/horizon"] = Horizon(3.5, spared=frozenset({jobs[spared].key}))
    site.answers |= {f"jobs/{job.key}": horizon.shown(job) for job in jobs}
    site.answers |= {f"jobs/{job.key}/history": {} for job in jobs}
    expect(rows).to_contain_text(["delivered" if n in (spared, 4) else "expired" for n in range(5)])
