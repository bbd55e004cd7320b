"""The port `ObjectStore`, on any server that speaks S3.

- The keys come only from the file that the fleet file names, which is read for each call so that they can be renewed.
  The library is always handed them, so it never asks a metadata service.
- The fleet file alone says where objects go. The library does not see the environment's settings for AWS or proxies.
- A server's errors may repeat the keys, so only an error's code or kind leaves this module.
- An object is absent only if the server says `NoSuchKey`. Any other 404 may be a proxy's, or be about the bucket.
- A read is given up for standing still, and not for being slow. Many may share one link, and each would begin again.
"""

import asyncio
import configparser
import os
import re
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from obstore.exceptions import BaseError
from obstore.store import S3Store

from overfly.aio.duties import start_duty
from overfly.model.errors import Unavailable
from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.model.future import Future
from overfly.model.timeouts import CALL_WALL_S, FROZEN_WALL_S, HUNG_WALL_S

if TYPE_CHECKING:
    from obstore.store import S3Credential

T = TypeVar("T")
_CODE = re.compile(r"<Code>([A-Za-z][\w.]{0,63})</Code>", re.ASCII)
_STATUS = re.compile(r"status code: (\d{3})\b")
_BYTES_WHILE_HUNG = 8_000_000
"""An upload gets at least `HUNG_WALL_S` for every so many bytes, which is about 1 Mbit/s."""
_LONGEST_WALL_S = 60 * HUNG_WALL_S


class S3ObjectStore:
    def __init__(self, settings: ProductStoreSettings, owner: str = "", places: tuple[str, ...] = ()) -> None:
        self.settings, self.url, self.owner, self.places = settings, settings.url, owner, places

    def another(self, settings: ProductStoreSettings) -> "S3ObjectStore":
        return S3ObjectStore(settings, self.owner, self.places)

    def put(self, name: str, data: bytes) -> Future[None]:
        async def put(store: S3Store) -> None:
            await store.put_async(name, data, use_multipart=False)

        # A server is silent for as long as an upload takes. Sizes are rounded, since each limit takes a client.
        return self._call(put, HUNG_WALL_S * 2 ** (len(data) // _BYTES_WHILE_HUNG).bit_length())

    def get(self, name: str) -> Future[bytes | None]:
        async def get(store: S3Store) -> bytes | None:
            with _unless_absent():
                return bytes(await (await store.get_async(name)).bytes_async())
            return None

        return self._call(get)

    def tag(self, name: str) -> Future[str | None]:
        async def tag(store: S3Store) -> str | None:
            with suppress(FileNotFoundError):
                found = await store.head_async(name)
                return f"{found['e_tag']} {found['size']}"
            return None

        return self._call(tag)

    def delete(self, name: str) -> Future[None]:
        async def delete(store: S3Store) -> None:
            with _unless_absent():
                await store.delete_async(name)

        return self._call(delete)

    def _call(
        self, call: Callable[[S3Store], Awaitable[T]], silence_wall_s: float = FROZEN_WALL_S
    ) -> Future[T]:
        result, soon = Future[T](), asyncio.get_running_loop().call_soon

        async def run() -> None:
            keys = "", "", ""
            try:
                keys = _keys_in(self.settings.keys_file)
                soon(result.resolve, await call(_client(self.settings, *keys, silence_wall_s)))
            except Unavailable as error:
                soon(result.fail, error)
            except (BaseError, OSError, ValueError) as error:
                soon(result.fail, Unavailable(f"the object store {self.url} fails ({_kind_of(error, keys)})"))

        start_duty(run())
        return result


def _kind_of(error: Exception, keys: Iterable[str]) -> str:
    """Return S3's code for an error, or else its HTTP status, or else its type."""
    text = str(error)
    if (code := _CODE.search(text)) and not any(key and key in code[1] for key in keys):
        return code[1]
    return f"HTTP {status[1]}" if (status := _STATUS.search(text)) else type(error).__name__


@contextmanager
def _unless_absent() -> Iterator[None]:
    try:
        yield
    except FileNotFoundError as error:
        if "<Code>NoSuchKey</Code>" not in str(error):
            raise


@contextmanager
def _without_settings_in_environment() -> Iterator[None]:
    names = [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]
    hidden = {name: os.environ.pop(name) for name in names}
    try:
        yield
    finally:
        os.environ.update(hidden)


def _keys_in(file: str) -> tuple[str, str, str]:
    profiles = configparser.ConfigParser(interpolation=None)
    with suppress(OSError, ValueError, KeyError, configparser.Error):
        profiles.read_string(Path(file).read_text("utf-8-sig", errors="replace"))
        own = profiles["default"]
        keys = own["aws_access_key_id"], own["aws_secret_access_key"], own.get("aws_session_token", "")
        if all(key.isascii() and key.isprintable() for key in keys):
            return keys
    raise Unavailable(
        f"{file} must be readable, and have `aws_access_key_id` and `aws_secret_access_key` under [default]"
    )


@lru_cache(maxsize=16)
@_without_settings_in_environment()
def _client(
    settings: ProductStoreSettings,
    key_id: str,
    secret: str,
    token: str,
    silence_wall_s: float = FROZEN_WALL_S,
) -> S3Store:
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
        disable_bulk_delete=True,
        client_options={
            "allow_http": True,
            "connect_timeout": timedelta(seconds=CALL_WALL_S),
            "read_timeout": timedelta(seconds=silence_wall_s),
            "timeout": timedelta(seconds=max(silence_wall_s, _LONGEST_WALL_S)),
        },
        retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=CALL_WALL_S)},
        credential_provider=keys,
    )
