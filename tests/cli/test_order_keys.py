"""What the commands make of an order's key and of its parts, before a site that is only a function."""

import hashlib
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import httpx
import msgspec
import pytest
from typer.testing import CliRunner, Result

from overfly.cli.app import app
from overfly.client import Client, NoAnswer
from overfly.model.inputs.own_files import PRODUCT_SIGNS
from overfly.model.jobs.job import Delivery, JobRecord
from overfly.model.jobs.job_format import GEOTIFF
from overfly.orders.order import Order, Part, StandingOrder
from overfly.orders.recipes import DEFAULT_TERMS

URL, NOW = "http://127.0.0.1:1", datetime(2027, 1, 4, tzinfo=UTC)
PARTS = tuple(Part(key, "delivered", (0, 0, 1, 1), 1) for key in "abc")
ORDER = Order("o", "delivered", "ada", "mosaic", DEFAULT_TERMS, "f", NOW, NOW, PARTS, ended=NOW)
BAND = {"name": "red", "data_type": "uint8", "nodata": 0, "offset": 0, "scale": 1}
ITEM = {
    "assets": {"product": {"bands": [{}], "raster:bands": [BAND]}, "quicklook": {}},
    "properties": {"overfly:attempts": {}, "proj:shape": [1, 1], "proj:transform": [1, 0, 0, 0, -1, 0]},
}
Pages = dict[str, object]


def delivered(key: str) -> Pages:
    product = b"II*\0" + PRODUCT_SIGNS[GEOTIFF] + key.encode()
    delivery = Delivery("all", {}, hashlib.sha256(product).hexdigest(), 1)
    record = JobRecord(key, "delivered", "f", "routine", 0, 0, 0, delivery=delivery, ended_s=0)
    views = {"": record, "/product": product, "/quicklook": b"picture", "/stac": ITEM}
    return {f"/v1/jobs/{key}{view}": it for view, it in views.items()}


@pytest.fixture
def pages(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Pages:
    """What the site answers, by path. A number is the code of a failure."""

    def site(_: object, request: httpx.Request) -> httpx.Response:
        if isinstance(page := pages.get(request.url.path, 404), int):
            return httpx.Response(page, json={"reason": f"it is {page}"})
        return httpx.Response(200, content=page if isinstance(page, bytes) else msgspec.json.encode(page))

    def without_patience(client: Client, *given: object, **more: object) -> None:
        set_up(client, *given, **more | {"retry_for_s": 0})

    pages, set_up = (
        {"/v1/orders/o": ORDER} | delivered("a") | delivered("b") | delivered("c"),
        Client.__init__,
    )
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", site)
    monkeypatch.setattr(Client, "__init__", without_patience)
    monkeypatch.chdir(tmp_path)
    return pages


def overfly(*words: object) -> Result:
    return CliRunner().invoke(app, [*map(str, words), "--url", URL, "--token", "secret"])


def shown() -> list[str]:
    return [key for key in "abc" if f">{key}.tif<" in Path("out/o.joined.vrt").read_text()]


@pytest.mark.parametrize("command", [("download", "o", "-o"), ("wait", "o", "--download")])
def test_a_part_that_no_site_can_send_is_named_and_keeps_no_other_back(
    pages: Pages, command: tuple[str, ...]
) -> None:
    pages["/v1/jobs/a/product"] = 503
    result = overfly("orders", *command, "out")
    assert result.exit_code == 5 and "overfly: a: " in result.stderr and shown() == ["b", "c"]


def test_the_client_fetches_the_other_parts_before_it_raises(pages: Pages) -> None:
    pages |= {"/v1/jobs/a/product": 503, "/v1/orders/o/parts/1/new": 503, "/v1/orders/o/parts/2/new": b"new"}
    pages["/v1/orders/o/parts/3/new"] = 410
    with Client([URL], "secret") as client:
        for download in (client.download_order, client.download_new):
            with pytest.raises(NoAnswer, match="but not a: "):
                download("o", "out")
    assert {path.name for path in Path("out").glob("*.tif")} == {"b.tif", "c.tif", "b.new.tif"}


def test_a_joined_picture_that_no_site_can_send_gives_way_to_a_vrt(pages: Pages) -> None:
    joined = Part("j", "delivered", (0, 0, 1, 1), 3)
    pages |= delivered("j") | {"/v1/orders/o": msgspec.structs.replace(ORDER, joined=joined)}
    pages["/v1/jobs/j/product"] = 503
    assert overfly("download", "o", "-o", "out").exit_code == 0 and shown() == ["a", "b", "c"]


def test_the_picture_keeps_a_part_that_only_the_folder_still_has(pages: Pages) -> None:
    download = partial(overfly, "orders", "download", "o", "-o", "out")
    assert download().exit_code == 0
    pages |= {f"/v1/jobs/a/{view}": 410 for view in ("product", "quicklook", "stac")}
    assert download().exit_code == 0 and shown() == ["a", "b", "c"]
    Path("out/a.tif").write_bytes(delivered("another fleet's")["/v1/jobs/another fleet's/product"])
    assert download().exit_code == 0 and shown() == ["b", "c"]


@pytest.mark.parametrize("command", ["status", "cancel"])
def test_a_standing_order_is_not_said_never_to_have_been_admitted(pages: Pages, command: str) -> None:
    pages["/v1/standing-orders/daily"] = StandingOrder(
        "daily", "active", "ada", "mosaic", DEFAULT_TERMS, "f", NOW, "FREQ=DAILY", NOW, None
    )
    result = overfly(command, "daily")
    assert result.exit_code == 4 and "overfly standing cancel daily" in result.stderr
    assert "never admitted" not in result.stderr and "never admitted" in overfly(command, "other").stderr
