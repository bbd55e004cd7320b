"""Tells one webhook of each of its owner's jobs and orders that ends, at least once.

A message is tried until its receiver answers 2xx, and only then noted as delivered. Its id follows from what has ended,
so it is the same at every try and from every site. The jobs' messages come from the stream of changes, in which the
webhook has a cursor, so nothing piles up for a receiver that is away.

As Standard Webhooks asks, a receiver's `Retry-After` is kept to, and one that answers 410 is no longer called.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from functools import cache
from typing import NamedTuple

import httpx
import msgspec
import standardwebhooks
from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.desk.books import Duty, cursor_key, message_id, news_prefix
from overfly.desk.desk import Desk
from overfly.desk.progress import order_key_of
from overfly.model import codec
from overfly.model.calls.listing import Change
from overfly.model.errors import InputError, Unavailable
from overfly.model.jobs.expiry import DELETED
from overfly.model.ports import Entry
from overfly.model.timeouts import FROZEN_WALL_S, HUNG_WALL_S, SILENT_WALL_S
from overfly.orders.webhook import Destinations, Webhook, new_salt


class Trouble(NamedTuple):
    """Why a message has not been delivered, and what its receiver has asked for."""

    reason: str
    rest_wall_s: float = 0
    is_gone: bool = False


Post = Callable[[Webhook, str, bytes], Awaitable[Trouble | None]]
"""Sends a webhook the message with this id and body. It returns what went wrong, if anything did."""
_LONGEST_REST_WALL_S = 86_400
_MOST_RESTED_ROUNDS = round(HUNG_WALL_S / SILENT_WALL_S)
_UNSAVED_CHANGES = 1000
"""How far a cursor may move past other owners' jobs before it is saved."""
_trust = cache(httpx.create_ssl_context)


def origin_of(url: str) -> str:
    """Return the scheme, host and port of a URL, as the library that sends to it reads them."""
    try:
        parsed = httpx.URL(url)
        if parsed.scheme in ("http", "https") and parsed.host and not parsed.userinfo:
            return f"{parsed.scheme}://{parsed.netloc.decode()}"
    except (httpx.InvalidURL, UnicodeError):
        pass
    raise InputError(f"{url[:100]!r}: give a URL that starts with https:// or http://, and has no password")


def is_allowed(url: str, destinations: Destinations | None) -> bool:
    return destinations is not None and origin_of(url) in destinations.origins


async def post(hook: Webhook, its_id: str, body: bytes) -> Trouble | None:
    """Send one message, signed as Standard Webhooks says. No redirect is followed, and no answer's body is read."""
    now = datetime.now(UTC).replace(microsecond=0)
    headers = {
        "content-type": "application/json",
        "webhook-id": its_id,
        "webhook-timestamp": str(int(now.timestamp())),
        "webhook-signature": standardwebhooks.Webhook(hook.secret).sign(its_id, now, body.decode()),
    }
    try:
        async with (
            asyncio.timeout(FROZEN_WALL_S),
            httpx.AsyncClient(verify=_trust(), timeout=None, trust_env=False) as http,
            http.stream("POST", hook.url, content=body, headers=headers) as response,
        ):
            return None if response.is_success else _trouble_in(response)
    except (httpx.HTTPError, TimeoutError) as error:
        return Trouble(f"it did not answer ({type(error).__name__})")


def _trouble_in(response: httpx.Response) -> Trouble:
    reason = f"it answered {response.status_code}"
    if response.status_code == httpx.codes.GONE:
        return Trouble(f"{reason}, so it is no longer called; put it again to resume", is_gone=True)
    if (rest_wall_s := min(_wait_wall_s(response.headers.get("Retry-After", "")), _LONGEST_REST_WALL_S)) > 0:
        return Trouble(f"{reason}, and asked for a rest of {math.ceil(rest_wall_s)} s", rest_wall_s)
    return Trouble(reason)


def _wait_wall_s(retry_after: str) -> float:
    """Read a `Retry-After`, which has seconds or a date (RFC 9110, section 10.2.3). Any other text asks for nothing."""
    if retry_after.isascii() and retry_after.isdigit():
        return float(retry_after)
    with suppress(ValueError, OverflowError):
        date = parsedate_to_datetime(retry_after)
        return (date.replace(tzinfo=date.tzinfo or UTC) - datetime.now(UTC)).total_seconds()
    return 0


def _comes_first(news: Entry, when: datetime, untold: Sequence[Change]) -> bool:
    """Return whether an order ended by that time. Clocks differ, so it is also made to wait for its own jobs."""
    message = msgspec.json.decode(codec.decode(news.value, bytes))
    return datetime.fromisoformat(message["timestamp"]) <= when and all(
        order_key_of(change.job.key) != message["data"]["key"] for change in untold
    )


