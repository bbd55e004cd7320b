"""Sends a call to one control site after another, until one answers."""

import math
import random
import re
import time
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from os import PathLike
from pathlib import Path
from typing import NamedTuple, NoReturn, Self, TypeVar
from urllib.parse import quote, urlencode

import httpx
import msgspec

from overfly.client.transport import http_client
from overfly.model.calls.confirming import HEADER, MAX_QUESTIONS, QUESTION, WAITED, confirming
from overfly.model.calls.endpoints import ENDPOINTS, Endpoints, held_endpoints
from overfly.model.calls.sessions import RUN, Session, are_of_one_fleet
from overfly.model.codec import decode_json
from overfly.model.errors import (
    NO_SUCH_PAGE,
    Forbidden,
    Gone,
    InputError,
    NoAnswer,
    NoSuchJob,
    NotFound,
    NotRunning,
    Outdated,
    OverflyError,
    Refused,
)
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.jobs.job import ErrorBody

T = TypeVar("T")
AnyPath = str | PathLike[str]
_FIRST_PAUSE_S, _LAST_PAUSE_S = 0.05, 1.0
"""The pause between two rounds of tries doubles from the one to the other."""
_QUEUE_PATIENCE = 20
_LAST_TRY_S = 1
"""How long a site has to answer once the caller's own time is up."""
_PASSING = (408, 429)
"""The codes below 500 that find no fault with a request, which is sent again. A proxy may give them."""
_UNREACHED = (httpx.ConnectError, httpx.ConnectTimeout, httpx.ProxyError)
_JOB = re.compile(rb"/v1/jobs/[^/]+$")
_NO_LIMIT = (("since_s", -math.inf), ("until_s", math.inf))


class Confirming(httpx.Auth):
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


