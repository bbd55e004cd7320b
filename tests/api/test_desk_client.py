"""The commands for orders and webhooks, before a site that is only a function."""

from collections.abc import Callable
from pathlib import Path
from unittest.mock import Mock

import httpx
import msgspec
import pytest
from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.client import Client, Files, InputError, files_for


def run(*words: object) -> None:
    result = CliRunner().invoke(app, [*map(str, words), "--url", "http://127.0.0.1:1", "--token", "secret"])
    assert result.exit_code == 0, result.output


@pytest.mark.parametrize(("command", "left"), [(("allow", "c"), {"b", "c"}), (("forbid", "b"), set())])
def test_a_change_of_destinations_undoes_no_other_operator_s(
    monkeypatch: pytest.MonkeyPatch, command: tuple[str, str], left: set[str]
) -> None:
    versions = [["a", "b"]]

    def site(_: object, request: httpx.Request) -> httpx.Response:
        if request.method == "PUT":
            if request.headers["If-Match"] != str(len(versions)):
                return httpx.Response(412, json={"reason": "outdated"})
            versions.append(msgspec.json.decode(request.content)["origins"])
        answer = httpx.Response(200, json={"origins": versions[-1]}, headers={"ETag": str(len(versions))})
        if len(versions) == 1:  # Just after the first read, another operator forbids one.
            versions.append(["b"])
        return answer

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", site)
    run("webhook", *command)
    assert set(versions[-1]) == left


@pytest.fixture
def order_of(monkeypatch: pytest.MonkeyPatch) -> Callable[[int], Mock]:
    def download(_: Client, key: str, to: Path) -> Files:
        (files := files_for(key, to)).product.write_text(key)
        return files

    def make(count: int) -> Mock:
        order = Mock(parts=[Mock(job=f"part-{number}", status="delivered") for number in range(count)])
        monkeypatch.setattr(Client, "order_status", lambda *_: order)
        return order

    monkeypatch.setattr(Client, "download", download)
    return make


@pytest.mark.parametrize(("count", "pattern"), [(1, "flood.tif"), (3, "flood/*.tif")])
def test_no_part_overwrites_another_if_a_file_is_named(
    order_of: Callable[[int], Mock], tmp_path: Path, count: int, pattern: str
) -> None:
    order = order_of(count)
    run("orders", "download", "flood", "-o", tmp_path / "flood.tif")
    assert {path.read_text() for path in tmp_path.glob(pattern)} == {part.job for part in order.parts}


def test_several_parts_are_not_downloaded_to_one_file(
    order_of: Callable[[int], Mock], tmp_path: Path
) -> None:
    with Client(["http://127.0.0.1:1"], "secret") as client, pytest.raises(InputError, match="name a folder"):
        client.download_parts(order_of(2).parts, tmp_path / "flood.tif")
