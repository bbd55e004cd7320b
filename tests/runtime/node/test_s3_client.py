"""Where the client of the object store sends its calls, and what it makes of the answers."""

import asyncio
from pathlib import Path

import pytest

from overfly.aio.bridge import awaited
from overfly.model.errors import Unavailable
from overfly.runtime.node import object_store
from overfly.runtime.node.object_store import S3ObjectStore
from tests.plain_s3 import PlainServer, plain_server
from tests.s3 import write_keys


def call(server: PlainServer, method: str, *given: object) -> object:
    async def ask() -> object:
        return await awaited(getattr(S3ObjectStore(server.settings), method)(*given))

    return asyncio.run(ask())


@pytest.mark.parametrize("variable", ["AWS_ENDPOINT_URL_S3", "HTTP_PROXY"])
def test_no_variable_sends_an_object_elsewhere(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, variable: str
) -> None:
    with plain_server(tmp_path) as named, plain_server(tmp_path) as other:
        with monkeypatch.context() as patch:
            patch.setenv(variable, other.settings.endpoint)
            call(named, "put", "a", b"bytes")
        assert (named.objects, other.objects) == ({"a": b"bytes"}, {})


def test_a_deletion_needs_no_bulk_call(tmp_path: Path) -> None:
    with plain_server(tmp_path) as server:
        call(server, "put", "a", b"bytes")
        for _ in range(2):
            call(server, "delete", "a")
        assert server.objects == {} and call(server, "get", "a") is None


@pytest.mark.parametrize("method", ["get", "delete"])
@pytest.mark.parametrize("body", [b"404 page not found", b"<Error><Code>NoSuchBucket</Code></Error>"])
def test_a_404_that_is_not_about_the_object_is_no_answer(tmp_path: Path, method: str, body: bytes) -> None:
    with plain_server(tmp_path) as server:
        server.not_found = body
        with pytest.raises(Unavailable):
            call(server, method, "a")


@pytest.mark.parametrize(
    ("body", "told"),
    [
        ("<Error><Code>NoSuchBucket</Code><Message>{secret}</Message></Error>", "NoSuchBucket"),
        ("<Error><Code>XMinioS3Fault</Code></Error>", "XMinioS3Fault"),
        ("<Error><Code>{secret}</Code></Error>", "HTTP 404"),
        ("no page for {secret}", "HTTP 404"),
    ],
)
def test_an_error_tells_its_code_and_no_key(tmp_path: Path, body: str, told: str) -> None:
    with plain_server(tmp_path) as server:
        write_keys(server.settings.keys_file, "HushHush")
        server.not_found = body.format(secret="HushHush").encode()
        with pytest.raises(Unavailable, match=told) as failure:
            call(server, "get", "a")
        assert "Hush" not in str(failure.value)


def test_a_read_from_a_silent_server_has_its_own_timeout(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(object_store, "FROZEN_WALL_S", 0.1, raising=False)
    with plain_server(tmp_path) as server:
        server.is_awake.clear()
        with pytest.raises(Unavailable):
            call(server, "get", "a")
