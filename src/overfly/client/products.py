"""The calls that download products."""

import fcntl
import hashlib
import json
import os
import time
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from datetime import UTC, datetime
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple
from urllib.parse import quote

import httpx

from overfly.client.connection import AnyPath
from overfly.client.jobs import FleetFacts, JobCalls, job_path
from overfly.model.errors import (
    InputError,
    NoAnswer,
    NotFound,
    Refused,
)
from overfly.model.inputs.own_files import PRODUCT_SIGNS, is_foreign
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Job, JobRecord
from overfly.model.jobs.job_format import GEOJSON, GEOTIFF, product_file, product_type
from overfly.orders.recipes import DEFAULT_TERMS, Terms

PRODUCT_SUFFIXES = (".tif", ".tiff", ".geojson")
"""A download to a path with one of these goes to that file, and any other to a folder."""
_PRODUCT_WAIT_S = 3600
"""How long a site that answers other calls may take to begin sending a product."""
_PATIENCE_GROWTH = 4
"""How many times longer each round of tries waits for a product than the last."""


class Files(NamedTuple):
    """The files that a download writes."""

    product: Path
    quicklook: Path
    stac: Path


def files_for(key: str, to: AnyPath, media_type: str = GEOTIFF) -> Files:
    """Return the paths that `Client.download` would write for job `key`, and create their folder.

    Raises `InputError` if the folder cannot be made, or if a file of another kind would be overwritten.
    """
    to = Path(to)
    product = to if to.suffix in PRODUCT_SUFFIXES else to / product_file(key, media_type)
    if (product.suffix == ".geojson") != (media_type == GEOJSON):
        product = product.with_suffix(Path(product_file(key, media_type)).suffix)
    files = Files(product, product.with_suffix(".png"), product.with_suffix(".json"))
    try:
        product.parent.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(
            f"{product.parent}: cannot be made a folder ({error.strerror}); name another"
        ) from None
    # An area or a job file is often named after the key, as the STAC item is.
    if os.path.lexists(files.stac) and not _is_own_item(files.stac):
        raise InputError(f"{files.stac}: the STAC item would overwrite it; download to another folder")
    is_named, is_others = (
        product == to and media_type == GEOTIFF,
        is_foreign(product, PRODUCT_SIGNS[media_type]),
    )
    if is_others and not is_named:
        raise InputError(f"{product}: the product would overwrite it; download to another folder")
    if files.quicklook.exists() and not ((product.exists() and not is_others) or files.stac.exists()):
        raise InputError(f"{files.quicklook}: the quick look would overwrite it; download to another folder")
    return files


def _is_own_item(path: Path) -> bool:
    """Return whether the file is a STAC item of Overfly's. A user's file may merely have such items within it."""
    try:
        return isinstance(json.loads(path.read_bytes())["properties"]["overfly:attempts"], dict)
    except (OSError, ValueError, LookupError, TypeError, RecursionError):
        return False


