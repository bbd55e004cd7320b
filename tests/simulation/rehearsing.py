"""Plays an order in parts on a simulated fleet, which has no desk: as a rehearsal, or with real jobs."""

from collections.abc import Callable
from datetime import datetime, timedelta
from typing import Any

from overfly.api.replies import respond
from overfly.desk import progress
from overfly.desk.rehearsal import Rehearsal
from overfly.desk.rounds import Round
from overfly.model.calls.principal import Principal
from overfly.model.codec import decode_json
from overfly.model.jobs.job import Answer, ErrorBody, Quote
from overfly.model.jobs.job_format import job_to_json
from overfly.orders.order import Order
from overfly.orders.parts import Cut
from overfly.orders.recipes import Terms, job_over
from tests.simulation.stage import STEP_S, Stage


class Orderer:
    def __init__(self, stage: Stage, who: Principal, cuts: list[Cut], terms: Terms) -> None:
        self.stage, self.who, self.cuts, self.terms = stage, who, cuts, terms
        self._epoch = stage.world.fleet.epoch

    def call(self, name: str, *given: object, **more: object) -> Any:
        """Ask a site that is up, until it is sure."""
        world = self.stage.world
        while True:
            site = next(world.machines[it] for it in world.fleet.sites if world.machines[it].alive)
            asked = getattr(site.core.service, name)(*given, self.who, **more)
            while not asked.done:
                world.timeline.run_until(self.stage.now_s + STEP_S)
            if not (isinstance(answer := asked.result(), Answer) and answer.code == 503):
                return answer
            self.stage.run(10)

    def new_rehearsal(self, key: str = "trial") -> Rehearsal:
        return Rehearsal(self._new_order(key), self.cuts, self._epoch)

    def rehearse(self, between: Callable[[], None] = lambda: None) -> Rehearsal:
        for job, rehearsed in (rehearsal := self.new_rehearsal()):
            answer = self.call("quote", job_to_json(job), rehearsed=rehearsed)
            rehearsal.hear(answer if isinstance(answer, Quote) else _error(answer))
            between()
        return rehearsal

    def place(self, key: str = "real") -> Order:
        """Submit the parts in rounds, as the desk does, and return the order once it has ended."""
        order = self._new_order(key)
        while not order.ended:
            tries = Round(self.cuts)
            for number, (cut, part) in enumerate(zip(self.cuts, order.parts, strict=True)):
                if order.wants(part) and tries.is_worth_trying(cut):
                    job = job_over(cut.tiles, order.recipe, progress.terms_of(order, part, self._now()))
                    if (answer := self.call("submit", job_to_json(job))).record:
                        order = progress.with_jobs(order, [answer.record], self._epoch, self._now())
                    else:
                        tries.note(number, _error(answer))
            order = tries.with_refusals(order, self._now())
            self.stage.run(tries.rest.total_seconds())
            records = [self.call("status", key).record for key in progress.counted_jobs(order)]
            order = progress.with_jobs(order, records, self._epoch, self._now())
        return order

    def _now(self) -> datetime:
        return self._epoch + timedelta(seconds=self.stage.now_s)

    def _new_order(self, key: str) -> Order:
        return progress.new_order(key, self.who.owner, "mosaic", self.terms, "", self.cuts, self._now())


def _error(answer: Answer) -> ErrorBody:
    return decode_json(bytes(respond(answer).body), ErrorBody)
