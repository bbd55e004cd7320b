"""A site that fetches a product over a limited line may be silent for longer than a client waits for anything else."""

import hashlib
from collections.abc import Iterator
from pathlib import Path

import httpx
import msgspec
import pytest

from overfly.client import Client
from overfly.model.errors import NoAnswer
from overfly.model.jobs.job import Delivery, JobRecord

PRODUCT = b"the product"
DELIVERY = Delivery("cap", {"cap": 1}, hashlib.sha256(PRODUCT).hexdigest(), 1200)
RECORD = JobRecord("a", "delivered", "print", "routine", 0, 9, 5, 5, delivery=DELIVERY)


@pytest.mark.parametrize("freezes", [False, True])
def test_a_client_of_one_site_waits_for_a_product_while_that_site_answers_other_calls(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, freezes: bool
) -> None:
    tries = []

    def send(_: httpx.Client, request: httpx.Request, **how: object) -> httpx.Response:
        is_for_product = request.url.path.endswith("/product")
        tries.extend([request] * is_for_product)
        if (is_for_product and len(tries) < 4) or (freezes and tries):
            raise httpx.ReadTimeout("timed out")
        content = PRODUCT if is_for_product else msgspec.json.encode(RECORD)
        return httpx.Response(200, content=content, request=request)

    monkeypatch.setattr(httpx.Client, "send", send)
    with Client(["http://site"], "token", retry_for_s=0) as client:
        if freezes:
            with pytest.raises(NoAnswer):
                client.fetch_product("a", tmp_path / "a.tif")
        else:
            assert client.fetch_product("a", tmp_path / "a.tif").read_bytes() == PRODUCT


def test_a_client_comes_to_wait_for_as_long_as_the_line_needs_in_one_try(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    waits_s = []

    def send(_: httpx.Client, request: httpx.Request, **how: object) -> httpx.Response:
        if not request.url.path.endswith("/product"):
            assert request.extensions["timeout"]["read"] == 10
            return httpx.Response(200, content=msgspec.json.encode(RECORD), request=request)
        waits_s.append(request.extensions["timeout"]["read"])
        assert len(waits_s) < 10
        if waits_s[-1] < 161:
            raise httpx.ReadTimeout("timed out")
        return httpx.Response(200, content=PRODUCT, request=request)

    monkeypatch.setattr(httpx.Client, "send", send)
    with Client(["http://site"], "token", retry_for_s=0) as client:
        assert client.fetch_product("a", tmp_path / "a.tif").read_bytes() == PRODUCT
    assert waits_s[0] == 10


def test_a_download_that_has_stalled_spoils_no_other_of_the_same_product(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path, meanwhile = tmp_path / "a.tif", []

    def stalling() -> Iterator[bytes]:
        meanwhile.append(client.fetch_product("a", path).read_bytes())
        yield PRODUCT[4:]

    def cut_short() -> Iterator[bytes]:
        yield PRODUCT[:4]
        raise httpx.ReadError("cut")

    def send(_: httpx.Client, request: httpx.Request, **how: object) -> httpx.Response:
        if not request.url.path.endswith("/product"):
            return httpx.Response(200, content=msgspec.json.encode(RECORD), request=request)
        start = int(request.headers.get("Range", "bytes=0-")[6:-1])
        return httpx.Response(206 if start else 200, content=next(bodies, PRODUCT[start:]), request=request)

    bodies = iter([cut_short(), stalling()])
    monkeypatch.setattr(httpx.Client, "send", send)
    with Client(["http://site"], "token") as client:
        assert [client.fetch_product("a", path).read_bytes(), *meanwhile] == [PRODUCT] * 2
    assert list(tmp_path.iterdir()) == [path]