class Connection:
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

        HTTPS trusts `ca`, which is the fleet's ca.pem, and what OVERFLY_API_CA names. Without `ca`, it trusts what
        SSL_CERT_FILE names, or else the public authorities.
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
        self._token_file: Path | None = None
        """The file from which the token has come, and in which each start of the fleet issues another."""
        self._token, self._run = token, ""
        self._retry_for_s, self._timeout_s = retry_for_s, timeout_s
        self._http = http_client(self._urls, ca, timeout_s)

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
        client._token_file = None if token else path.absolute()
        return client

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._http.close()

    def _change(
        self,
        method: str,
        read_at: str,
        rest: str = "",
        body: bytes | Callable[[httpx.Response], bytes] | None = None,
        on_read: Callable[[httpx.Response], None] = lambda _: None,
    ) -> httpx.Response:
        """Make an operator's change at `read_at` + `rest`, on the version that a read of `read_at` has just given.

        If another change comes between the two, which may be this call's own earlier try, both are done again.
        That uses up none of `retry_for_s` while the version moves on, since the fleet is then answering others.
        A `body` that depends on what is there must be a function of that very read.
        """
        outdated, pause_s = None, _FIRST_PAUSE_S
        while True:
            on_read(read := self._call("GET", read_at))
            # A proxy that compresses the answer marks its ETag as weak.
            version = {"If-Match": read.headers["ETag"].removeprefix("W/")} if "ETag" in read.headers else {}
            try:
                return self._call(
                    method, read_at + rest, body(read) if callable(body) else body, headers=version
                )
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
                "DELETE", read_at, rest, on_read=lambda read: seen.append(is_in(decoded(kind, read)))
            )
        except NotFound:
            if not any(seen):
                raise

    def _require_held(self, url: str) -> None:
        for path in self._vouching:
            if (endpoints := held_endpoints(path)) and url in endpoints.urls:
                self._token = endpoints.token if path == self._token_file else self._token
                return
        if self._vouching:
            raise httpx.ConnectError(
                f"{self._vouching[-1]} shows no running fleet at this URL, so nothing was sent"
            )

    def _send(self, request: httpx.Request, confirms: Confirming | None, *, stream: bool) -> httpx.Response:
        """Send a request, and again if the site answers that its session must be for another run."""

        def send() -> httpx.Response:
            request.headers["Authorization"] = f"Bearer {self._credentials_for(request.url)}"
            return self._http.send(request, stream=stream, auth=confirms or httpx.USE_CLIENT_DEFAULT)

        response = send()
        run = response.headers.get(RUN, "")
        # A restored fleet has the same tokens, and does not know which ports were the original's.
        if run and run.isascii() and are_of_one_fleet(run, self._run or run):
            response.close()
            self._run = run
            return send()
        return response

    def _credentials_for(self, url: httpx.URL) -> str:
        """Return the token if TLS or a file shows who listens at `url`, and otherwise a session."""
        if self._vouching or url.scheme == "https":
            return self._token
        return str(Session.of(self._token.strip().encode(), self._run, str(url.port or "")))

    def _move_on(self) -> None:
        self._urls.append(self._urls.pop(0))

    def _ask(
        self, kind: type[T], method: str, path: str, body: bytes | None = None, *, until_s: float = math.inf
    ) -> T:
        """Make a call, and decode its JSON answer as `kind`."""
        return decoded(kind, self._call(method, path, body, until_s=until_s))

    def _call(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        stream: bool = False,
        headers: Mapping[str, str] | None = None,
        read_s: float | None = None,
        confirms: Confirming | None = None,
        until_s: float = math.inf,
        tried_s: float | None = None,
    ) -> httpx.Response:
        """Send a request to one site after another until one answers, and return the response.

        A 4xx response that finds fault with the request, other than 416, raises the matching error. `NoAnswer` is
        raised if no site answers within `retry_for_s`, or by the monotonic time `until_s`. A site that has taken the
        request may be silent for `read_s`, or else for `timeout_s`. While the sites say that their queue is full, the
        client goes on asking for `_QUEUE_PATIENCE` times as long. `tried_s` is a submission's first try.
        """
        give_up_s = (first_s := time.monotonic()) + self._retry_for_s
        headers = {**({"Content-Type": "application/json"} if body else {}), **(headers or {})}
        confirms = None if method == "GET" else confirms or Confirming()
        pause_s = _FIRST_PAUSE_S
        while True:
            troubles, without_page = list[_Trouble](), list[httpx.URL]()
            for _ in self._urls:
                try_s = min(self._timeout_s, max(until_s - time.monotonic(), _LAST_TRY_S))
                timeout = httpx.Timeout(try_s, read=read_s or try_s)
                if tried_s is not None:
                    headers[WAITED] = f"{time.monotonic() - tried_s:.3f}"
                try:
                    self._require_held(self._urls[0])
                    request = self._http.build_request(
                        method, self._urls[0] + path, content=body, headers=headers, timeout=timeout
                    )
                    response = self._send(request, confirms, stream=stream)
                    if not response.is_success:
                        response.read()
                except (httpx.InvalidURL, UnicodeError) as error:
                    raise InputError(f"{self._urls[0]}: {error}; copy the URL from endpoints.json") from None
                except httpx.RequestError as error:
                    troubles.append(_Trouble(f"{self._urls[0]}: {str(error) or type(error).__name__}", error))
                else:
                    code = response.status_code
                    if _lacks_page(response):  # That site may run another release than the others.
                        without_page.append(response.url)
                    elif code < 500 and code not in _PASSING and not _is_question(response):
                        return _checked(response)
                    complaint = _complaint(response)
                    troubles.append(_Trouble(f"{self._urls[0]}: {complaint.reason}", None))
                    if complaint.limit == "queue":
                        last_s = first_s + _QUEUE_PATIENCE * self._retry_for_s
                        pause_s = (_retry_after_s(response) or 1) * _LAST_PAUSE_S
                        give_up_s = min(time.monotonic() + pause_s + self._retry_for_s, last_s)
                        self._move_on()
                        break  # All sites share the leader's queue.
                self._move_on()
            if without_page and len(without_page) == sum(it.error is None for it in troubles):
                raise InputError(f"{without_page[0]}: {NO_SUCH_PAGE}; copy the URL from endpoints.json")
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
        advice = (
            "with --url, name the fleet's ca.pem in SSL_CERT_FILE; "
            "with --data, name the authority of the site's own certificate in OVERFLY_API_CA"
        )
        raise NoAnswer(f"{failed}; {advice}") from error
    for words, error in troubles:
        # With 502 to 504 a proxy says that it has tried the site.
        if isinstance(error, httpx.ProxyError) and not str(error).startswith(("502", "503", "504")):
            raise NoAnswer(
                f"the proxy did not pass the call on ({words}); correct HTTPS_PROXY, or list the sites in NO_PROXY"
            ) from error
    raise NotRunning(f"{failed}; none can be reached: is `overfly up` or `overfly host` running?") from error


