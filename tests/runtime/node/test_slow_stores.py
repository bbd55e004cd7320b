"""An object store behind a narrow link. The time after which a call counts as hung is made very short."""

import asyncio
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from overfly.aio.bridge import awaited
from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.runtime.node import object_store


class Slow(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self._begin(5)
        for _ in range(5):
            time.sleep(0.05)
            self.wfile.write(b"x")

    def do_PUT(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        time.sleep(0.25)
        self._begin(0)

    def _begin(self, length: int) -> None:
        self.send_response(200)
        self.send_header("Content-Length", str(length))
        self.send_header("ETag", '"1"')
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


@pytest.fixture
def store(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[object_store.S3ObjectStore]:
    monkeypatch.setattr(object_store, "HUNG_WALL_S", 0.05)
    monkeypatch.setattr(object_store, "_BYTES_WHILE_HUNG", 1, raising=False)
    (keys := tmp_path / "keys").write_text("[default]\naws_access_key_id = a\naws_secret_access_key = b\n")
    with ThreadingHTTPServer(("127.0.0.1", 0), Slow) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        endpoint = f"http://127.0.0.1:{server.server_port}"
        yield object_store.S3ObjectStore(
            ProductStoreSettings(endpoint=endpoint, bucket="bucket", keys_file=str(keys))
        )
        server.shutdown()


def test_a_slow_read_that_keeps_flowing_is_not_given_up(store: object_store.S3ObjectStore) -> None:
    async def read() -> bytes | None:
        return await awaited(store.get("part"))

    assert asyncio.run(read()) == b"xxxxx"


def test_a_large_upload_gets_time_for_its_size(store: object_store.S3ObjectStore) -> None:
    async def upload() -> bool:
        await awaited(store.put("part", bytes(1000)))
        return True

    assert asyncio.run(upload())
