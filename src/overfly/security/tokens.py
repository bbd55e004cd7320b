"""Bearer tokens (RFC 6750), each with a name and a role.

- The job records hold only a hash of each token. A token is 192 random bits, so a fast hash is enough.
- Every change writes one small entry of the records, so two reads a second keep a site up to date, however many clients
  it has: see `token_table.py`.
- A new token works everywhere at once, because a site reads the records again before it rejects a token. A revoked
  one can read for up to `FRESH_WALL_S`, and can start no change. A site that cannot read the records accepts only the
  fleet's first token.
- A session of the console that has been signed out counts as a revoked token. A read of the tokens brings the site's
  own copy of the records up to date, so the sign-outs in that copy need no read of their own.
- A change to the tokens is one compare-and-swap on the table that has its operator's own token. So once a revocation
  has been answered, no request of that operator changes any token, however far it had got. The same commit writes
  the change's entry in the audit trail. A site's changes take turns, since a commit that loses is replicated too.
- Between reading that table and the swap, the site makes sure that the client is still waiting. So a try that was given
  up changes no token that has been changed since: see `ground/network/tickets.py`. If the table changes, it asks
  again, unless the audit trail shows that only other people's tokens were changed.
- A change's precondition is checked against the very table that it is swapped for: see `model/calls/preconditions.py`.
"""

import asyncio
import hashlib
import hmac
import itertools
import math
import re
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import nullcontext, suppress
from typing import NamedTuple

from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.model import codec
from overfly.model.calls.audit_log import (
    Act,
    FixedAction,
    TrailEntry,
    count_in,
    count_key,
    entry_key,
    records_of,
)
from overfly.model.calls.backup import TokenHash
from overfly.model.calls.preconditions import Precondition, require, version_of
from overfly.model.calls.principal import DEFAULT_QUOTA, FIRST_OPERATOR, Principal, Quota, QuotaChange
from overfly.model.calls.sessions import MARK_DIGITS
from overfly.model.errors import InputError, NotFound, Refused, Unavailable
from overfly.model.ports import Entry, Records
from overfly.model.timeouts import POLL_WALL_S
from overfly.security.sign_outs import SignOuts
from overfly.security.token_table import KEY, ChangedQuota, Slot, Token, TokenTable

FRESH_WALL_S = 1.0
FIRST_TOKEN_BYTES = 32
"""No token in the records has this length. So a replaced first token is refused without a read of those."""
MAX_TOKENS, MOST_AT_ONCE = 20_000, 1000
_COUNT = count_key("tokens")
_MOST_LOOKED_BACK = 64
"""The most entries of the audit trail that are read to spare a client one question."""
_NAME = re.compile(r"[A-Za-z0-9][\w.@-]{0,63}", re.ASCII)

_IsWaiting = Callable[[], Awaitable[bool]]
Upgrade = Callable[[Mapping[str, bytes]], Mapping[str, bytes]]
"""Returns what must be put into some records before this release can read their tokens."""


class _Change(NamedTuple):
    removed: Sequence[Slot]
    added: Sequence[Slot]
    details: dict[str, str]
    """What the audit trail is to say of it, for each name that it is about."""
    is_shared: bool = False
    """Whether it is about a team's quota, which may have been changed under the name of any member, even a former."""


def no_upgrade(_: Mapping[str, bytes]) -> dict[str, bytes]:
    return {}


def new_token() -> str:
    return secrets.token_hex(24)


def new_first_token() -> str:
    return secrets.token_hex(FIRST_TOKEN_BYTES)


def initial_records(tokens: Iterable[TokenHash]) -> dict[str, bytes]:
    """Return the entries to put in a restored fleet's job records so that it accepts `tokens`."""
    return TokenTable().records_for(added=(Token(bytes.fromhex(it.sha256), it.holder) for it in tokens))


def hashes_in(records: Mapping[str, bytes]) -> tuple[TokenHash, ...]:
    """Return each token that a copy of the job records accepts."""
    table = TokenTable([Entry(key, value, 0) for key, value in records.items() if key.startswith(KEY)])
    return tuple(TokenHash(it.digest.hex(), table.holder_of(it)) for it in table.by_name.values())


def _rights_of(holder: Principal) -> str:
    team = f" in the team {holder.team}" if holder.team else ""
    return f"{holder.role}{team}, with {holder.quota}" if holder.quota else holder.role


class Revoked(Exception):
    """A request's token has been revoked since the request began."""


