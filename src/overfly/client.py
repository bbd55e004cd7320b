"""A Python client for the HTTP API of a running fleet.

    with Client.from_folder("fleet-data") as client:
        job = client.wait(client.order("mosaic", shapely.box(23.6, 37.92, 23.66, 37.96)).key)
        client.download(job.key, "out")

Any control site can answer any call, and every call is safe to repeat. So the client stays with a site that
answers, and moves to the next after a timeout or a 503. It gives up after `retry_for_s`, but waits longer for a
product that a site must first fetch from another. A try that it has given up undoes nothing, even behind a proxy: it
confirms that it is still waiting for a change to a job, and names the version that an operator's change is for.
"""

import fcntl
import hashlib
import json
import math
import os
import random
import ssl
import time
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from datetime import UTC, datetime
from itertools import count
from os import PathLike
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple, NoReturn, Self, TypeVar
from urllib.parse import quote, urlencode

import httpx
import msgspec
from msgspec.structs import asdict, replace

from overfly.model.backup import BackupTaken, SavedJob, Snapshot
from overfly.model.codec import decode_json
from overfly.model.confirming import HEADER, MAX_QUESTIONS, QUESTION, WAITED, confirming
from overfly.model.decoding import UNDECODABLE
from overfly.model.endpoints import ENDPOINTS, Endpoints, held_urls
from overfly.model.errors import (
    NO_SUCH_PAGE,
    InputError,
    NoAnswer,
    NotFound,
    NotRunning,
    Outdated,
    OverflyError,
    Refused,
)
from overfly.model.fields import suggestion
from overfly.model.history import JobHistory
from overfly.model.incident import Incidents
from overfly.model.job import ErrorBody, JobRecord, Quote
from overfly.model.job_format import GEOJSON, GEOTIFF, job_to_json, product_file, product_type
from overfly.model.listing import Cursor, Page, Query
from overfly.model.outage import PlannedOutage, PlannedOutages
from overfly.model.own_files import PRODUCT_SIGNS, is_foreign
from overfly.model.pause import AdmissionStatus
from overfly.model.performance import Comparison
from overfly.model.principal import Principal, QuotaChange
from overfly.model.trail import MAX_PER_PAGE, TrailEntry, TrailPage, TrailQuery
from overfly.orders.recipes import DEFAULT_TERMS, TILE_MB, Look, Terms, write_job

T = TypeVar("T")
AnyPath = str | PathLike[str]
_ALL = Query()
_WHOLE_TRAIL = TrailQuery(limit=MAX_PER_PAGE)
_PRODUCT_WAIT_S = 3600
"""How long a site that answers other calls may take to begin sending a product."""
_PATIENCE_GROWTH = 4
"""How many times longer each round of tries waits for a product than the last."""
_FIRST_PAUSE_S, _LAST_PAUSE_S = 0.05, 1.0
"""The pause between two rounds of tries doubles from the one to the other."""
_QUEUE_PATIENCE = 20
_LAST_TRY_S = 1
"""How long a site has to answer once the caller's own time is up."""
_PASSING = (408, 429)
"""The codes below 500 that find no fault with a request, which is sent again. A proxy may give them."""
_UNREACHED = (httpx.ConnectError, httpx.ConnectTimeout)
_NO_LIMIT = (("since_s", -math.inf), ("until_s", math.inf))


class Files(NamedTuple):
    """The files that a download writes."""

    product: Path
    quicklook: Path
    stac: Path


class Update(NamedTuple):
    """A job's record after a change, and the cursor from which to ask for the changes after that."""

    cursor: Cursor
    job: JobRecord


class _FleetFacts(msgspec.Struct):
    """What `GET /v1/fleet` says that an order needs."""

    epoch: datetime
    resolution_m: dict[str, float]


