"""Bearer tokens (RFC 6750), each with a name and a role.

- The job records hold only a hash of each token. A token is 192 random bits, so a fast hash is enough.
- All hashes are stored under one key of the records, so one read a second keeps a site up to date, however many clients
  it has.
- A new token works everywhere at once, because a site reads the records again before it rejects a token. A revoked
  one can read for up to `FRESH_WALL_S`, and can start no change. A site that cannot read the records accepts only the
  fleet's first token.
- A change to the tokens is one compare-and-swap on the table that has its operator's own token. So once a revocation
  has been answered, no request of that operator changes any token, however far it had got. The same commit writes
  the change's entry in the audit trail.
- Between reading that table and the swap, the site makes sure that the client is still waiting. So a try that was given
  up changes no token that has been changed since: see `ground/network/tickets.py`. After a lost swap it asks again,
  unless the audit trail shows that only other people's tokens were changed.
- A change's precondition is checked against the very table that it is swapped for: see `model/preconditions.py`.
"""

import asyncio
import hashlib
import hmac
import math
import re
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence

from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.model import codec
from overfly.model.backup import TokenHash
from overfly.model.errors import InputError, NotFound, Refused, Unavailable
from overfly.model.ports import Entry, Records
from overfly.model.preconditions import Precondition, require, version_of
from overfly.model.principal import DEFAULT_QUOTA, FIRST_OPERATOR, Principal, QuotaChange
from overfly.model.trail import Act, FixedAction, TrailEntry, count_in, count_key, entry_key, records_of

KEY = "tokens"
FRESH_WALL_S = 1.0
MAX_TOKENS, MOST_AT_ONCE = 20_000, 1000
_COUNT = count_key("tokens")
_MOST_LOOKED_BACK = 64
"""The most entries of the audit trail that are read to spare a client one question."""
_NAME = re.compile(r"[A-Za-z0-9][\w.@-]{0,63}", re.ASCII)

_Table = dict[bytes, Principal]
_Details = dict[str, str]
"""What the audit trail is to say of a change, for each name that it is about."""
_IsWaiting = Callable[[], Awaitable[bool]]
_decode = codec.decoder(_Table)


def new_token() -> str:
    return secrets.token_hex(24)


def initial_records(tokens: Iterable[TokenHash]) -> dict[str, bytes]:
    """Return the entries to put in a restored fleet's job records so that it accepts `tokens`."""
    return {KEY: codec.encode({bytes.fromhex(token.sha256): token.holder for token in tokens})}


def hashes_in(records: Mapping[str, bytes]) -> tuple[TokenHash, ...]:
    """Return each token that a copy of the job records accepts."""
    table = _decode(records[KEY]) if KEY in records else {}
    return tuple(TokenHash(digest.hex(), holder) for digest, holder in table.items())


def _rights_of(holder: Principal) -> str:
    team = f" in the team {holder.team}" if holder.team else ""
    return f"{holder.role}{team}, with {holder.quota}" if holder.quota else holder.role


class Revoked(Exception):
    """A request's token has been revoked since the request began."""


