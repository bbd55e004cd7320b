"""One fleet's part in the campaign: rounds of damage, each of which the fleet must heal by itself.

A round damages two control sites, the plain station and two satellites, while they run or while they are down, and
then restarts them in one of several ways. The promise is for the damage *between repairs*, so:

- The next round begins only once every store is sound and every product has two good copies.
- A site's etcd files cannot be judged from outside. They count as damaged until the site has restarted and answers
  again, so a round without a restart is followed by one on the same two sites.
- Products survive one damaged store. A few rounds damage two, which the records must survive. A product that had
  no copy elsewhere may then be lost, and must get 503.
- If all sites restart and the only plain station has lost its whole folder, nothing vouches for their disks. Only then
  may they wait for an operator, who tells them to go on. They must then have lost nothing.
"""

import asyncio
import json
import random
import shutil
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

import aiohttp

from overfly.client import Client
from tests.campaign.clients import Clients
from tests.campaign.damage import Damage, File, Vandal, files_in
from tests.campaign.fleet import NODES, PLAIN_STATIONS, SATELLITES, SITES, NotHealed, RunningFleet
from tests.campaign.stores import Unsound, products_held
from tests.campaign.verdict import ENDINGS, UNSURE, wrong_answers

PLAYS = (
    ("running", "none"),
    ("running", "damaged nodes"),
    ("running", "sites in turn"),
    ("running", "sites together"),
    ("running", "whole fleet"),
    ("down", "damaged nodes"),
    ("down", "sites in turn"),
    ("down", "sites together"),
    ("down", "whole fleet"),
)
"""The state of the nodes when they are damaged, and what is restarted afterwards."""
NO_WITNESS = "no plain station answers"
TWO_STORES_SHARE = 0.15
IN_PARTS_MB = 28_000
"""A capture whose product is kept in parts. Their files outnumber the rest, so only every other fleet has one."""
STEADY_S = 2.0
"""A node counts as running once its process is this old."""


@dataclass
class Outcome:
    seed: int
    damages: list[Damage] = field(default_factory=list)
    healing_s: list[float] = field(default_factory=list)
    """For each round, from the damage until the fleet was seen to be whole."""
    problems: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)