def files_for(key: str, to: AnyPath, media_type: str = GEOTIFF) -> Files:
    """Return the paths that `Client.download` would write for job `key`, and create their folder.

    Raises `InputError` if the folder cannot be made, or if a file of another kind would be overwritten.
    """
    to = Path(to)
    product = to if to.suffix in (".tif", ".tiff", ".geojson") else to / product_file(key, media_type)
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


class _Confirming(httpx.Auth):
    """Confirms to a site that the client is still waiting for a change, for as long as it is."""

    _was_asked = False
    may_repeat = False
    """Whether a try has followed one about which a site had asked, and which may so have been carried out."""

    def auth_flow(self, request: httpx.Request) -> Generator[httpx.Request, httpx.Response, None]:
        questions: list[str] = []
        self.may_repeat = self._was_asked
        while len(questions) < MAX_QUESTIONS:
            request.headers.update(confirming(questions))
            if not _is_question(response := (yield request)):
                return
            self._was_asked = True
            questions.append(response.headers[HEADER])


def _is_question(response: httpx.Response) -> bool:
    return response.status_code == QUESTION and HEADER in response.headers


class Client:
    """A connection to a fleet's control sites, which fails over between them."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        *,
        ca: AnyPath | None = None,
        retry_for_s: float = 30,
        timeout_s: float = 10,
    ) -> None:
        """Set up a client for these URLs.

        `ca` is the fleet's ca.pem; without it, HTTPS trusts what SSL_CERT_FILE names.
        """
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise InputError(
                "give at least one URL of a control site, each starting with http:// or https://"
            )
        if not (token and token.isascii() and token.isprintable()):
            raise InputError("the token is missing or garbled; copy it from endpoints.json")
        self._urls = [url.rstrip("/") for url in urls]
        self._vouching: tuple[Path, ...] = ()
        """The files of which one must be locked, and name a URL, before the token is sent there: see `Endpoints`."""
        self._retry_for_s, self._timeout_s = retry_for_s, timeout_s
        try:
            trust = ssl.create_default_context(cafile=ca) if ca else True
        except (OSError, ValueError) as error:
            raise InputError(
                f"{ca}: {getattr(error, 'strerror', error)}; copy the fleet's ca.pem there"
            ) from None
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {token}"}, timeout=timeout_s, verify=trust
        )

    @classmethod
    def from_folder(cls, data: AnyPath, *, token: str | None = None, retry_for_s: float = 30) -> Self:
        """Return a client for the data folder of `overfly up`, or for the endpoints.json in it."""
        path = Path(data) if Path(data).is_file() else Path(data, ENDPOINTS)
        try:
            endpoints = msgspec.json.decode(path.read_bytes(), type=Endpoints)
        except (OSError, *UNDECODABLE) as error:
            why = error.strerror if isinstance(error, OSError) else error
            raise InputError(f"{path}: {why}; `overfly up --data DIR` writes it once it serves") from None
        ca = path.parent / endpoints.ca if endpoints.ca else None
        # The first site is normally the leader, and requests there slow admission. So it is tried last.
        first, others = endpoints.urls[:1], endpoints.urls[1:]
        urls = random.sample(others, len(others)) + first
        client = cls(urls, token or endpoints.token, ca=ca, retry_for_s=retry_for_s)
        client._vouching = (path.absolute(), Path(endpoints.original)) if endpoints.original else ()
        return client

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._http.close()

    def submit(self, job: object) -> JobRecord:
        """Submit a job, given as decoded JSON. Submitting the same job again returns the same record."""
        return self._ask(JobRecord, "POST", "/v1/jobs", json.dumps(job).encode())

    def order(self, recipe: str, area: object, terms: Terms = DEFAULT_TERMS) -> JobRecord:
        """Order a "mosaic" or a "change" of an area: decoded GeoJSON, a Shapely geometry or a file's path."""
        job = _job(recipe, area, terms)
        try:
            return self.submit(job)
        except NoAnswer as error:  # Under a new key, the same order could be admitted twice.
            raise NoAnswer(
                f"{error} (it may have been admitted: order it again with the key {job['key']!r})"
            ) from error

    def at_resolution(self, resolution_m: float, recipe: str, terms: Terms = DEFAULT_TERMS) -> Terms:
        """Return `terms` with the `tile_mb` that gives this fleet's products of `recipe` pixels of that size."""
        known = self._ask(_FleetFacts, "GET", "/v1/fleet").resolution_m
        if recipe not in known:
            raise InputError(f"this fleet has no recipe {recipe!r}; {suggestion(recipe, known)}")
        if not 0.01 <= resolution_m <= 10_000:
            raise InputError(f"a resolution must be from 0.01 to 10,000 m, not {resolution_m}")
        return replace(terms, tile_mb=TILE_MB * (known[recipe] / resolution_m) ** 2)

    def since(self, earlier: datetime | str, terms: Terms = DEFAULT_TERMS) -> Terms:
        """Return `terms` with which a "change" goes back to a time, or to the capture of the product with that key."""
        captures = []
        if isinstance(earlier, str):
            said = self._read_product(earlier, "stac").json()["properties"]
            earlier, captures = datetime.fromisoformat(said["datetime"]), said.get("overfly:captures", [])
        epoch = self._ask(_FleetFacts, "GET", "/v1/fleet").epoch

        def seconds(time: datetime) -> float:
            return (time.replace(tzinfo=time.tzinfo or UTC) - epoch).total_seconds()

        looks = (
            Look(it["lat"], it["lon"], seconds(datetime.fromisoformat(it["datetime"]))) for it in captures
        )
        return replace(terms, baseline_s=seconds(earlier), earlier=tuple(looks))

    def quote(self, job: object) -> Quote:
        """Do a dry run of `submit`. It reserves nothing, and raises `Refused` if the job does not fit."""
        return self._ask(Quote, "POST", "/v1/quotes", json.dumps(job).encode())

    def quote_order(self, recipe: str, area: object, terms: Terms = DEFAULT_TERMS) -> Quote:
        """Do a dry run of `order`."""
        return self.quote(_job(recipe, area, terms))

    def status(self, key: str) -> JobRecord:
        """Return a job's record. Raises `NotFound` if the job was never admitted."""
        return self._ask(JobRecord, "GET", _path(key))

    def cancel(self, key: str) -> JobRecord:
        """Cancel a job. Raises `Refused` if it has already ended in another way."""
        return self._ask(JobRecord, "DELETE", _path(key))

    def history(self, key: str) -> JobHistory:
        """Return a job's history: its steps, its latest plan, and why the plan changed."""
        return self._ask(JobHistory, "GET", f"{_path(key)}/history")

    def page(self, query: Query = _ALL) -> Page:
        """Return one page of the jobs that match the query."""
        filters = asdict(query) | {"status": sorted(query.statuses), "statuses": None}
        return self._ask(Page, "GET", f"/v1/jobs?{_query_string(**filters)}")

    def jobs(self, query: Query = _ALL) -> Iterator[JobRecord]:
        """Yield the jobs that match the query, newest first, through all pages."""
        while True:
            page = self.page(query)
            yield from page.jobs
            if page.next is None:
                return
            query = replace(query, after=page.next)

    def changes(self, after: Cursor | None = None, *, key: str | None = None) -> Iterator[Update]:
        """Yield each change to a job's record after the cursor `after`, or from now on if that is None.

        `key` limits the changes to one job. If a site fails, the stream resumes at the next site.
        """
        # No generator itself, or "now" would be when the first change is asked for.
        return self._changes(self.page(Query(limit=1)).cursor if after is None else after, key)

    def _changes(self, cursor: Cursor, key: str | None) -> Iterator[Update]:
        while True:
            path = f"/v1/changes?{_query_string(after=cursor, key=key)}"
            with closing(self._call("GET", path, stream=True)) as response:
                try:
                    for event in _whole_events(response.iter_bytes()):
                        if said := event.get(b"id"):
                            cursor = int(said) if said.isdigit() else said.decode()
                        if b"data" in event:
                            yield Update(cursor, decode_json(event[b"data"], JobRecord))
                except httpx.RequestError:
                    self._move_on()

    def wait(
        self,
        key: str,
        *,
        timeout_s: float = math.inf,
        poll_s: float = 0.5,
        on_status: Callable[[JobRecord], None] | None = None,
    ) -> JobRecord:
        """Wait for a job to end, and return its record.

        After `timeout_s` of wall time, return the latest record that a site gave. Only the first record is waited
        for longer, as by `status`.
        """
        give_up_s = time.monotonic() + timeout_s
        job = self.status(key)
        while True:
            if on_status is not None:
                on_status(job)
            left_s = give_up_s - time.monotonic()
            if job.ended or left_s <= 0:
                return job
            time.sleep(min(poll_s, left_s))
            try:
                job = self._ask(JobRecord, "GET", _path(key), until_s=give_up_s)
            except NoAnswer:
                if time.monotonic() < give_up_s:
                    raise
                return job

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
        files.quicklook.write_bytes(self._read_product(key, "quicklook").content)
        item = self._read_product(key, "stac").json()
        for name, file in (("product", files.product), ("quicklook", files.quicklook)):
            item["assets"][name]["href"] = f"./{quote(file.name)}"
        files.stac.write_text(json.dumps(item, indent=2) + "\n")
        return files

    def add_token(self, holder: Principal) -> str:
        """Make a token and return it. Only an operator may manage tokens."""
        return str(self._change("POST", "/v1/tokens", body=msgspec.json.encode(holder)).json()["token"])

    def token_holders(self) -> list[Principal]:
        return self._ask(list[Principal], "GET", "/v1/tokens")

    def change_quota(self, name: str, change: QuotaChange) -> Principal:
        return _decoded(
            Principal,
            self._change("PATCH", "/v1/tokens", f"/{_segment(name)}/quota", msgspec.json.encode(change)),
        )

    def revoke_token(self, name: str) -> None:
        """Revoke a token. Raises `NotFound` if nobody of that name had one."""
        self._delete(
            "/v1/tokens",
            f"/{_segment(name)}",
            list[Principal],
            lambda holders: any(it.name == name for it in holders),
        )

    def trail(self, query: TrailQuery = _WHOLE_TRAIL) -> Iterator[TrailEntry]:
        """Yield the matching entries of the audit trail, newest first, through all pages. This is for operators."""
        while True:
            page = self._ask(TrailPage, "GET", f"/v1/trail?{_query_string(**asdict(query))}")
            yield from page.entries
            if page.next is None:
                return
            query = replace(query, after=page.next)

    def incidents(self, *, node: str | None = None, job: str | None = None, limit: int = 50) -> Incidents:
        """Return the latest incidents, or those about `node` or that set back `job`. An analyst may not."""
        return self._ask(Incidents, "GET", f"/v1/incidents?{_query_string(node=node, job=job, limit=limit)}")

    def performance(self) -> list[Comparison]:
        """Return the declared and the observed figures of each op and kind of link. An analyst may not."""
        return self._ask(list[Comparison], "GET", "/v1/fleet/performance")

    def outages(self) -> PlannedOutages:
        """Return the planned outages that are not over yet. An analyst may not, and only an operator changes them."""
        return self._ask(PlannedOutages, "GET", "/v1/outages")

    def add_outage(self, outage: PlannedOutage) -> None:
        self._change("POST", "/v1/outages", body=msgspec.json.encode(outage))

    def remove_outage(self, node: str, from_s: float | None = None) -> None:
        """Call off the node's outage that starts at `from_s`, or all its outages."""
        if from_s is not None and not math.isfinite(from_s):
            raise InputError(f"from_s: no outage starts at {from_s}; give its start, or none to call off all")

        def is_in(planned: PlannedOutages) -> bool:
            return any(it.node == node and from_s in (None, it.from_s) for it in planned.outages)

        self._delete("/v1/outages", f"?{_query_string(node=node, from_s=from_s)}", PlannedOutages, is_in)

    def admission(self) -> AdmissionStatus:
        """Return whether admission is paused, and by whom and why. An analyst learns that from a refusal."""
        return self._ask(AdmissionStatus, "GET", "/v1/admission")

    def pause_admission(self, reason: str) -> AdmissionStatus:
        """Have the fleet refuse every new job with `reason`. No job is admitted after this returns."""
        return _decoded(
            AdmissionStatus,
            self._change("PUT", "/v1/admission", "/pause", json.dumps({"reason": reason}).encode()),
        )

    def resume_admission(self) -> AdmissionStatus:
        return _decoded(AdmissionStatus, self._change("DELETE", "/v1/admission", "/pause"))

    def accept_loss(self) -> bool:
        """Let a fleet whose job records or archive are lost go on with what is left, and wait until it serves.

        Return False, and change nothing, if nothing is lost. This needs the fleet's first token.
        """
        confirms = _Confirming()
        accepted = bool(self._call("POST", "/v1/records/accept-loss", confirms=confirms).json()["accepted"])
        self.token_holders()
        if accepted or not confirms.may_repeat:
            return accepted
        latest = next(self.trail(TrailQuery(action=("backup_taken", "restored", "loss_accepted"))), None)
        return latest is not None and latest.action == "loss_accepted"

    def snapshot(self) -> Snapshot:
        """Return a snapshot of the job records, for a backup. This needs an operator's token."""
        return self._ask(Snapshot, "GET", "/v1/backup")

    def segment(self, number: int) -> list[SavedJob]:
        """Return the jobs in one segment of the archive, for a backup. This needs an operator's token."""
        return self._ask(list[SavedJob], "GET", f"/v1/backup/segments/{number}")

    def note_backup(self, mission_s: float) -> None:
        """Tell the fleet that a backup of it at `mission_s` has been verified. This needs an operator's token."""
        self._call("POST", "/v1/backup/taken", msgspec.json.encode(BackupTaken(mission_s)))

    def fetch_product(self, key: str, path: AnyPath) -> Path:
        """Download the product of job `key` to `path`, without its quick look or STAC item, and return `path`.

        The bytes go to a temporary file, which is renamed to `path` only once it matches the product's checksum.
        """
        with self._fetched(key, Path(path)) as fetched:
            return fetched.replace(path)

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
                    "GET", f"{_path(key)}/{view}", stream=stream, headers=headers, read_s=read_s
                )
            except NoAnswer as error:
                if not isinstance(error.__cause__, httpx.ReadTimeout) or time.monotonic() > give_up_s:
                    raise
            self.status(key)
            read_s = min(_PATIENCE_GROWTH * read_s, _PRODUCT_WAIT_S)

    def _change(
        self,
        method: str,
        read_at: str,
        rest: str = "",
        body: bytes | None = None,
        on_read: Callable[[httpx.Response], None] = lambda _: None,
    ) -> httpx.Response:
        """Make an operator's change at `read_at` + `rest`, on the version that a read of `read_at` has just given.

        If another change comes between the two, which may be this call's own earlier try, both are done again.
        That uses up none of `retry_for_s` while the version moves on, since the fleet is then answering others.
        """
        outdated, pause_s = None, _FIRST_PAUSE_S
        while True:
            on_read(read := self._call("GET", read_at))
            # A proxy that compresses the answer marks its ETag as weak.
            version = {"If-Match": read.headers["ETag"].removeprefix("W/")} if "ETag" in read.headers else {}
            try:
                return self._call(method, read_at + rest, body, headers=version)
            except Outdated:
                if version == outdated:
                    raise NoAnswer(
                        f"{read.url} keeps giving an old ETag; have the proxy cache nothing"
                    ) from None
                outdated = version
            time.sleep(random.uniform(0, pause_s))
            pause_s = min(2 * pause_s, _LAST_PAUSE_S)

    def _delete(self, read_at: str, rest: str, kind: type[T], is_in: Callable[[T], bool]) -> None:
        """Delete something. A 404 is a success if it was there during this call, as for a try whose answer was lost."""
        seen: list[bool] = []
        try:
            self._change(
                "DELETE", read_at, rest, on_read=lambda read: seen.append(is_in(_decoded(kind, read)))
            )
        except NotFound:
            if not any(seen):
                raise

    def _require_held(self, url: str) -> None:
        if self._vouching and not any(url in held_urls(path) for path in self._vouching):
            raise httpx.ConnectError(
                f"{self._vouching[-1]} shows no running fleet at this URL, so nothing was sent"
            )

    def _move_on(self) -> None:
        self._urls.append(self._urls.pop(0))

    def _ask(
        self, kind: type[T], method: str, path: str, body: bytes | None = None, *, until_s: float = math.inf
    ) -> T:
        """Make a call, and decode its JSON answer as `kind`."""
        return _decoded(kind, self._call(method, path, body, until_s=until_s))

    def _call(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        stream: bool = False,
        headers: Mapping[str, str] | None = None,
        read_s: float | None = None,
        confirms: _Confirming | None = None,
        until_s: float = math.inf,
    ) -> httpx.Response:
        """Send a request to one site after another until one answers, and return the response.

        A 4xx response that finds fault with the request, other than 416, raises the matching error. `NoAnswer` is
        raised if no site answers within `retry_for_s`, or by the monotonic time `until_s`. A site that has taken the
        request may be silent for `read_s`, or else for `timeout_s`. While the sites say that their queue is full, the
        client goes on asking for `_QUEUE_PATIENCE` times as long.
        """
        give_up_s = (first_s := time.monotonic()) + self._retry_for_s
        headers = {**(headers or {}), **({"Content-Type": "application/json"} if body else {})}
        confirms = None if method == "GET" or "If-Match" in headers else confirms or _Confirming()
        pause_s = _FIRST_PAUSE_S
        while True:
            troubles: list[_Trouble] = []
            for _ in self._urls:
                try_s = min(self._timeout_s, max(until_s - time.monotonic(), _LAST_TRY_S))
                timeout = httpx.Timeout(try_s, read=read_s or try_s)
                if (method, path) == ("POST", "/v1/jobs"):
                    headers[WAITED] = f"{time.monotonic() - first_s:.3f}"
                try:
                    self._require_held(self._urls[0])
                    request = self._http.build_request(
                        method, self._urls[0] + path, content=body, headers=headers, timeout=timeout
                    )
                    response = self._http.send(
                        request, stream=stream, auth=confirms or httpx.USE_CLIENT_DEFAULT
                    )
                    if not response.is_success:
                        response.read()
                except (httpx.InvalidURL, UnicodeError) as error:
                    raise InputError(f"{self._urls[0]}: {error}; copy the URL from endpoints.json") from None
                except httpx.RequestError as error:
                    troubles.append(_Trouble(f"{self._urls[0]}: {str(error) or type(error).__name__}", error))
                else:
                    code = response.status_code
                    if code < 500 and code not in _PASSING and not _is_question(response):
                        return _checked(response)
                    complaint = _complaint(response)
                    troubles.append(_Trouble(f"{self._urls[0]}: {complaint.reason}", None))
                    if complaint.limit == "queue":
                        last_s = first_s + _QUEUE_PATIENCE * self._retry_for_s
                        give_up_s, pause_s = min(time.monotonic() + self._retry_for_s, last_s), _LAST_PAUSE_S
                        self._move_on()
                        break  # All sites share the leader's queue.
                self._move_on()
            if (now_s := time.monotonic()) + pause_s > give_up_s or now_s >= until_s:
                _give_up(troubles)
            time.sleep(min(pause_s, until_s - now_s))
            pause_s = min(2 * pause_s, _LAST_PAUSE_S)