class Tokens:
    """One site's view of the fleet's tokens.

    Any call may raise `Unavailable`. A change raises `Revoked` unless the operator `by` still has a token.
    `now` is the mission clock, by which changes are dated in the audit trail.
    """

    def __init__(
        self,
        records: Records,
        initial_token: str,
        wall: Callable[[], float] = time.monotonic,
        *,
        now: Callable[[], float] = lambda: 0.0,
    ) -> None:
        self._records, self._wall, self._now = records, wall, now
        self._initial_token = initial_token.encode()
        self._table: _Table = {}
        self._entry: Entry | None = None
        self._holders: list[Principal] = []
        self._hashes: tuple[TokenHash, ...] = ()
        """These two are made from the table when they are first asked for."""
        self._revision = 0
        self.version = version_of(None)
        """The `ETag` of the tokens as they were last read."""
        self._read_wall_s = self._failed_wall_s = -math.inf
        self._reading = asyncio.Lock()

    async def holder(self, token: bytes, max_age_wall_s: float = FRESH_WALL_S) -> Principal | None:
        """Return whose token this is, or None if it is not valid. A holder may be `max_age_wall_s` out of date."""
        if hmac.compare_digest(token, self._initial_token):
            return FIRST_OPERATOR
        return await self.holder_by_hash(hashlib.sha256(token).digest(), max_age_wall_s) if token else None

    async def holder_by_hash(self, digest: bytes, max_age_wall_s: float = FRESH_WALL_S) -> Principal | None:
        """As `holder`, for the SHA-256 of any token but the first."""
        await self._read(max_age_wall_s if digest in self._table else 0.0)
        return self._table.get(digest)

    def derived_key(self, purpose: str) -> bytes:
        """Return a secret key that is the same at every site and across restarts, and that no analyst can know."""
        return hmac.digest(self._initial_token, purpose.encode(), "sha256")

    async def holders(self) -> list[Principal]:
        await self._read()
        self._holders = self._holders or sorted(self._table.values(), key=lambda holder: holder.name)
        return self._holders

    async def hashes(self) -> tuple[TokenHash, ...]:
        """Return the hash and the holder of every token."""
        await self._read()
        self._hashes = self._hashes or tuple(TokenHash(key.hex(), it) for key, it in self._table.items())
        return self._hashes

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

        def added(old: _Table) -> tuple[_Table, _Details]:
            if len(old) + len(holders) > MAX_TOKENS:
                raise Refused(f"a fleet may have {MAX_TOKENS:,} tokens at most; revoke some first")
            table, details = dict(old), {}
            names, quotas = {it.name for it in old.values()}, {it.owner: it.quota for it in old.values()}
            for holder, token in zip(holders, tokens, strict=True):
                if holder.name in names:
                    raise Refused(f"{holder.name!r} has a token already; revoke it first")
                if holder.name in details:
                    raise InputError(f"name: {holder.name!r} is given twice; give each once")
                quota = quotas.setdefault(holder.owner, holder.quota)
                if holder.quota not in (quota, DEFAULT_QUOTA):
                    raise Refused(
                        f"quota: the team shares {quota}; leave it out, and change it for {holder.owner}"
                    )
                new = table[hashlib.sha256(token.encode()).digest()] = replace(holder, quota=quota)
                details[holder.name] = _rights_of(new)
            return table, details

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

        def with_quota(table: _Table) -> tuple[_Table, _Details]:
            for holder in table.values():
                if name in (holder.name, holder.owner):
                    if holder.quota is None:
                        raise Refused(f"{name!r} is an {holder.role}, whose token has no quota")
                    changed.append(replace(holder, quota=(quota := change.applied_to(holder.quota))))
                    sharing = {
                        key: replace(it, quota=quota) for key, it in table.items() if it.owner == holder.owner
                    }
                    return table | sharing, {name: f"from {holder.quota} to {quota}"}
            raise NotFound(f"nobody called {name!r} has a token")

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

        def revoked(table: _Table) -> tuple[_Table, _Details]:
            others = {digest: holder for digest, holder in table.items() if holder.name != name}
            if len(others) == len(table):
                raise NotFound(f"nobody called {name!r} has a token")
            return others, {name: ""}

        await self._change(revoked, by, "token_revoked", is_waiting, precondition)

    async def _change(
        self,
        change: Callable[[_Table], tuple[_Table, _Details]],
        by: Principal,
        action: FixedAction,
        is_waiting: _IsWaiting | None,
        precondition: Precondition,
    ) -> None:
        """Commit `change`, which returns the new table and the details for the audit trail."""
        noted: int | None = None
        while True:
            count = await awaited(self._records.get(_COUNT))
            latest = count_in(count.value if count else None)
            await self._read()
            if by != FIRST_OPERATOR and by not in self._table.values():
                raise Revoked
            require(precondition, self.version)
            try:
                table, details = change(self._table)
            except (
                NotFound,
                Refused,
            ):  # The same table gets a new version, which ends the client's earlier tries.
                if await self._swap({KEY: self._revision}, {KEY: codec.encode(self._table)}):
                    raise
                continue
            acts = (Act(self._now(), by.signature, action, name, detail) for name, detail in details.items())
            entries = (act.numbered(number) for number, act in enumerate(acts, latest + 1))
            expect = {KEY: self._revision, _COUNT: count.revision if count else 0}
            put = {KEY: codec.encode(table), **records_of(entries)}
            # A team's quota may have been changed under the name of any member, even one who has left.
            is_shared = any(it.team and (it.name in details or it.owner in details) for it in table.values())
            is_settled = (
                noted is not None
                and not is_shared
                and await self._only_others_changed({*details, by.name}, noted, latest)
            )
            if is_waiting and not is_settled and not await is_waiting():
                raise Unavailable("the client has given up")
            noted = latest
            if await self._swap(expect, put):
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
        asked_wall_s = self._wall()
        if self._read_wall_s > asked_wall_s - max_age_wall_s:
            return
        async with self._reading:
            if self._read_wall_s > asked_wall_s - max_age_wall_s:
                return
            if self._failed_wall_s > asked_wall_s:
                raise Unavailable("the tokens cannot be read")
            began_wall_s = self._wall()
            try:
                entry = await awaited(self._records.get(KEY))
            except Unavailable:
                self._failed_wall_s = self._wall()
                raise
            if entry != self._entry:
                self._table, self._revision = (_decode(entry.value), entry.revision) if entry else ({}, 0)
                self._entry, self.version, self._holders, self._hashes = entry, version_of(entry), [], ()
            self._read_wall_s = began_wall_s