class ProductCalls(JobCalls):
    def product(self, key: str) -> bytes:
        """Return the product's bytes, checked against the checksum that ground control accepted."""
        with TemporaryDirectory() as folder:
            return self.fetch_product(key, Path(folder, "product.tif")).read_bytes()

    def download(self, key: str, to: AnyPath) -> Files:
        """Download a product, its quick look and its STAC item.

        `to` is a folder, or the product's file, beside which the other two go. An interrupted download is resumed.
        """
        with self._fetched(key, files_for(key, to).product) as fetched:
            with fetched.open("rb") as product:
                files = files_for(key, to, product_type(product.read(1)))
            fetched.replace(files.product)
        write_whole(files.quicklook, self._read_product(key, "quicklook").content)
        item = self._read_product(key, "stac").json()
        for name, file in (("product", files.product), ("quicklook", files.quicklook)):
            item["assets"][name]["href"] = f"./{quote(file.name)}"
        write_whole(files.stac, json.dumps(item, indent=2).encode() + b"\n")
        return files

    def since(self, earlier: datetime | str, terms: Terms = DEFAULT_TERMS) -> Terms:
        """Return `terms` with which a "change" goes back to a time, or to the product with that key.

        The product may have been deleted, or have expired. Each pixel goes back to the capture that the product shows
        of it. There is no data where captures overlap and the ground changed between them. An order with these terms
        raises `InputError` if two captures of the same ground are over a day apart.
        """
        from overfly.orders import baselines  # loads GEOS, which most calls can do without

        if not isinstance(earlier, str):
            epoch = self._ask(FleetFacts, "GET", "/v1/fleet").epoch
            return terms.since_time((earlier.replace(tzinfo=earlier.tzinfo or UTC) - epoch).total_seconds())
        try:
            history = self._ask(JobHistory, "GET", f"{job_path(earlier)}/history?or_captures=true")
        except Refused:  # A restore may have brought back only its record.
            record = self._ask(JobRecord, "GET", job_path(earlier))
            if not (record.delivery and record.delivery.captures):
                raise
            history = JobHistory(record, Job(earlier, ()), (), (), ())
        if history.record.delivery is None:
            raise Refused(f"job {earlier!r} has no product to compare with: it is {history.record.status}")
        if history.job.product_steps and not history.record.delivery.captures:
            history = self._ask(JobHistory, "GET", f"{job_path(earlier)}/history?only_captures=true")
        return terms.since(baselines.tiles_in(history))

    def fetch_product(self, key: str, path: AnyPath) -> Path:
        """Download the product of job `key` to `path`, without its quick look or STAC item, and return `path`.

        The bytes go to a temporary file, which is renamed to `path` only once it matches the product's checksum.
        """
        with self._fetched(key, Path(path)) as fetched:
            return fetched.replace(path)

    def _is_product(self, key: str, path: Path) -> bool:
        """Return whether `path` holds the product of job `key`, which the fleet may have no longer."""
        delivery = self.status(key).delivery if path.is_file() else None
        return delivery is not None and _sha256(path) == delivery.sha256

    @contextmanager
    def _fetched(self, key: str, path: Path) -> Iterator[Path]:
        """Yield a file that holds the product of job `key`: `path` if that has it already, or else one beside it."""
        job = self.status(key)
        if job.delivery is None:
            raise NotFound(f"job {key!r} has no product: it is {job.status}")
        if _sha256(path) == (sha256 := job.delivery.sha256):
            yield path
        else:
            with _own_part(path, sha256) as part:
                self._complete(key, part, sha256)
                yield part

    def _complete(self, key: str, part: Path, sha256: str) -> None:
        tries, max_bytes, is_whole = 0, 0, _sha256(part) == sha256
        while not is_whole:
            if tries > len(self._urls):
                raise NoAnswer(
                    f"no site sent a product of {key!r} that matches its checksum; try again later"
                )
            ended = self._extend(key, part)
            if not (is_whole := _sha256(part) == sha256):
                self._move_on()
                if ended:
                    os.truncate(part, 0)
            tries = 0 if _size(part) > max_bytes else tries + 1
            max_bytes = max(max_bytes, _size(part))

    def _extend(self, key: str, part: Path) -> bool:
        """Download the product's missing bytes into the partial file `part`. Return False if the response broke off."""
        rest = {"Range": f"bytes={_size(part)}-"} if _size(part) else {}
        with closing(self._read_product(key, "product", stream=True, headers=rest)) as response:
            if response.status_code == 416:
                return True
            try:
                with part.open("ab" if response.status_code == 206 else "wb") as file:
                    file.writelines(response.iter_bytes())
            except httpx.RequestError:
                return False
        return True

    def _read_product(
        self, key: str, view: str, *, stream: bool = False, headers: Mapping[str, str] | None = None
    ) -> httpx.Response:
        """Ask for a product, or for a `view` that is made from it.

        A site is silent while it fetches the product over a limited line, and each try takes all of the time that the
        line needs. So the tries wait ever longer, and timeouts end them only if no site answers for the job either.
        """
        give_up_s, read_s = time.monotonic() + _PRODUCT_WAIT_S, self._timeout_s
        while True:
            try:
                return self._call(
                    "GET", f"{job_path(key)}/{view}", stream=stream, headers=headers, read_s=read_s
                )
            except NoAnswer as error:
                if not isinstance(error.__cause__, httpx.ReadTimeout) or time.monotonic() > give_up_s:
                    raise
            self.status(key)
            read_s = min(_PATIENCE_GROWTH * read_s, _PRODUCT_WAIT_S)


@contextmanager
def _own_part(path: Path, sha256: str) -> Iterator[Path]:
    """Yield a partial file beside `path` that no other download is using. Only the first is kept to be resumed."""
    for number in count():
        part = path.with_name(f".{sha256[:16]}{f'-{number}' * bool(number)}.part")
        with part.open("ab") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                continue
            except OSError:
                pass  # Some network file systems have no locks.
            if not _is_at(file.fileno(), part):
                continue  # Its last holder has just given it the product's name.
            try:
                yield part
            finally:
                if _is_at(file.fileno(), part) and (number or not _size(part)):
                    part.unlink()
            return


def write_whole(path: Path, data: bytes) -> None:
    with _own_part(path, hashlib.sha256(data).hexdigest()) as part:
        part.write_bytes(data)
        part.replace(path)


def _is_at(descriptor: int, path: Path) -> bool:
    with suppress(FileNotFoundError):
        return os.path.samestat(os.fstat(descriptor), path.stat())
    return False


def _size(file: Path) -> int:
    return file.stat().st_size if file.exists() else 0


def _sha256(file: Path) -> str | None:
    if not file.is_file():
        return None
    with file.open("rb") as opened:
        return hashlib.file_digest(opened, "sha256").hexdigest()