class _Trouble(NamedTuple):
    """Why one try got no answer. There is no `error` if the site said so itself."""

    words: str
    error: Exception | None


def _give_up(troubles: Sequence[_Trouble]) -> NoReturn:
    """Raise the `NoAnswer` that a round of tries calls for. A site that was reached says more than one that was not."""
    reached = [trouble for trouble in troubles if not isinstance(trouble.error, _UNREACHED)]
    untrusted = [trouble for trouble in troubles if "CERTIFICATE_VERIFY_FAILED" in trouble.words]
    words, error = (reached or untrusted or troubles)[-1]
    failed = f"no control site could answer ({words})"
    if reached:
        raise NoAnswer(
            f"{failed}; the fleet is running, but it is starting, too busy or short of sites, so try again later"
        ) from error
    if untrusted:
        raise NoAnswer(f"{failed}; name the fleet's ca.pem in SSL_CERT_FILE") from error
    raise NotRunning(f"{failed}; none can be reached: is `overfly up` or `overfly host` running?") from error


def _decoded(kind: type[T], response: httpx.Response) -> T:
    try:
        return decode_json(response.content, kind)
    except msgspec.DecodeError as error:
        raise OverflyError(
            f"{response.url} did not answer as Overfly does ({error}); check the URL"
        ) from None


