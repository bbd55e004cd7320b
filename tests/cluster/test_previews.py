"""Previews on real processes, through the client, the command line and the console, while nodes are killed."""

import io
import json
from pathlib import Path

import numpy as np
import pytest
import shapely
from PIL import Image
from playwright.sync_api import Page, Route, expect

from overfly.client import Client, Gone, InputError, Principal
from tests.cluster.browser import page_at, sign_in
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, three_site_fleet
from tests.cluster.test_desk import assert_no_bugs, command, connect, kill, leader, terms
from tests.cluster.test_up import up

TRIANGLE = shapely.Polygon([(23.5, 37.9), (23.9, 37.9), (23.7, 38.2)])
STEP = "<img src=x> ../a"
"""It would show if text were ever taken for markup, or a name for a path."""
DAYS = [f"2027-01-0{day}T00:00:00Z" for day in (4, 5, 6)]
WAITING = {
    "key": "waiting",
    "preview": True,
    "deadline_s": 5 * 86_400,
    "steps": [
        {"id": STEP, "op": "capture", "lat": 60, "lon": 10, "size_mb": 500, "window": DAYS[:2]},
        {"id": "later", "op": "capture", "lat": 60, "lon": 10.3, "size_mb": 500, "window": DAYS[1:]},
        {"id": "join", "op": "mosaic", "inputs": [STEP, "later"]},
        {"id": "out", "op": "downlink", "inputs": ["join"]},
    ],
}
"""It stays under way for long after its first capture."""


def pixels(png: bytes) -> np.ndarray:
    return np.asarray(Image.open(io.BytesIO(png)).convert("RGBA"), int)


def green_share(page: Page) -> float:
    """The map itself is blue and grey."""
    red, green, blue, _ = np.moveaxis(pixels(page.locator("#chart").screenshot()), 2, 0)
    return float(np.mean(green > np.maximum(red, blue) + 15))


def hold_under_way(page: Page, key: str) -> None:
    """Show the page an order as it was before its delivery, which may come sooner than a browser can look."""

    def answer(route: Route) -> None:
        order = (found := route.fetch()).json()
        if found.ok:
            order["parts"] = [part | {"status": "processing"} for part in order["parts"]]
        route.fulfill(response=found, json=order)

    page.route(f"**/v1/orders/{key}", answer)


def test_an_owner_sees_previews_everywhere_through_faults_until_they_are_gone(tmp_path: Path) -> None:
    file = three_site_fleet(tmp_path)
    file.write_text(file.read_text().replace("[weather]\ndark = true", "#"))
    with up(file, data := tmp_path / "data", "--speed", "100") as fleet, connect(data) as operator:
        token, *others = map(
            operator.add_token,
            (Principal("ada", "analyst"), Principal("eve", "analyst"), Principal("watch", "observer")),
        )
        ada = connect(data, token)
        ada.submit(WAITING)
        ada.place_order("mosaic", TRIANGLE, terms("area"))
        assert [it.step for it in ada.previews("waiting", wait_s=PATIENCE_WALL_S)] == [STEP]
        png = ada.preview("waiting", STEP)

        for url in fleet.urls:
            assert Client([url], token, retry_for_s=PATIENCE_WALL_S).preview("waiting", STEP) == png
        printed = json.loads(
            command("previews", "waiting", "--out", tmp_path / "out", "--json", "--data", data)
        )
        (path,) = (tmp_path / "out" / "waiting.provisional").iterdir()
        assert (
            printed["provisional"]
            and printed["previews"][0]["file"] == str(path)
            and path.read_bytes() == png
        )
        for other in others:
            with pytest.raises(InputError):
                connect(data, other).preview("waiting", STEP)

        # Its satellite is killed, and so is the leader. One of the two sites that keep it then leads.
        eventually(lambda: len([it for it in events(data, "previewed") if it["job"] == "waiting"]) >= 2)
        kill(fleet, next(it["node"] for it in events(data, "captured") if it["job"] == "waiting"))
        kill(fleet, leader(data))
        assert ada.preview("waiting", STEP) == png
        assert "provisional" in command("previews", "waiting", "--data", data)

        (part,) = ada.wait_for_order("area").parts
        assert f"{part.job}  cap" in command("previews", "area", "--wait", "--data", data)
        assert "no job and no order" in command("previews", "other", "--data", data, code=4)
        shown = [pixels(ada.preview(part.job, it.step))[..., 3] > 0 for it in ada.previews(part.job)]
        assert shown and all(0 < it.mean() < 1 for it in shown)
        with page_at(fleet.urls[-1], PATIENCE_WALL_S) as page:
            sign_in(page, token)
            page.evaluate("location.hash = '#job=waiting'")
            expect(page.locator("#job .previews figcaption").first).to_contain_text(STEP)
            expect(page.locator("#job")).to_contain_text("provisional")
            hold_under_way(page, "area")
            page.evaluate("location.hash = '#order=area'")
            expect(page.locator("#preview-legend")).to_be_visible()
            eventually(lambda: green_share(page) > 0.02)
            page.unroute_all(behavior="wait")
            expect(page.locator("#preview-legend")).to_be_hidden()

        ada.cancel("waiting")
        ada.delete_product(part.job)
        for key in ("waiting", part.job):
            with pytest.raises(Gone):
                ada.previews(key)
        assert_no_bugs(data)
