"""The least of an S3 server, on loopback: it gets, puts and deletes single objects, and checks no signature."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.model.timeouts import PATIENCE_WALL_S


class PlainServer(ThreadingHTTPServer):
    def __init__(self, keys: Path) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.settings = ProductStoreSettings(f"http://127.0.0.1:{self.server_port}", "bucket", str(keys))
        self.objects: dict[str, bytes] = {}
        self.not_found = b"<Error><Code>NoSuchKey</Code></Error>"
        self.is_awake = threading.Event()
        self.is_awake.set()


class _Handler(BaseHTTPRequestHandler):
    server: PlainServer

    def serve(self) -> None:
        self.server.is_awake.wait(PATIENCE_WALL_S)
        objects, name = self.server.objects, self.path.partition("/bucket/")[2]
        given = self.rfile.read(int(self.headers.get("content-length", 0)))
        if self.command == "PUT":
            objects[name] = given
        code, body = (200, objects[name]) if name in objects else (404, self.server.not_found)
        if self.command == "DELETE":
            objects.pop(name, None)
        with suppress(ConnectionError):
            self.send_response(code)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("ETag", '"tag"')
            self.end_headers()
            self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = do_POST = serve

    def log_message(self, *_: object) -> None:
        pass


@contextmanager
def plain_server(folder: Path) -> Iterator[PlainServer]:
    """Serve, with none of the machine's own settings for AWS or proxies in the environment."""
    (keys := folder / "keys").write_text(
        "[default]\naws_access_key_id = id\naws_secret_access_key = secret\n"
    )
    with PlainServer(keys) as server, pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith("AWS_") or "proxy" in name.lower()]:
            patch.delenv(name)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield server
        finally:
            server.is_awake.set()
            server.shutdown()