def _job(recipe: str, area: object, terms: Terms) -> dict[str, object]:
    from overfly.orders.areas import as_geojson  # loads GEOS, which most calls can do without

    return job_to_json(write_job(recipe, as_geojson(area), terms))


def _path(key: str) -> str:
    if not key:
        raise InputError("the key is empty; `overfly list` shows the jobs and their keys")
    return f"/v1/jobs/{_segment(key)}"


def _whole_events(chunks: Iterator[bytes]) -> Iterator[dict[bytes, bytes]]:
    """Yield the fields of each server-sent event. A site may end its stream within one, which is then left out."""
    rest = b""
    for chunk in chunks:
        *events, rest = (rest + chunk).split(b"\n\n")
        for event in events:
            yield dict(line.partition(b": ")[::2] for line in event.split(b"\n"))


def _query_string(**parameters: object) -> str:
    """Encode `parameters` as a URL query, leaving out those that are None or set no limit."""
    given = {
        name: value
        for name, value in parameters.items()
        if value is not None and (name, value) not in _NO_LIMIT
    }
    return urlencode(given, doseq=True, errors="replace")


def _segment(text: str) -> str:
    # Escape dots too, or URL normalisation would remove the segments "." and "..".
    return quote(text, safe="", errors="replace").replace(".", "%2E")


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


def _complaint(response: httpx.Response) -> ErrorBody:
    try:
        return decode_json(response.content, ErrorBody)
    except msgspec.DecodeError:
        return ErrorBody(_in_words(response))


def _in_words(response: httpx.Response) -> str:
    """Return what stands for the reason of an answer that is not Overfly's own."""
    return f"HTTP {response.status_code} {response.reason_phrase}"


def _checked(response: httpx.Response) -> httpx.Response:
    if response.is_success or response.status_code == 416:
        return response
    complaint = _complaint(response)
    match response.status_code:
        case 401:
            raise InputError("the token was not accepted; use the one in this fleet's endpoints.json")
        case 404 if complaint.reason in (NO_SUCH_PAGE, _in_words(response)):
            raise InputError(f"{response.url}: {NO_SUCH_PAGE}; copy the URL from endpoints.json")
        case 404:
            raise NotFound(complaint.reason)
        case 409:
            wait = response.headers.get("Retry-After", "")
            wall_s = int(wait) if wait.isdecimal() else None
            raise Refused(complaint.reason, complaint.earliest_deadline_s, complaint.retry_after_s, wall_s)
        case 412:
            raise Outdated(complaint.reason)
        case _:
            raise InputError(complaint.reason)
