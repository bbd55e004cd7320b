"""A real S3 server on loopback: SeaweedFS, which `.ci/run` installs. Without it, the tests that need it are skipped."""

import json
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import httpx
import pytest
from obstore.exceptions import BaseError
from obstore.store import S3Store

from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.runtime.node.object_store import _client
from tests.cluster.fleets import eventually

KEY_ID, SECRET = "the-key-id-of-the-test", "the-secret-of-the-test"
_PORTS = [f"{part}.port{kind}" for part in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")]


class Server(NamedTuple):
    process: "subprocess.Popen[bytes]"
    settings: ProductStoreSettings
    store: S3Store

    def names(self) -> list[str]:
        """Return the names of the products' objects."""
        return [name for name in self._all_names() if not name.endswith(".json")]

    def names_outside_bin(self) -> list[str]:
        every = self._all_names()
        return [name for name in self.names() if f"{name.replace('/', '/bin/')}.json" not in every]

    def _all_names(self) -> list[str]:
        return [found["path"] for found in self.store.list().collect()]


def write_keys(file: str, secret: str = SECRET) -> None:
    Path(file).write_text(f"[default]\naws_access_key_id = {KEY_ID}\naws_secret_access_key = {secret}\n")


@contextmanager
def s3_server() -> Iterator[Server]:
    if (weed := shutil.which("weed")) is None:
        pytest.skip("needs `weed`, of SeaweedFS")
    with ExitStack() as held, pytest.MonkeyPatch.context() as patch:
        patch.setenv("no_proxy", "127.0.0.1")
        folder, ports = Path(held.enter_context(tempfile.TemporaryDirectory())), dict[str, int]()
        for (
            name
        ) in _PORTS:  # Each stays bound, so that no other test is given it, and the server binds it too.
            (reserved := held.enter_context(socket.socket())).setsockopt(
                socket.SOL_SOCKET, socket.SO_REUSEADDR, 1
            )
            reserved.bind(("127.0.0.1", 0))
            ports[name] = reserved.getsockname()[1]
        user = {
            "name": "overfly",
            "credentials": [{"accessKey": KEY_ID, "secretKey": SECRET}],
            "actions": ["Admin"],
        }
        (folder / "s3.json").write_text(json.dumps({"identities": [user]}))
        options = ports | {
            "dir": folder,
            "ip": "127.0.0.1",
            "master.telemetry": "false",
            "master.volumeSizeLimitMB": 64,
            "volume.minFreeSpace": 0,
            "filer.localSocket": folder / "filer.sock",
            "s3": "true",
            "s3.config": folder / "s3.json",
            "s3.localSocket": folder / "s3.sock",
            "s3.port.iceberg": 0,
        }
        command = [weed, "server", *(f"-{name}={value}" for name, value in options.items())]
        process = held.enter_context(
            subprocess.Popen(
                command, cwd=folder, env={}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
        )
        held.callback(process.kill)
        settings = ProductStoreSettings(
            f"http://127.0.0.1:{ports['s3.port']}", "products", str(folder / "keys"), "ours"
        )
        write_keys(settings.keys_file)
        store = _client(settings, KEY_ID, SECRET, "")

        def has_bucket() -> bool:
            assert process.poll() is None
            with suppress(httpx.HTTPError, BaseError, FileNotFoundError):
                httpx.post(f"http://127.0.0.1:{ports['filer.port']}/buckets/products/", trust_env=False)
                store.put("first", b"x")
                store.delete("first")
                return True
            return False

        eventually(has_bucket)
        yield Server(process, settings, store)