def decoded(kind: type[T], response: httpx.Response) -> T:
    try:
        return decode_json(response.content, kind)
    except msgspec.DecodeError as error:
        raise OverflyError(
            f"{response.url} did not answer as Overfly does ({error}); check the URL"
        ) from None


def whole_parts(chunks: Iterator[bytes], end: bytes) -> Iterator[bytes]:
    """Yield each part of a stream that is followed by `end`. A site may stop within one, which is then left out."""
    rest = b""
    for chunk in chunks:
        *parts, rest = (rest + chunk).split(end)
        yield from parts


def query_string(**parameters: object) -> str:
    """Encode `parameters` as a URL query, leaving out those that are None or set no limit."""
    given = {
        name: value
        for name, value in parameters.items()
        if value is not None and (name, value) not in _NO_LIMIT
    }
    return urlencode(given, doseq=True, errors="replace")


def segment_of(text: str) -> str:
    # Escape dots too, or URL normalisation would remove the segments "." and "..".
    return quote(text, safe="", errors="replace").replace(".", "%2E")


def _complaint(response: httpx.Response) -> ErrorBody:
    try:
        return decode_json(response.content, ErrorBody)
    except msgspec.DecodeError:
        return ErrorBody(_in_words(response))


def _in_words(response: httpx.Response) -> str:
    """Return what stands for the reason of an answer that is not Overfly's own."""
    return f"HTTP {response.status_code} {response.reason_phrase}"


def _retry_after_s(response: httpx.Response) -> int | None:
    wait = response.headers.get("Retry-After", "")
    return int(wait) if wait.isdecimal() else None


def _lacks_page(response: httpx.Response) -> bool:
    return response.status_code == 404 and _complaint(response).reason in (NO_SUCH_PAGE, _in_words(response))


def _checked(response: httpx.Response) -> httpx.Response:
    if response.is_success or response.status_code == 416:
        return response
    complaint = _complaint(response)
    match response.status_code:
        case 401 if RUN in response.headers:
            raise InputError(
                "the token's session was not accepted: another fleet has this URL, and yours may be on "
                "other ports; connect again, with the URLs and the token in its endpoints.json"
            )
        case 401:
            raise InputError("the token was not accepted; use the one in this fleet's endpoints.json")
        case 403:
            raise Forbidden(complaint.reason)
        case 404 if _JOB.search(response.url.raw_path):
            raise NoSuchJob(complaint.reason)
        case 404:
            raise NotFound(complaint.reason)
        case 409:
            wall_s = _retry_after_s(response)
            raise Refused(
                complaint.reason,
                complaint.earliest_deadline_s,
                complaint.retry_after_s,
                wall_s,
                complaint.limit,
            )
        case 410:
            raise Gone(complaint.reason)
        case 412:
            raise Outdated(complaint.reason)
        case _:
            raise InputError(complaint.reason)
