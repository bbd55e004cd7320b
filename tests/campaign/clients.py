"""Clients that keep a fleet busy over HTTP, and record every call."""

import asyncio
import hashlib
import json
import random
import time
from collections.abc import Iterable
from itertools import count
from typing import Any

import aiohttp

from tests.campaign.fleet import SITES, SPEED, RunningFleet
from tests.campaign.verdict import ENDINGS, UNSURE, Call

_REQUESTS = {
    "submit": ("POST", "/v1/jobs"),
    "clash": ("POST", "/v1/jobs"),
    "status": ("GET", "/v1/jobs/{}"),
    "history": ("GET", "/v1/jobs/{}/history"),
    "product": ("GET", "/v1/jobs/{}/product"),
    "cancel": ("DELETE", "/v1/jobs/{}"),
    "list": ("GET", "/v1/jobs?limit=1000"),
    "add token": ("POST", "/v1/tokens"),
    "revoke token": ("DELETE", "/v1/tokens/{}"),
    "use token": ("GET", "/v1/fleet"),
}
_POLLS = {"status": 20, "product": 5, "submit": 4, "clash": 2, "history": 2, "use token": 6, "list": 1}
_FIXED_AT_ADMISSION = ("key", "fingerprint", "priority", "start_s", "due_s", "owner", "submitted_s")


class Clients:
    def __init__(self, http: aiohttp.ClientSession, fleet: RunningFleet, chance: random.Random) -> None:
        self._http, self._fleet, self._chance = http, fleet, chance
        self._jobs: dict[str, dict[str, Any]] = {}
        self._numbers = count()
        self.round = 0
        self.history: list[Call] = []
        self.statuses: dict[str, str] = {}
        """The latest that was heard of each acknowledged job."""
        self.products: dict[str, bytes] = {}
        self.tokens: dict[str, str] = {}
        """By name, whether revoked or not."""

    async def order(self, *, plain: bool = False, size_mb: int = 0) -> str:
        """Submit a new job, from two clients at once. Unless `plain`, it may wait for hours or be cancelled."""
        chance, key = self._chance, f"job-{len(self._jobs):04d}"
        place = {"lat": chance.uniform(-60, 60), "lon": chance.uniform(-180, 180)}
        self._jobs[key] = {
            "key": key,
            "deadline_s": 12 * 3600,
            "not_before_s": 0 if plain else chance.choice([0, 0, 0, 20 * SPEED]),
            "steps": [
                {"id": "cap", "op": "capture", **place, "size_mb": size_mb or chance.choice([20, 20, 500])},
                {"id": "mask", "op": "cloud_mask", "inputs": ["cap"]},
                {"id": "out", "op": "downlink", "inputs": ["mask"]},
            ],
        }
        await asyncio.gather(self._insist("submit", key), self._insist("submit", key))
        if key in self.statuses and not plain and chance.random() < 0.1:
            await self._insist("cancel", key)
        return key

    async def keep_ordering(self) -> None:
        while True:
            await self.order()
            await asyncio.sleep(0.7)

    async def keep_polling(self) -> None:
        while True:
            await asyncio.sleep(0.04)
            (call,) = self._chance.choices(list(_POLLS), list(_POLLS.values()))
            known = list(self.tokens if call == "use token" else self.statuses)
            if known := known[-10:] if self._chance.random() < 0.5 else known:
                await self.ask(call, self._chance.choice(known))

    async def keep_changing_tokens(self, gap_s: float) -> None:
        """Make tokens, and revoke all but a few. Each change is also an entry in etcd's log."""
        while True:
            number = next(self._numbers)
            added = await self.ask("add token", f"analyst-{number}")
            await asyncio.sleep(gap_s)
            if added.code == 201 and number % 40:
                await self._insist("revoke token", added.key)

    async def sweep(self, fetching_at: Iterable[str]) -> list[Call]:
        """Ask every site for every job and for some tokens, and these sites for every product too."""
        keys, names = list(self.statuses), list(self.tokens)
        questions = [("list", ""), *(("use token", name) for name in names[::40] + names[-8:])]
        questions += [("status", key) for key in keys]

        async def at(site: str) -> list[Call]:
            calls = await self._ask_each(questions, site)
            if site in fetching_at and calls[-1].code is not None:
                delivered = (key for key in keys if self.statuses[key] == "delivered")
                calls += await self._ask_each([("product", key) for key in delivered], site)
            return calls

        return [call for calls in await asyncio.gather(*map(at, SITES)) for call in calls]

    async def _ask_each(self, questions: list[tuple[str, str]], site: str) -> list[Call]:
        """It gives up on a site that does not answer, or that has kept it waiting for a 503."""
        calls = []
        for question in questions:
            calls.append(call := await self.ask(*question, site))
            if call.code is None or (call.code == 503 and call.returned_s > call.sent_s + 0.5):
                break
        return calls

    async def _insist(self, call: str, key: str) -> None:
        while (await self.ask(call, key)).code in UNSURE:
            await asyncio.sleep(0.1)

    async def ask(self, kind: str, key: str, site: str = "") -> Call:
        while not self._fleet.urls:
            await asyncio.sleep(0.1)
        call = Call(kind, key, site or self._chance.choice(SITES), self.round, time.monotonic())
        self.history.append(call)
        method, path = _REQUESTS[kind]
        token = self.tokens[key] if kind == "use token" else self._fleet.token
        url, headers = self._fleet.urls[call.site] + path.format(key), {"Authorization": f"Bearer {token}"}
        try:
            async with self._http.request(method, url, json=self._body(call), headers=headers) as response:
                body = await response.read()
        except (aiohttp.ClientError, TimeoutError):
            return call
        finally:
            call.returned_s = time.monotonic()
        call.code = response.status
        self._note(call, body)
        return call

    def _body(self, call: Call) -> object:
        if call.call == "add token":
            return {"name": call.key, "role": "analyst"}
        if call.call == "clash":
            return self._jobs[call.key] | {"deadline_s": 40_000}
        return self._jobs[call.key] if call.call == "submit" else None

    def _note(self, call: Call, body: bytes) -> None:
        if call.code not in (200, 201):
            call.reason = body[:200].decode(errors="replace")
        elif call.call == "product":
            call.status, call.facts["product"] = "delivered", hashlib.sha256(body).hexdigest()
            self.products.setdefault(call.key, body)
        elif call.call == "add token":
            call.facts["role"], self.tokens[call.key] = "analyst", json.loads(body)["token"]
        elif call.call == "use token":
            call.facts["role"] = json.loads(body)["role"]
        elif call.call == "list":
            page = json.loads(body)
            call.listed = None if page["next"] else [(job["key"], job["status"]) for job in page["jobs"]]
        elif call.call == "history":
            history = json.loads(body)
            call.facts["job"] = _digest(history["job"])
            self._note_record(call, history["record"])
        elif call.call != "revoke token":
            self._note_record(call, json.loads(body))

    def _note_record(self, call: Call, record: dict[str, Any]) -> None:
        call.status, call.reason = record["status"], record.get("reason")
        call.facts["admission"] = _digest([record.get(name) for name in _FIXED_AT_ADMISSION])
        if call.status in ENDINGS:
            call.facts["final record"] = _digest(record)
        if "delivery" in record:
            call.facts["product"] = record["delivery"]["sha256"]
        if self.statuses.get(call.key) not in ENDINGS:
            self.statuses[call.key] = record["status"]


def _digest(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:12]