class Tokens:
    """One site's view of the fleet's tokens.

    Any call may raise `Unavailable`. A change raises `Revoked` unless the operator `by` still has a token.
    `now` is the mission clock, by which changes are dated in the audit trail.
    `issued_token` stands in for the first token, as long as this start of the fleet lasts.
    `peek` returns an entry of the site's own copy of the records, which may lack the latest commits.
    """

    def __init__(
        self,
        records: Records,
        initial_token: str,
        wall: Callable[[], float] = time.monotonic,
        *,
        now: Callable[[], float] = lambda: 0.0,
        issued_token: str = "",
        peek: Callable[[str], Entry | None] = lambda _: None,
        upgrade: Upgrade = no_upgrade,
    ) -> None:
        self._records, self._wall, self._now, self._peek = records, wall, now, peek
        self._upgrade, self.sign_outs = upgrade, SignOuts(records)
        self._initial_token = initial_token.encode()
        self._first_tokens = self._initial_token, (issued_token or initial_token).encode()
        self._table = TokenTable()
        self._count: Entry | None = None
        """The count of the audit trail's entries about tokens. It is no later than the table."""
        self._holders: list[Principal] = []
        """This is made from the table when it is first asked for."""
        self._read_wall_s = -math.inf
        """When the read began that the table is from."""
        self._failed_wall_s = -math.inf
        """When a read last failed."""
        self._reading: asyncio.Task[bool] | None = None
        self._reading_since_wall_s = math.inf
        """The latest read, and when it began. That is never while it waits to begin."""
        self._numbers, self._read_number = itertools.count(1), 0
        self._following, self._turn = asyncio.Lock(), asyncio.Lock()
        self._own_turns = defaultdict[str, asyncio.Lock](asyncio.Lock)
        """Each operator has one change at most in the queue for the site's turn."""

    @property
    def version(self) -> str:
        """The `ETag` of the tokens as they were last read."""
        return version_of(self._table.head)

    @property
    def revision(self) -> int:
        """Their revision in the records. A commit that expects it cannot follow a later change to any token."""
        return self._table.head.revision if self._table.head else 0

    async def holder(
        self, token: bytes, max_age_wall_s: float = FRESH_WALL_S, session: int | None = None
    ) -> Principal | None:
        """Return whose token this is, or None if it is not valid. A holder may be `max_age_wall_s` out of date.

        `session` is the number of the console's session in which the token came, which must not have ended.
        The first token's session may go on reading while the records cannot be read, as the console is needed most
        then. A change, which allows no age, may not.
        """
        holder = await self._holder_of_token(token, max_age_wall_s)
        if holder is None or session is None:
            return holder
        may_guess = holder is FIRST_OPERATOR and max_age_wall_s > 0
        if holder is FIRST_OPERATOR and not (
            may_guess and self._wall() - self._failed_wall_s < max_age_wall_s
        ):
            with suppress(Unavailable) if may_guess else nullcontext():
                await self._read(max_age_wall_s)
        mark = hashlib.sha256(token).hexdigest()[:MARK_DIGITS]
        return None if await self.sign_outs.has_ended(mark, session, may_guess=may_guess) else holder

    async def _holder_of_token(self, token: bytes, max_age_wall_s: float) -> Principal | None:
        if any(hmac.compare_digest(token, first) for first in self._first_tokens):
            return FIRST_OPERATOR
        if len(token) in (0, 2 * FIRST_TOKEN_BYTES):
            return None
        return await self.holder_by_hash(hashlib.sha256(token).digest(), max_age_wall_s)

    def presumed_holder(self, token: bytes) -> Principal | None:
        """Return whose token this is, if the site can say so without a read. No answer or change may rest on that."""
        is_unchanged = self._peek(KEY) == self._table.head
        return self._table.find(hashlib.sha256(token).digest()) if is_unchanged else None

    def read_ahead(self) -> None:
        """Begin the read that `holder` would need shortly, so that it takes no longer than the caller's own."""
        if self._read_wall_s <= (after_wall_s := self._wall() - FRESH_WALL_S / 2):
            self._read_begun_after(after_wall_s)

    async def holder_by_hash(self, digest: bytes, max_age_wall_s: float = FRESH_WALL_S) -> Principal | None:
        """As `holder`, for the SHA-256 of any token but the first."""
        await self._read(max_age_wall_s if self._table.find(digest) else 0.0)
        return self._table.find(digest)

    async def hash_of(self, mark: str) -> bytes | None:
        """Return the SHA-256 of the token that has this mark. That token may have been revoked by now."""
        for first in self._first_tokens:
            if (digest := hashlib.sha256(first).digest()).hex()[:MARK_DIGITS] == mark:
                return digest
        if mark not in self._table.by_mark:
            await self._read(0.0)
        return token.digest if (token := self._table.by_mark.get(mark)) else None

    def derived_key(self, purpose: str) -> bytes:
        """Return a secret key that is the same at every site and across restarts, and that no analyst can know."""
        return hmac.digest(self._initial_token, purpose.encode(), "sha256")

    async def holders(self) -> list[Principal]:
        await self._read()
        holders = map(self._table.holder_of, self._table.by_name.values())
        self._holders = self._holders or sorted(holders, key=lambda holder: holder.name)
        return self._holders

    async def for_links(self, name: str) -> Token | None:
        """Return the token that `name` has now. One without a key for links, as from a backup, gets it first."""
        await self._read()
        if (token := self._table.by_name.get(name)) is None or token.link_key:
            return token
        async with self._own_turns[name], self._turn:
            await self._read()
            if (head := self._table.head) and token == self._table.by_name.get(name):
                keyed = replace(token, link_key=secrets.token_bytes())
                await self._swap({KEY: head.revision}, self._table.records_for([token], [keyed]))
        return await self.for_links(name)

    async def with_mark(self, mark: str) -> Token | None:
        await self._read()
        return self._table.by_mark.get(mark)

    async def add(
        self,
        holder: Principal,
        by: Principal = FIRST_OPERATOR,
        is_waiting: _IsWaiting | None = None,
        precondition: Precondition = None,
    ) -> str:
        """Create a token for `holder` and return it. Only its hash is stored, so it cannot be shown again."""
        [token] = await self.add_all([holder], by, is_waiting, precondition)
        return token

    async def add_all(
        self,
        holders: Sequence[Principal],
        by: Principal = FIRST_OPERATOR,
        is_waiting: _IsWaiting | None = None,
        precondition: Precondition = None,
    ) -> list[str]:
        """Create a token for each of `holders`, or for none. An analyst who joins a team gets the team's quota."""
        if not 0 < len(holders) <= MOST_AT_ONCE:
            raise InputError(f"tokens: ask for 1 to {MOST_AT_ONCE:,} at a time")
        for holder in holders:
            for field, name in (("name", holder.name), ("team", holder.team)):
                if isinstance(name, str) and not _NAME.fullmatch(name):
                    raise InputError(f"{field}: use 1 to 64 letters, digits or any of . _ @ -, such as 'ada'")
        tokens = [new_token() for _ in holders]

        def added(table: TokenTable) -> _Change:
            if len(table.by_name) + len(holders) > MAX_TOKENS:
                raise Refused(f"a fleet may have {MAX_TOKENS:,} tokens at most; revoke some first")
            slots, details, quotas = list[Slot](), dict[str, str](), dict[str, Quota | None]()
            for holder, token in zip(holders, tokens, strict=True):
                if holder.name in table.by_name:
                    raise Refused(f"{holder.name!r} has a token already; revoke it first")
                if holder.name in details:
                    raise InputError(f"name: {holder.name!r} is given twice; give each once")
                quota = quotas.setdefault(holder.owner, (table.member_of(holder.owner) or holder).quota)
                if holder.quota not in (quota, DEFAULT_QUOTA):
                    raise Refused(
                        f"quota: the team shares {quota}; leave it out, and change it for {holder.owner}"
                    )
                new = replace(holder, quota=quota)
                slots.append(Token(hashlib.sha256(token.encode()).digest(), new, secrets.token_bytes()))
                details[holder.name] = _rights_of(new)
            return _Change((), slots, details, any(holder.team for holder in holders))

        await self._change(added, by, "token_added", is_waiting, precondition)
        return tokens

    async def change_quota(
        self,
        name: str,
        change: QuotaChange,
        by: Principal = FIRST_OPERATOR,
        is_waiting: _IsWaiting | None = None,
        precondition: Precondition = None,
    ) -> Principal:
        """Apply `change` to the quota of the analyst or team `name`, and return an updated token holder.

        Jobs that are under way continue, even if they now exceed the quota.
        """
        changed: list[Principal] = []

        def with_quota(table: TokenTable) -> _Change:
            holder = table.holder_of(table.by_name[name]) if name in table.by_name else table.member_of(name)
            if holder is None:
                raise NotFound(f"nobody called {name!r} has a token")
            if holder.quota is None:
                raise Refused(f"{name!r} is an {holder.role}, whose token has no quota")
            changed.append(replace(holder, quota=(quota := change.applied_to(holder.quota))))
            details = {name: f"from {holder.quota} to {quota}"}
            return _Change(
                table.quotas_of(holder), [ChangedQuota(holder.owner, quota)], details, bool(holder.team)
            )

        await self._change(with_quota, by, "quota_changed", is_waiting, precondition)
        return changed[-1]

    async def revoke(
        self,
        name: str,
        by: Principal = FIRST_OPERATOR,
        is_waiting: _IsWaiting | None = None,
        precondition: Precondition = None,
    ) -> None:
        """Revoke the token of the holder `name`.

        Jobs belong to the name and not to the token, so a lost token can be replaced by revoking it and adding a new
        one.
        """

        def revoked(table: TokenTable) -> _Change:
            if (token := table.by_name.get(name)) is None:
                raise NotFound(f"nobody called {name!r} has a token")
            is_last = len(table.by_owner[token.holder.owner]) == 1
            return _Change([token, *(table.quotas_of(token.holder) if is_last else ())], (), {name: ""})

        await self._change(revoked, by, "token_revoked", is_waiting, precondition)

    async def _change(
        self,
        change: Callable[[TokenTable], _Change],
        by: Principal,
        action: FixedAction,
        is_waiting: _IsWaiting | None,
        precondition: Precondition,
    ) -> None:
        """Commit `change`. Its client is asked outside its turn, so that a slow one holds up nobody."""

        async def read() -> int:
            await self._read()
            token = self._table.by_name.get(by.name)
            if by != FIRST_OPERATOR and (token is None or token.holder != by):
                raise Revoked
            require(precondition, self.version)
            return count_in(self._count.value if self._count else None)

        while True:
            noted, asked_at, was_asked = await read(), self._table.head, False
            with suppress(NotFound, Refused):  # A refusal needs no question.
                change(self._table)
                if is_waiting and not (was_asked := await is_waiting()):
                    raise Unavailable("the client has given up")
            async with self._own_turns[by.name], self._turn:
                while True:
                    latest, table = await read(), self._table
                    expect = {
                        key: it.revision if it else 0
                        for key, it in ((KEY, table.head), (_COUNT, self._count))
                    }
                    try:
                        removed, added, details, is_shared = change(table)
                    except (NotFound, Refused):
                        # The same table gets a new version, which ends the client's earlier tries.
                        if await self._swap(expect, table.records_for()):
                            raise
                        continue
                    is_settled = table.head == asked_at or (
                        not is_shared and await self._only_others_changed({*details, by.name}, noted, latest)
                    )
                    if is_waiting and not (was_asked and is_settled):
                        break
                    acts = (Act(self._now(), by.signature, action, *about) for about in details.items())
                    entries = (act.numbered(number) for number, act in enumerate(acts, latest + 1))
                    if await self._swap(expect, table.records_for(removed, added) | records_of(entries)):
                        return

    async def _swap(self, expect: dict[str, int], put: dict[str, bytes]) -> bool:
        if is_done := await awaited(self._records.commit(expect, put)) is not None:
            self._read_wall_s = -math.inf
        return is_done

    async def _only_others_changed(self, names: set[str], after: int, latest: int) -> bool:
        """Return whether the trail has entries after the number `after`, and none up to `latest` is about `names`."""
        numbers = range(after + 1, latest + 1)
        if not 0 < len(numbers) <= _MOST_LOOKED_BACK:
            return False
        found = await awaited(self._records.get_many([entry_key("tokens", number) for number in numbers]))
        entries = [codec.decode(entry.value, TrailEntry) for entry in found if entry]
        return [entry.number for entry in entries if entry.subject not in names] == list(numbers)

    async def _read(self, max_age_wall_s: float = 0.0) -> None:
        """Reread the tokens from the job records, if the cached table is older than `max_age_wall_s`.

        Callers that wait at the same time share one read, so requests with bad tokens cannot flood etcd.
        """
        after_wall_s = self._wall() - max_age_wall_s
        if self._read_wall_s <= after_wall_s and not await asyncio.shield(
            self._read_begun_after(after_wall_s)
        ):
            raise Unavailable("the tokens cannot be read")

    def _read_begun_after(self, wall_s: float) -> asyncio.Task[bool]:
        if self._reading is None or self._reading.done() or self._reading_since_wall_s <= wall_s:
            self._reading_since_wall_s = math.inf
            self._reading = asyncio.create_task(self._read_after(self._reading))
        return self._reading

    async def _read_after(self, earlier: asyncio.Task[bool] | None) -> bool:
        """Read the tokens, and return whether that worked. Where reads are slow, it overlaps the `earlier` one."""
        if earlier and not earlier.done():
            await asyncio.wait([earlier], timeout=POLL_WALL_S)
        number, began_wall_s = next(self._numbers), self._wall()
        self._reading_since_wall_s = began_wall_s
        try:
            head, count = await awaited(self._records.get_many([KEY, _COUNT]))
            async with self._following:
                if number > self._read_number:
                    await self._catch_up(head)
                    self._count, self._read_number, self._read_wall_s = count, number, began_wall_s
        except Unavailable:
            self._failed_wall_s = self._wall()
            return False
        return True

    async def _catch_up(self, head: Entry | None) -> None:
        if head != (known := self._table.head):
            if head and (put := self._upgrade({KEY: head.value})):
                await awaited(
                    self._records.commit({KEY: head.revision}, put)
                )  # It fails if another site was first.
            entries = await awaited(self._records.changed(KEY, known.revision)) if known else []
            if not (known and self._table.follow(entries)):
                self._table = TokenTable(await awaited(self._records.changed(KEY, 0)))
            self._holders = []