def _rounds_in(rest_wall_s: float) -> int:
    """The next round may begin at once, so it does not count as rest."""
    return math.ceil(min(rest_wall_s, _LONGEST_REST_WALL_S) / SILENT_WALL_S) + 1 if rest_wall_s > 0 else 0


class Courier:
    def __init__(self, desk: Desk, hook: Webhook, send: Post) -> None:
        self._desk, self._books, self._hook, self._post = desk, desk.books, hook, send
        self._cursor = self._rested_rounds = self._rounds_to_rest = 0
        self._rounds_asked = _rounds_in(hook.rests_until_unix_s - time.time())

    async def round(self) -> None:
        """Deliver all that is due. After a failure, raise `Unavailable`, and rest for ever more rounds."""
        self._rested_rounds += 1
        hook = self._latest()  # One that is put again has no trouble, and so no rest.
        if hook.is_gone or (
            hook.trouble and self._rested_rounds < max(self._rounds_to_rest, self._rounds_asked)
        ):
            return
        # The orders' messages are read first, so that an order is told of after its jobs.
        entries = await awaited(self._books.records.changed(news_prefix(self._hook), 0))
        news = deque(sorted(entries, key=lambda entry: entry.revision))
        if "job" in self._latest().about:
            await self._tell_of_jobs(news)
        while news:
            await self._tell_of_order(news.popleft())
        # A webhook of an earlier release gets its salt only now that no message is left which may have been sent.
        if not (hook := self._latest()).salt:
            await self._books.swap((hook, replace(hook, salt=new_salt())))

    async def _tell_of_order(self, entry: Entry) -> None:
        await self._tell(entry.key.removeprefix(news_prefix(self._hook)), codec.decode(entry.value, bytes))
        await awaited(self._books.records.commit({entry.key: entry.revision}, {}, [entry.key]))

    async def _tell_of_jobs(self, news: deque[Entry]) -> None:
        """Tell of each job that has ended, after those of the orders' `news` that came before it."""
        ground, key = self._desk.ground, cursor_key(self._hook)
        if (saved := await awaited(self._books.records.get(key))) is None:
            return
        # Another clerk may have moved it, and so does a webhook that asks for jobs anew.
        saved_cursor = codec.decode(saved.value, int)
        self._cursor = max(self._cursor, saved_cursor)
        while (duty := self._books.get(Duty)) and self._cursor < duty.cursor:
            batch = await ground.changes(self._cursor)
            own = (it for it in batch.changes if it.job.owner == self._hook.owner)
            ended = [
                it for it in own if it.job.ended and it.job.removed != DELETED
            ]  # A tombstone is no ending.
            for number, change in enumerate(ended):
                job, self._cursor = change.job, change.cursor - 1  # After a failure, it goes on from here.
                when = ground.fleet.date_of(job.ended_s or 0)
                while news and _comes_first(news[0], when, ended[number:]):
                    await self._tell_of_order(news.popleft())
                message = {"type": f"job.{job.status}", "timestamp": when, "data": job}
                await self._tell(message_id("job", job.key, job.era), msgspec.json.encode(message))
            self._cursor = batch.cursor
            if ended or batch.cursor > saved_cursor + _UNSAVED_CHANGES:
                hook = self._latest()
                await self._books.swap((hook, hook), put={key: codec.encode(batch.cursor)})
            if not batch.more:
                return

    def _latest(self) -> Webhook:
        hook, duty = self._books.get(Webhook, self._hook.key), self._books.get(Duty)
        if hook is None or hook.secret != self._hook.secret or duty is None or duty.site != self._desk.site:
            raise Unavailable("the webhook has been removed, or another desk is the clerk")
        return hook

    async def _tell(self, its_id: str, body: bytes) -> None:
        by = self._latest().by
        who = await self._desk.acting_for(self._hook.owner, by)
        await self._books.refresh()
        called = self._latest()
        trouble: Trouble | None
        if not is_allowed(called.url, self._books.get(Destinations)):
            trouble = Trouble("its destination is no longer allowed")
        elif who is None and by not in (None, self._hook.owner):
            trouble = Trouble(f"{by} put it, and has no token in the team; put it again to take it over")
        elif who is None:
            trouble = Trouble("its owner has no token")
        else:
            trouble = await self._post(called, its_id + called.salt, body)
        reason, rest_wall_s, is_gone = trouble or (None, 0, False)
        rounds = min(2 * self._rounds_to_rest + 1, _MOST_RESTED_ROUNDS) if trouble else 0
        self._rested_rounds, self._rounds_to_rest, self._rounds_asked = 0, rounds, _rounds_in(rest_wall_s)
        until_s = time.time() + rest_wall_s if rest_wall_s else 0.0
        # What one receiver has answered says nothing of another that has been put in its place meanwhile.
        while (hook := self._latest()).url == called.url and hook != (
            noted := replace(hook, trouble=reason, is_gone=is_gone, rests_until_unix_s=until_s)
        ):
            await self._books.swap((hook, noted))
        if trouble:
            raise Unavailable(reason)
