"""One admitted job, from its first orders to its end.

A case is the only writer of its job's records, and does one thing at a time. Nothing is said to a satellite, a
station or a client before the records have it.
"""

import math

from msgspec.structs import replace

from overfly.ground.control.courier import Sent, orders_of
from overfly.ground.control.news import News
from overfly.ground.control.office import Office
from overfly.ground.control.repair import GRACE_S, GivenUp, Repairer
from overfly.ground.control.setbacks import Setbacks
from overfly.ground.network.notes import Ended, Landed, Resend
from overfly.ground.records.schema import Live
from overfly.model.future import Future
from overfly.model.job import UNDER_WAY, Delivery, JobRecord, Status
from overfly.model.messages import EXPIRY_S, Bulletin, Dispatch, Order, Report
from overfly.model.plan import Task
from overfly.model.ports import sleep

WHOLE_FRESH_WALL_S = 0.5
"""A product is accepted only on very recent word that it is on two disks."""


class Case:
    def __init__(self, office: Office, record: JobRecord, live: Live, *, is_unlogged: bool = True) -> None:
        """`is_unlogged` says of a job that is delivered already whether its delivery has yet to be logged."""
        self._is_logged = record.ended and not is_unlogged
        self._office = office
        self._host = office.host
        self.record = record
        self.live = live
        self.news = News()
        self.ended: Future[JobRecord] = Future()
        self._orders: dict[str, Order] = {}
        self._unanswered: dict[str, Sent] = {}
        self._setbacks = Setbacks(office, self.news, record)
        self._repairer = Repairer(office, self.news, self._setbacks, live.plan)
        self._cancelling = False
        self._resend_s = math.inf
        self._asked_again_s = -math.inf
        self._wakeup: Future[None] = Future()
        office.reliance.add(record.key, live.relied_on)

    # What the leader passes on

    def reported(self, bulletin: Bulletin, report: Report) -> None:
        self._office.logbook.report(bulletin, report, self.news)
        if not self.news.take(bulletin, report):
            return
        self._office.reliance.add(self.record.key, (bulletin.node,))
        order = self._orders.get(bulletin.node)
        if order is not None and report.revision >= order.revision:
            self._unanswered.pop(bulletin.node, None)
        self._repairer.reported(bulletin, report, self.live.plan)
        self.wake()

    def landed(self, landed: Landed) -> None:
        known = self.news.landed.get(landed.station)
        if known is not None and known.at_s > landed.at_s:
            return  # It was overtaken on its way.
        if known is None and landed.at_s < self._asked_again_s:
            self._office.tell(landed.station, Resend(self.record.key))
        self.news.landed[landed.station] = landed
        self.wake()

    def node_changed(self, node: str) -> None:
        """It has gone down or come back. Orders that may have been on board, or are for it, go again."""
        for satellite, sent in self._unanswered.items():
            if satellite == node or node in sent.via:
                self._unanswered[satellite] = Sent(self._host.now())
        self._repairer.node_changed(node)
        self.wake()

    def outage_planned(self) -> None:
        self._repairer.look_ahead(self.live.plan)
        self.wake()

    def cancel(self) -> None:
        self._cancelling = True
        self.wake()

    def wake(self) -> None:
        self._wakeup.resolve(None)

    # Its life

    async def run(self, *, inherited: bool) -> None:
        """`inherited` from an earlier leader, who may have died before logging or sending anything."""
        if not self.record.ended:
            self._issue(inherited=inherited)
            if self.record.setback is None:
                self._setbacks.notice_late_admission(self.record, self.live)
            if inherited:
                self._repairer.inherited()
        while not self.record.ended and self._office.in_term:
            wakeup = self._wakeup = Future()
            await self._tend()
            if not self.record.ended and not wakeup.done:
                self._host.at(self._next_look_s(), lambda woken=wakeup: woken.resolve(None))  # type: ignore[misc]
                await wakeup
        if self.record.ended:
            await self._wind_up()

    async def _tend(self) -> None:
        now_s, is_down = self._host.now(), self.news.is_all_down(self._office.landed_since_s())
        logged = self._setbacks.latest
        self._setbacks.notice_wait_on_ground(self.live, is_down=is_down)
        if self._setbacks.latest != logged:
            # The entry may name the very depots whose word the delivery rests on, so they must say it once more.
            self._asked_again_s = self._resend_s = now_s
        if (delivery := self._acceptable()) is not None:
            await self._end(replace(self.record, status="delivered", delivery=delivery))
        elif self._cancelling:
            await self._end(replace(self.record, status="cancelled"))
        elif now_s > self.record.due_s + GRACE_S:
            await self._fail(f"still not delivered {GRACE_S / 3600:.0f} hours after its deadline")
        elif is_down:
            self._collect()
        elif self.news.errors and (
            failed := [t for t in self.live.plan.tasks if t.output in self.news.errors]
        ):
            await self._fail_for_plug_in(failed[0])
        else:
            self._resend_s = math.inf
            if now_s >= self._repairer.due_s(self.live.plan):
                await self._review()
            if not self.record.ended:
                self._chase_orders()
                self._repairer.log_superseded(self.live.plan)
                await self._advance_status()

    def _acceptable(self) -> Delivery | None:
        """The delivery, once two depots have just confirmed it."""
        office, now_s = self._office, self._host.now()
        fresh_s = max(now_s - office.wall(WHOLE_FRESH_WALL_S), self._asked_again_s)
        return self.news.whole_at(min(2, len(office.fleet.depots)), fresh_s, office.health.troubled_s)

    def _next_look_s(self) -> float:
        now_s = self._host.now()
        if self._resend_s < math.inf:
            return self._resend_s
        answers_s = (sent.answer_due_s for sent in self._unanswered.values())
        return max(
            now_s, min(self._repairer.due_s(self.live.plan), self.record.due_s + GRACE_S + 1, *answers_s)
        )

    def _collect(self) -> None:
        """The product is down. Have the stations send it on again if two sites do not soon have it."""
        now_s = self._host.now()
        if now_s >= self._resend_s:
            for station in self.news.landed:
                self._office.tell(station, Resend(self.record.key))
        if not now_s < self._resend_s < math.inf:
            self._resend_s = now_s + self._office.wall(WHOLE_FRESH_WALL_S)

    async def _advance_status(self) -> None:
        done = [task for task in self.live.plan.tasks if task.output in self.news.ends_s]
        captures = sum(task.target is not None for task in self.live.plan.tasks)
        status: Status = "capturing" if done else "accepted"
        if sum(task.target is not None and task.output in self.news.made for task in done) == captures:
            status = "processing"
        if self.news.landed or any(output.step == self.live.job.product for output in self.news.made):
            status = "downlinking"
        if UNDER_WAY.index(status) > UNDER_WAY.index(self.record.status):
            await self._write(replace(self.record, status=status))

    async def _write(self, record: JobRecord, live: Live | None = None) -> None:
        record = replace(record, setback=self._setbacks.latest)
        await self._office.pen.update(record, live)
        self.record, self.live = record, live or self.live
        if live is not None:
            self._office.reliance.add(record.key, live.relied_on)

    # Orders

    def _issue(self, *, inherited: bool = False) -> None:
        """Send each satellite its part of the plan, if that has changed."""
        job, plan, fleet = self.live.job, self.live.plan, self._office.fleet
        self._host.log(
            "booked",
            job=job.key,
            nodes=sorted(plan.nodes() | set(fleet.depots) - set(fleet.sites)),
            revision=plan.revision,
            expected_s=plan.delivery_s,
            spans=plan.spans(),
        )
        self._office.booker.issued(plan)
        self.news.ways[plan.revision] = {
            node: (self.live.planned_by, way.station, *(hop.to for hop in way.route))
            for node, way in plan.orders.items()
        }
        expires_s = self.record.due_s + EXPIRY_S
        blamed = {node: chapter.at_s for chapter in self.live.chapters for node in chapter.about}
        nothing = Order(job.key, plan.revision, (), (), {}, job.product, expires_s, blamed)
        orders = dict.fromkeys(self._orders, nothing) | orders_of(job, plan, expires_s, blamed)
        for node, order in orders.items():
            old = self._orders.get(node)
            if (
                old is None
                or node in plan.orders
                or (old.tasks, old.shipments) != (order.tasks, order.shipments)
            ):
                self._orders[node] = order
                self._unanswered[node] = Sent(math.inf)
                if node not in self._office.health.down:
                    way = None if inherited else plan.orders.get(node)
                    self._unanswered[node] = self._office.courier.ask(node, Dispatch(order), way)
                    if way and len(way.route) > 1:
                        self._office.courier.send_again(node, Dispatch(order), way)

    def _chase_orders(self) -> None:
        """A missing answer causes a question, and nothing more. The order itself is the question."""
        for node, sent in self._unanswered.items():
            if sent.answer_due_s <= self._host.now():
                is_down = node in self._office.health.down
                ask = self._office.courier.ask
                self._unanswered[node] = (
                    Sent(math.inf) if is_down else ask(node, Dispatch(self._orders[node]))
                )

    # Repair

    async def _review(self) -> None:
        outcome = await self._repairer.review(self.record, self.live)
        if isinstance(outcome, GivenUp):
            await self._fail(outcome.reason)
        elif outcome is not None:
            plan = outcome.live.plan
            await self._write(replace(self.record, expected_s=plan.delivery_s), outcome.live)
            self._host.log("replanned", job=plan.job, about=outcome.about, revision=plan.revision)
            self._issue()
            self._repairer.look_ahead(plan)

    # The end

    async def _fail(self, reason: str) -> None:
        blamed = self._repairer.about or self.live.chapters[-1].about
        culprits = (
            f"set back by {', '.join(blamed)}" if blamed else self._setbacks.latest or "the cause is unknown"
        )
        await self._end(replace(self.record, status="failed", reason=f"{reason}; {culprits}"))

    async def _fail_for_plug_in(self, task: Task) -> None:
        """No repair would help."""
        self._setbacks.log("plug_in_failed", [task.node], self.live)
        reason = f"step {task.output.step}: {self.news.errors[task.output]}"
        await self._end(replace(self.record, status="failed", reason=reason))

    async def _end(self, record: JobRecord) -> None:
        record = replace(record, ended_s=self._host.now(), setback=self._setbacks.latest)
        story = self.live.story(record, self.news.runs(), self._office.fleet.settings.piece_mb)
        await self._office.pen.end(story, earliest_due_s=record.due_s - self.live.unseen_s)
        self.record = record

    async def _wind_up(self) -> None:
        """The live record goes last, so a leader that dies here leaves its successor to do this again."""
        office, record, plan = self._office, self.record, self.live.plan
        if record.delivery is not None:
            if not self._is_logged:
                self._setbacks.notice_wait_for_log(record, self.live)
            self._host.log(
                "delivered",
                job=record.key,
                attempts=record.delivery.attempts,
                sha256=record.delivery.sha256,
                priority=record.priority,
                wait_s=(record.ended_s or 0) - record.start_s,
            )
        elif record.status == "failed":
            self._host.log("failed", job=record.key, reason=record.reason)
        else:
            self._host.log("cancelled", job=record.key)
        self.ended.resolve(record)
        for station in self.news.landed:
            office.tell(station, Ended(record.key, record.delivery))
        holders = {
            *self._orders,
            *self.news.heard,
            *(s.destination for s in plan.shipments),
            *(c.node for c in plan.copies),
        }
        told_s = self._host.now()
        for node in sorted(holders & office.fleet.index.keys()):
            if not office.fleet.is_station(node) and node not in office.health.down:
                way = office.courier.send(node, Dispatch(ended=(record.key,)))
                told_s = max(told_s, way.route[-1].end_s if way else math.inf)
        if record.delivery is None or plan.revision > 1:
            await office.pen.logged(record.key)
            # Satellites follow the plan until they hear, and pieces that a radio has been given go on.
            # So too after a repair: the product may have come by another way than the one that is booked.
            sent_s = (s.arrival_s for s in plan.shipments if s.route[0].opens_s <= told_s)
            last_s = max([plan.delivery_s, *(s.arrival_s for s in plan.shipments)])
            await sleep(self._host, min(max([told_s, *sent_s]), last_s) - self._host.now())
        await office.pen.close(record.key)
        office.booker.unbook(plan)