class Trial:
    def __init__(self, folder: Path, seed: int, python: str, patience_s: float) -> None:
        self._folder, self._patience_s = folder, patience_s
        self._chance = random.Random(f"rounds {seed}")
        self._vandal = Vandal(random.Random(f"damage {seed}"))
        self._fleet = RunningFleet(python, folder / "data", patience_s)
        self._outcome = Outcome(seed)
        self._unrepaired_sites: list[str] = []
        self._holders: dict[str, set[str]] = {}
        """The nodes that had a good copy of each product, when the fleet was last whole."""
        self._may_be_lost: set[str] = set()
        self._ever_at_risk: set[str] = set()
        self._answered_alarms: list[dict[str, Any]] = []

    async def run(self, rounds: int) -> Outcome:
        shutil.rmtree(self._folder, ignore_errors=True)
        self._folder.mkdir(parents=True)
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(5)) as http:
            self._clients = Clients(http, self._fleet, random.Random(f"clients {self._outcome.seed}"))
            try:
                await self._fleet.start()
                await self._play(rounds)
            except* NotHealed as errors:
                self._outcome.problems.append(f"round {self._clients.round}: {errors.exceptions[0]}")
            finally:
                await self._fleet.stop()
        self._judge()
        return self._outcome

    async def _play(self, rounds: int) -> None:
        clients = self._clients
        async with asyncio.TaskGroup() as tasks:
            load = [tasks.create_task(clients.keep_polling()) for _ in range(3)]
            load += map(tasks.create_task, (clients.keep_changing_tokens(0.2), self._count_crashes()))
            ordering = tasks.create_task(clients.keep_ordering())
            await self._warm_up()
            plays = [play for _ in range(rounds) for play in self._chance.sample(PLAYS, len(PLAYS))]
            for clients.round, (state, restart) in enumerate(plays[:rounds], 1):
                await self._round(state, restart)
            ordering.cancel()
            await self._finish()
            for task in load:
                task.cancel()

    async def _count_crashes(self) -> None:
        while True:
            self._fleet.processes()
            await asyncio.sleep(0.2)

    async def _warm_up(self) -> None:
        """Go on until etcd has made a snapshot at every site, and some jobs are archived."""
        fleet = self._fleet
        if self._outcome.seed % 2 == 0:
            await self._clients.order(plain=True, size_mb=IN_PARTS_MB)
        writing = asyncio.create_task(self._clients.keep_changing_tokens(0))
        try:
            await fleet.until(
                lambda: all(any(fleet.folder(site).rglob("*.snap")) for site in SITES), "etcd has no snapshot"
            )
        finally:
            writing.cancel()
        await fleet.until(lambda: fleet.events("archived"), "no job is archived")
        await self._heal(NODES, SITES)

    async def _round(self, state: str, restart: str) -> None:
        fleet, chance, began_s = self._fleet, self._chance, time.monotonic()
        sites = self._unrepaired_sites or chance.sample(SITES, 2)
        stores = sites if chance.random() < TWO_STORES_SHARE else sites[:1]
        nodes = [*sites, *PLAIN_STATIONS, *self._pick_satellites()]
        self._unrepaired_sites = sites if restart == "none" else []
        if state == "down":
            await (fleet.stop() if restart == "whole fleet" else fleet.freeze(nodes))
        parts = [(site, True) for site in sites] + [(node, False) for node in (*stores, *nodes[2:])]
        before = len(self._outcome.damages)
        for node, of_etcd in parts:
            files = [file for file in self._files(node) if file.name.startswith("etcd/") == of_etcd]
            if damage := await asyncio.to_thread(self._vandal.damage_one_of, files):
                self._outcome.damages.append(damage)
                self._log("damages", state=state, restart=restart, **asdict(damage))
        if state == "running":  # Clients meet the damage before a restart can clear it.
            await self._clients.sweep(sites)
        alarms = self._fleet.events("failure")
        await self._restart(restart, nodes, frozen=state == "down")
        erased = {damage.node for damage in self._outcome.damages[before:] if damage.kind == "delete folder"}
        if erased.issuperset(PLAIN_STATIONS) and restart in ("sites together", "whole fleet"):
            await self._end_wait_for_a_witness(alarms)
        await self._heal(nodes, sites, both_stores=stores == sites)
        self._judge_crashes([node for node, _ in parts])
        self._outcome.healing_s.append(time.monotonic() - began_s)
        self._outcome.counts[f"rounds: damaged while {state}, restarting {restart}"] += 1

    def _files(self, node: str) -> list[File]:
        return list(files_in(node, self._fleet.folder(node)))

    def _pick_satellites(self) -> list[str]:
        """The one with the most files, which holds job data if any does, and one at random."""
        shuffled = self._chance.sample(SATELLITES, len(SATELLITES))
        return [shuffled[0], max(shuffled[1:], key=self._count_files)]

    def _count_files(self, node: str) -> int:
        return sum(not file.is_set_aside for file in self._files(node))

    async def _restart(self, restart: str, damaged: list[str], *, frozen: bool) -> None:
        fleet = self._fleet
        if restart == "whole fleet":
            await fleet.stop()
            await fleet.start()
        elif restart == "sites together":
            await fleet.freeze(SITES)
            fleet.kill({*SITES, *damaged})
        elif restart == "damaged nodes":
            fleet.kill(damaged)
        elif restart == "sites in turn":
            first = [node for node in damaged if frozen or node not in SITES]
            fleet.kill(first)
            for site in self._chance.sample(SITES, len(SITES)):
                if site not in first:
                    await self._await_answers()
                    fleet.kill([site])

    async def _end_wait_for_a_witness(self, earlier_alarms: list[dict[str, Any]]) -> None:
        give_up_s, key = time.monotonic() + self._patience_s, max(self._clients.statuses)
        while (call := await self._clients.ask("status", key, SITES[0])).code in UNSURE:
            if time.monotonic() > give_up_s:
                raise NotHealed(f"after {self._patience_s:.0f} s, a site does not answer: {call}")
            if NO_WITNESS in (call.reason or ""):
                with Client(
                    list(self._fleet.urls.values()), self._fleet.token, retry_for_s=self._patience_s
                ) as operator:
                    await asyncio.to_thread(operator.accept_loss)
            await asyncio.sleep(0.2)
        await self._await_answers()
        alarms = (it for it in self._fleet.events("failure") if it not in earlier_alarms)
        self._answered_alarms += [it for it in alarms if NO_WITNESS in it.get("reason", "")]

    async def _await_answers(self, kind: str = "status", key: str = "") -> None:
        """Wait until every site has answered for a job, by default the newest."""
        give_up_s, key = time.monotonic() + self._patience_s, key or max(self._clients.statuses)

        async def at(site: str) -> None:
            while (call := await self._clients.ask(kind, key, site)).code in UNSURE:
                if time.monotonic() > give_up_s:
                    raise NotHealed(f"after {self._patience_s:.0f} s, a site does not answer: {call}")
                await asyncio.sleep(0.2)

        await asyncio.gather(*map(at, SITES))

    async def _heal(self, damaged: Iterable[str], sites: Iterable[str], *, both_stores: bool = False) -> None:
        """Wait until the fleet is whole, and raise `NotHealed` if that does not come."""
        give_up_s = time.monotonic() + self._patience_s
        safe = {key for key, holders in self._holders.items() if holders.difference(sites)}
        await self._await_answers()
        while True:
            if both_stores:
                self._may_be_lost |= self._clients.statuses.keys() - safe
                self._ever_at_risk |= self._may_be_lost
            if not (flaw := await self._flaw(damaged, sites)):
                delivered = {key for key, status in self._clients.statuses.items() if status == "delivered"}
                self._may_be_lost &= {key for key in delivered if not self._holders.get(key)}
                self._outcome.counts["products lost with both their stores"] = len(self._may_be_lost)
                return
            self._log("flaws", flaw=flaw)
            if time.monotonic() > give_up_s:
                raise NotHealed(f"after {self._patience_s:.0f} s, {flaw}")
            await asyncio.sleep(1)

    async def _flaw(self, damaged: Iterable[str], sites: Iterable[str]) -> str | None:
        """The first thing found that is not yet as it should be."""
        processes = self._fleet.processes()
        if down := [
            n for n in NODES if n not in processes or processes[n].create_time() > time.time() - STEADY_S
        ]:
            return f"{down} do not stay up"
        unanswered = [call for call in await self._clients.sweep(sites) if call.code in UNSURE]
        products = dict(self._clients.products)
        holders: dict[str, set[str]] = {key: set() for key in products}
        for node in dict.fromkeys((*damaged, *SITES, *PLAIN_STATIONS)):
            try:
                held = await asyncio.to_thread(
                    products_held, processes[node], self._fleet.folder(node), products
                )
            except Unsound as error:
                return f"the store of {node} is unsound: {error}"
            for key in held if node not in SATELLITES else ():
                holders[key].add(node)
        lost = {key for key in self._may_be_lost if not holders.get(key)}
        for call in unanswered:
            if (call.call, call.code) != ("product", 503) or call.key not in lost:
                return f"a site does not answer: {call}"
        if short := {key: nodes for key, nodes in holders.items() if len(nodes) < 2 and key not in lost}:
            return f"{len(short)} products lack two good copies, such as {next(iter(short.items()))}"
        if self._fleet.processes() != processes:
            return "nodes keep restarting"
        self._holders = holders
        return None

    async def _finish(self) -> None:
        """The healed fleet must deliver new jobs, end all the old ones, and have everything at every site."""
        clients = self._clients
        clients.round += 1
        try:
            async with asyncio.timeout(self._patience_s):
                fresh = [await clients.order(plain=True) for _ in range(5)]
                while waiting := [key for key, status in clients.statuses.items() if status not in ENDINGS]:
                    await asyncio.gather(asyncio.sleep(0.5), *(clients.ask("status", key) for key in waiting))
        except TimeoutError:
            waiting = [key for key, status in clients.statuses.items() if status not in ENDINGS]
            raise NotHealed(f"jobs are not admitted, or do not end: {waiting}") from None
        if undelivered := [key for key in fresh if clients.statuses.get(key) != "delivered"]:
            raise NotHealed(f"new jobs were refused or failed: {undelivered}")
        await self._heal(NODES, SITES)
        for key in list(clients.statuses):  # For a history, a site reads the archive itself and not an index.
            await self._await_answers("history", key)
        self._judge_crashes([])

    def _judge_crashes(self, just_damaged: list[str]) -> None:
        """A node may end itself to get rid of damage: twice for each of this round, and once for older damage."""
        crashes, ever_damaged = self._fleet.crashes, {damage.node for damage in self._outcome.damages}
        for node, number in crashes.items():
            if number > 2 * just_damaged.count(node) + (node in ever_damaged):
                self._outcome.problems.append(f"round {self._clients.round}: {node} crashed {number} times")
        self._outcome.counts["crashes"] += crashes.total()
        crashes.clear()

    def _judge(self) -> None:
        outcome, clients = self._outcome, self._clients
        outcome.problems += wrong_answers(clients.history)
        outcome.counts.update(f"jobs {status}" for status in clients.statuses.values())
        alarms = self._fleet.events("failure")
        outcome.counts.update(f"alarms: {alarm['kind']}" for alarm in alarms)
        outcome.problems += [f"a loss was reported: {alarm}" for alarm in alarms if self._is_loss(alarm)][:3]
        outcome.counts["calls"] = len(clients.history)
        outcome.counts["calls with no answer or 503"] = sum(call.code in UNSURE for call in clients.history)
        with (self._folder / "history.jsonl").open("w") as history:
            history.writelines(json.dumps(vars(call)) + "\n" for call in clients.history)
        (self._folder / "problems.txt").write_text("".join(f"{problem}\n" for problem in outcome.problems))
        if not outcome.problems:
            shutil.rmtree(self._folder / "data" / "disks")

    def _is_loss(self, alarm: dict[str, Any]) -> bool:
        if alarm["kind"] == "product_lost":
            return not self._ever_at_risk.issuperset(alarm["jobs"])
        return alarm["kind"] in ("archive_lost", "records_lost") and alarm not in self._answered_alarms

    def _log(self, name: str, **fields: object) -> None:
        line = {"round": self._clients.round, "at_s": time.monotonic(), "unix_s": time.time(), **fields}
        with (self._folder / f"{name}.jsonl").open("a") as log:
            log.write(json.dumps(line) + "\n")


def run_trial(folder: Path, seed: int, rounds: int, python: str, patience_s: float) -> Outcome:
    """Play one fleet in `folder`. Its disks are kept there if anything went wrong."""
    return asyncio.run(Trial(folder, seed, python, patience_s).run(rounds))
