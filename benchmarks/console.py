"""How responsive the console is with a day's jobs: `python -m benchmarks.console DATA`, beside `overfly up`.

The fleet, its overview and the page are real. The list of jobs and the stream of changes are stood in for, from a
seed, unless `--order` first fills a new fleet with one-tile jobs, which takes Kestrel a minute.
"""

import argparse
import json
import shutil
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from urllib.parse import parse_qs, urlsplit

from playwright.sync_api import Page, Route, sync_playwright

from overfly.client import Client
from overfly.model.errors import Refused
from overfly.products.recipes import Terms

CHANGES_A_SECOND = 60
"""Five changes for each of 9,000 jobs in a day, at speed 120."""
ORDERS_AT_ONCE = 6

_PROBE = """async (wallMs) => {
  const frame = () => new Promise(requestAnimationFrame);
  const painted = () => frame().then(() => new Promise((done) => setTimeout(done)));
  const [list, search] = [document.querySelector("#list"), document.querySelector("#search")];
  const ms = { "frame, while scrolling": [], "search, key to paint": [] };
  for (let last = await frame(), end = last + wallMs; last < end; ) {
    list.scrollTop += 200;
    const now = await frame();
    ms["frame, while scrolling"].push(now - last);
    last = now;
  }
  for (let i = 0; i < 50; i++) {
    const began = performance.now();
    search.value = "job-012".slice(0, i % 8);
    search.dispatchEvent(new Event("input"));
    await painted();
    ms["search, key to paint"].push(performance.now() - began);
  }
  return ms;
}"""


def stand_in(page: Page, count: int) -> None:
    chance, jobs = Random(0), []
    for number in reversed(range(count)):
        start_s = 86400 * number / count
        end_s = start_s + chance.lognormvariate(7.6, 0.45)
        times = {"submitted_s": start_s, "start_s": start_s, "due_s": start_s + 10800, "expected_s": end_s}
        state = {"status": "delivered", "ended_s": end_s} if end_s < 86400 else {"status": "processing"}
        jobs.append({"key": f"job-{number:05}", "priority": "routine"} | times | state)

    def list_page(route: Route) -> None:
        query = parse_qs(urlsplit(route.request.url).query)
        first = int(query.get("after", ["0"])[0])
        last = first + int(query["limit"][0])
        route.fulfill(
            json={"jobs": jobs[first:last], "next": str(last) if last < count else None, "cursor": 1}
        )

    def changes(route: Route) -> None:
        """The page asks again a second after a stream ends."""
        changed = chance.sample(jobs, min(count, CHANGES_A_SECOND))
        route.fulfill(body="".join(f"id: 2\nevent: job\ndata: {json.dumps(job)}\n\n" for job in changed))

    page.route("**/v1/jobs?*", list_page)
    page.route("**/v1/changes?*", changes)


def order(data: Path, count: int) -> int:
    """How many of them were admitted."""

    def admitted(number: int) -> bool:
        chance = Random(number)
        point = {"type": "Point", "coordinates": [chance.uniform(-180, 180), chance.uniform(-60, 70)]}
        try:
            client.order("mosaic", point, Terms(key=f"job-{number:05}", tile_mb=600))
        except Refused:
            return False
        return True

    with Client.from_folder(data) as client, ThreadPoolExecutor(ORDERS_AT_ONCE) as analysts:
        return sum(analysts.map(admitted, range(count)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="the --data folder of a fleet that is up")
    parser.add_argument("--jobs", type=int, default=9000)
    parser.add_argument("--order", action="store_true", help="order the jobs for real")
    arguments = parser.parse_args()
    count = order(arguments.data, arguments.jobs) if arguments.order else arguments.jobs
    endpoints = json.loads((arguments.data / "endpoints.json").read_text())
    with sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1600, "height": 1000})
        if not arguments.order:
            stand_in(page, count)
        page.goto(endpoints["urls"][-1])
        page.get_by_label("Token").fill(endpoints["token"])
        began_s = time.monotonic()
        page.get_by_role("button").click()
        page.get_by_role("button", name=f"All {count:,}").wait_for()
        print(
            f"{page.locator('#fleet').inner_text()}: {count:,} jobs listed in {time.monotonic() - began_s:.1f} s"
        )
        for name, times_ms in page.evaluate(_PROBE, 10_000).items():
            median, p95 = statistics.median(times_ms), statistics.quantiles(times_ms, n=20)[-1]
            print(f"{name}: median {median:.0f} ms, p95 {p95:.0f} ms, worst {max(times_ms):.0f} ms")


if __name__ == "__main__":
    main()
