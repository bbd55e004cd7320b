"""Asks the sites what they have of a job's product, just before its end is written.

A job is delivered only if two sites answer that they have the same bytes, and it does not fail if two do. The stations'
reports only tell a shard when to ask, since they may be of any age by the time that its request comes here.

An answer counts because it answers this very question, and not because it is recent. It stops counting if its site
falls silent or restarts before the other has answered, or if this site is paused meanwhile.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from overfly.ground.estimation.holders import product_at_two
from overfly.ground.network.calls import Calls
from overfly.ground.network.messages import AskReport, StationReport
from overfly.ground.products.parts import is_same
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.sharding.shards import ShardLink
from overfly.model import codec
from overfly.model.future import Future
from overfly.model.jobs.job import Answer, Delivery, JobRecord


class _Word(NamedTuple):
    report: StationReport
    heard_s: float


class Confirmations:
    def __init__(self, state: FleetKeeper, calls: Calls) -> None:
        self._state, self._calls = state, calls

    async def bear_out(self, record: JobRecord, sites: Sequence[str], owner: ShardLink) -> bool:
        """Return whether the answers of `sites` agree with a job's ending. If not, its shard gets them."""
        state, asked_s = self._state, self._state.now_s
        words = await self._ask(
            record.key, sites if record.delivery else filter(state.membership.hears, sites)
        )
        # A site that was blamed while another took its time answers once more. Blames can follow without end.
        if doubted := [s for s, word in words.items() if record.delivery and state.doubts(s, word.heard_s)]:
            words = await self._ask(record.key, doubted, {s: words[s] for s in words if s not in doubted})
        found = self._product(words)
        agrees = is_same(found, record.delivery) if found and record.delivery else found is record.delivery
        if agrees and state.membership.is_awake_since(asked_s):
            return True
        state.tell_of_stations()
        for word in words.values():
            owner.send(word.report)
        return False

    def _ask(
        self, key: str, sites: Iterable[str], known: Mapping[str, _Word] = {}
    ) -> Future[dict[str, _Word]]:
        """Return the sites' answers, as soon as two have the product or no two can have it."""
        words, awaited, outcome = dict(known), list(sites), Future[dict[str, _Word]]()

        def take(site: str, answer: Future[Answer]) -> None:
            awaited.remove(site)
            if (body := answer.result().body) is not None:
                words[site] = _Word(codec.decode(body, StationReport), self._state.now_s)
            has_one = any(arrival.whole for word in words.values() for arrival in word.report.arrivals)
            if self._product(words) or len(awaited) + has_one < 2:
                outcome.resolve(dict(words))

        for site in awaited:
            answer = self._calls.ask_while_heard(site, AskReport, key)
            answer.when_done(partial(take, site, answer))
        if not awaited:
            outcome.resolve(words)
        return outcome

    def _product(self, words: dict[str, _Word]) -> Delivery | None:
        membership = self._state.membership
        return product_at_two(
            word.report
            for site, word in words.items()
            if membership.hears(site) and membership.boot_s(site) <= word.report.at_s
        )
