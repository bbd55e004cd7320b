"""The port `ObjectStore`, on any server that speaks S3.

- The keys come only from the file that the fleet file names, which is read for each call so that they can be renewed.
  The library is always handed them, so it never looks in the environment or asks a metadata service.
- A server's errors may repeat the keys, so only the kind of an error leaves this module.
- Each object has its SHA-256 in its metadata. One that does not match counts as absent.
"""

import asyncio
import configparser
import hashlib
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import timedelta
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from obstore.exceptions import BaseError
from obstore.store import S3Store

from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.product_store import ProductStoreSettings
from overfly.model.timeouts import CALL_WALL_S, HUNG_WALL_S

if TYPE_CHECKING:
    from obstore.store import S3Credential

T = TypeVar("T")
_CHECKSUM = "sha256"


class S3ObjectStore:
    def __init__(self, settings: ProductStoreSettings) -> None:
        self._settings, self.url = settings, settings.url
        self._calls: set[asyncio.Task[None]] = set()

    def put(self, name: str, data: bytes) -> Future[None]:
        async def put(store: S3Store) -> None:
            await store.put_async(
                name, data, attributes={_CHECKSUM: await _sha256(data)}, use_multipart=False
            )

        return self._call(put)

    def get(self, name: str) -> Future[bytes | None]:
        async def get(store: S3Store) -> bytes | None:
            try:
                found = await store.get_async(name)
            except FileNotFoundError:
                return None
            checksum, data = found.attributes.get(_CHECKSUM), bytes(await found.bytes_async())
            return data if await _sha256(data) == checksum else None

        return self._call(get)

    def delete(self, name: str) -> Future[None]:
        async def delete(store: S3Store) -> None:
            with suppress(FileNotFoundError):
                await store.delete_async(name)

        return self._call(delete)

    def _call(self, call: Callable[[S3Store], Awaitable[T]]) -> Future[T]:
        result, soon = Future[T](), asyncio.get_running_loop().call_soon

        async def run() -> None:
            try:
                soon(result.resolve, await call(_client(self._settings, *_keys_in(self._settings.keys_file))))
            except Unavailable as error:
                soon(result.fail, error)
            except (BaseError, OSError, ValueError) as error:
                soon(result.fail, Unavailable(f"the object store {self.url} fails ({type(error).__name__})"))

        self._calls.add(task := asyncio.create_task(run()))
        task.add_done_callback(self._calls.discard)
        return result


async def _sha256(data: bytes) -> str:
    return (await asyncio.to_thread(hashlib.sha256, data)).hexdigest()


def _keys_in(file: str) -> tuple[str, str, str]:
    profiles = configparser.ConfigParser(interpolation=None)
    with suppress(OSError, ValueError, KeyError, configparser.Error):
        profiles.read_string(Path(file).read_text("ascii"))
        own = profiles["default"]
        keys = own["aws_access_key_id"], own["aws_secret_access_key"], own.get("aws_session_token", "")
        if "".join(keys).isprintable():
            return keys
    raise Unavailable(
        f"{file} must be readable, and have `aws_access_key_id` and `aws_secret_access_key` under [default]"
    )


@lru_cache(maxsize=1)
def _client(settings: ProductStoreSettings, key_id: str, secret: str, token: str) -> S3Store:
    def keys() -> "S3Credential":
        return {
            "access_key_id": key_id,
            "secret_access_key": secret,
            "token": token or None,
            "expires_at": None,
        }

    return S3Store(
        settings.bucket,
        prefix=settings.prefix or None,
        endpoint=settings.endpoint,
        region=settings.region,
        virtual_hosted_style_request=False,
        client_options={
            "allow_http": True,
            "connect_timeout": timedelta(seconds=CALL_WALL_S),
            "timeout": timedelta(seconds=HUNG_WALL_S),
        },
        retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=CALL_WALL_S)},
        credential_provider=keys,
    )
