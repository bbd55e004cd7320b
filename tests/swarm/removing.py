"""Plays any trial while owners delete products and an operator changes the policy of expiry, and strikes just then.

It holds that only those two remove a product, that it then answers 410 at every site for good, that its key stays
taken, and that in the end no disk has a byte of it. Some fleets keep three copies, and some an object store that fails.
"""

import hashlib
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path
from random import Random
from typing import Any
from unittest.mock import patch

from overfly.ground.products import bin
from overfly.ground.products.objects import name_of, notice_of
from overfly.ground.products.parts import parts_of, products_in
from overfly.ground.products.tenancy import LOOK_WALL_S, SETTLE_WALL_S
from overfly.ground.records.schema import EXPIRY, HEAD, TOMBSTONE, head_of, policy_of
from overfly.ground.site import SiteCore
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.future import Future
from overfly.model.jobs.expiry import ExpiryChange, Horizon
from overfly.model.jobs.job import Answer
from overfly.model.timeouts import FROZEN_WALL_S
from overfly.runs.calls import Call
from overfly.workloads.faults import Fault
from tests.swarm import trial as trials
from tests.swarm.fleets import fleet_of
from tests.swarm.trial import Event, Outcome, Trial

SPAN_S = 3 * 3600
KEPT_S = (None, 60, 900, 3600)
DELETED_AFTER_S = (0, 1, 30, 300, 3000)
OBJECT_STORE = (
    'product_store = { endpoint = "http://127.0.0.1:1", bucket = "simulated", keys_file = "/none" }'
)


def with_settings(lines: str) -> AbstractContextManager[object]:
    """Open a block in which a new trial's fleet has these lines in its table `[overfly]`."""
    text_of = trials.text_of
    return patch.object(
        trials, "text_of", lambda shape: text_of(shape).replace("[overfly]", f"[overfly]\n{lines}")
    )


def removing(seed: int, base: type[Trial]) -> type[Trial]:
    rng = Random(f"{seed} removals")

    class RemovingTrial(base):
        def __init__(self, folder: Path, shape: str, *given: Any, **more: Any) -> None:
            copies = f"product_copies = {min(3, len(fleet_of(shape).sites))}"
            with with_settings(rng.choice(("", "", copies, OBJECT_STORE))):
                super().__init__(folder, shape, *given, **more)
            turns_s = sorted(rng.sample(range(SPAN_S - 3600), 4))
            self.store_outages += zip(turns_s[::2], turns_s[1::2], strict=True)
            for is_down, at_s in zip((True, False) * 2, turns_s, strict=True):
                self.world.timeline.at(at_s, partial(setattr, self.world.bucket, "is_down", is_down))
            self._watch = RemovalWatch(self)
            self._deleted_share, self._strikes = rng.choice((0.2, 0.6, 1)), rng.choice((0, 1, 3))
            self.listeners.append(self._hear)
            for _ in range(rng.choice((0, 1, 3))):
                self.world.timeline.at(rng.uniform(0, SPAN_S), self._set_policy)
            for _ in range(200):
                self.world.timeline.at(rng.uniform(0, SPAN_S), self._fetch_any)
            self.busy_until_s = max(self.busy_until_s, SPAN_S)

        def _ask_any(self, call: Callable[[SiteCore], Future[Any]]) -> None:
            self.world._ask(rng.choice(self.world.fleet.sites), lambda core, *_: call(core))

        def _set_policy(self) -> None:
            days = (kept_s := rng.choice(KEPT_S)) and kept_s / 86_400
            change = ExpiryChange(days, days and rng.choice((None, days, 2 * days)))
            self._ask_any(lambda core: core.expiry.change(change, FIRST_OPERATOR))

        def _delete(self, key: str) -> None:
            self._watch.asked.add(key)
            for _ in range(rng.choice((1, 3))):
                self._ask_any(lambda core: core.service.delete_product(key, FIRST_OPERATOR))

        def _fetch_any(self) -> None:
            if delivered := [record.key for record in self.records() if record.delivery]:
                self._watch.fetch(rng.choice(self.world.fleet.sites), rng.choice(delivered))

        def _hear(self, event: Event) -> None:
            if event["event"] == "uploaded":
                self._watch.check_upload(event)
            if self.now_s > SPAN_S:
                return
            if event["event"] == "delivered" and rng.random() < self._deleted_share:
                self.world.timeline.after(
                    after_s := rng.choice(DELETED_AFTER_S), partial(self._delete, event["job"])
                )
                self.busy_until_s = max(self.busy_until_s, self.now_s + after_s + 60)
            elif event["event"] == "removal_asked" and self._strikes and self.is_free(event["node"]):
                self._strikes -= 1
                kind, for_s = rng.choice(("reboot", "pause")), rng.choice((20, 600))
                (self.offer or self.inject)(
                    Fault(self.now_s + rng.choice((0, 0.05, 2)), kind, event["node"], for_s=for_s)
                )

        def judge(self) -> Outcome:
            outcome = super().judge()
            problems = outcome.problems + self._watch.finish()
            figures = outcome.figures | {"removed": len(self._watch.removed_s)}
            figures["has_store"] = self.world.fleet.settings.product_store is not None
            self._write = lambda *_: None  # The record has been closed and checked.
            stored = set(self.world.bucket.objects)
            problems += self._watch.empty_the_bin()
            return Outcome(problems, figures | {"emptied": len(stored - self.world.bucket.objects.keys())})

    return RemovingTrial


class RemovalWatch:
    def __init__(self, trial: Trial) -> None:
        self._trial, self._world = trial, trial.world
        self.asked: set[str] = set()
        """The jobs whose owner has asked to delete their product."""
        self.removed_s: dict[str, float] = {}
        self._problems: list[str] = []
        self._horizon = Horizon()
        self._commit, trial.world.cluster.commit = trial.world.cluster.commit, self._watch_commit

    def _watch_commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str]
    ) -> int | None:
        revision, now_s = self._commit(expect, put, delete), self._trial.now_s
        for key in (name.removeprefix(TOMBSTONE) for name in put if revision and name.startswith(TOMBSTONE)):
            self.removed_s.setdefault(key, now_s)
            if key not in self.asked:
                self._problems.append(f"removal: nobody has asked to delete {key}")
        if revision and HEAD in put:
            before, self._horizon = self._horizon, head_of(self._world.cluster.get(HEAD)).horizon
            allowed = before.merged(policy_of(self._world.cluster.get(EXPIRY)).horizon_at(now_s))
            now = self._horizon
            is_within = (
                before.products_s <= now.products_s <= allowed.products_s
                and before.jobs_s <= now.jobs_s <= allowed.jobs_s
            )
            comes_back = self.removed_s.keys() & self._horizon.spared
            if not is_within or comes_back:
                self._problems.append(f"removal: at {now_s:.1f} s, {before} becomes {self._horizon}")
        for record in self._trial.records():
            if record.delivery and self._horizon.covers_product(record):
                self.removed_s.setdefault(record.key, now_s)
        return revision

    def fetch(self, site: str, key: str) -> Future[Answer | None]:
        was_removed, answer = key in self.removed_s, self._world.call(site, Call("product", key))

        def judge() -> None:
            code = found.code if (found := answer.result()) else 503
            if code not in (503, 410 if key in self.removed_s else 200, 410 if was_removed else 200):
                self._problems.append(
                    f"removal: at {self._trial.now_s:.1f} s, {site} answers {code} for {key}"
                )

        answer.when_done(judge)
        return answer

    def check_upload(self, event: Event) -> None:
        """The check of a record takes a site's word for an upload. This looks into the store itself."""
        objects, sha256 = self._world.bucket.objects, event["sha256"]
        delivery = next(it.delivery for it in self._trial.records() if it.key == event["job"])
        names = (name_of(self._world.store_owner, event["job"], delivery, i) for i in parts_of(delivery))
        is_there = hashlib.sha256(b"".join(objects.get(name, b"") for name in names)).hexdigest() == sha256
        if not is_there and event["job"] not in self.removed_s:
            self._problems.append(
                f"removal: {event['node']} has left {event['job']} to a store that lacks it"
            )

    def finish(self) -> list[str]:
        return [*self._problems, *self._leftovers()]

    def empty_the_bin(self) -> list[str]:
        """Play on as if the bin's time were up. The store must then have lost the removed products, and no other."""
        bucket, removed = self._world.bucket, set(self.removed_s)
        if not (before := set(bucket.objects)):
            return []
        with patch.object(bin, "BIN_WALL_S", 0):
            self._trial.run((SETTLE_WALL_S + LOOK_WALL_S + FROZEN_WALL_S) * self._world.timeline.speed)
        may_stay = self._objects_of(lambda key: key not in removed)
        must_stay = before & self._objects_of(lambda key: key not in self.removed_s)
        return [
            *(
                f"removal: the object store still has {name}"
                for name in sorted(bucket.objects.keys() - may_stay)
            ),
            *(
                f"removal: the object store has lost {name}"
                for name in sorted(must_stay - bucket.objects.keys())
            ),
        ]

    def _objects_of(self, is_meant: Callable[[str], bool]) -> set[str]:
        return {
            name_of(self._world.store_owner, it.key, it.delivery, index)
            for it in self._trial.records()
            if it.delivery and is_meant(it.key)
            for index in parts_of(it.delivery)
        }

    def _leftovers(self) -> Iterator[str]:
        long_ago_s = self._trial.now_s - FROZEN_WALL_S * self._world.timeline.speed
        is_settled = all(fault.at + (fault.for_s or 0) < long_ago_s for fault in self._trial.faults)
        kept = (
            it.delivery for it in self._trial.records() if self.removed_s.get(it.key, math.inf) >= long_ago_s
        )
        # A site deletes nothing from the store until a copy of its fleet would have shown itself.
        held_s = long_ago_s - (SETTLE_WALL_S + LOOK_WALL_S) * self._world.timeline.speed
        may_delete = max([0, *(fault.at + (fault.for_s or 0) for fault in self._trial.faults)]) < held_s
        bucket, owner = self._world.bucket, self._world.store_owner
        binned: set[str] = set()
        for it in self._trial.records():
            if it.delivery and notice_of(owner, it.key, it.delivery) in bucket.marks:
                binned.update(name_of(owner, it.key, it.delivery, i) for i in parts_of(it.delivery))
                if it.key not in self.removed_s:
                    yield f"removal: the product of {it.key} is in the bin, though nobody has removed it"
        may_wait = binned if bin.BIN_WALL_S else set()
        if may_delete and len(bucket.objects.keys() - may_wait) > sum(it.part_count for it in kept if it):
            yield "removal: the object store has a removed product that is not waiting in the bin"
        for site in self._world.fleet.sites:
            machine = self._world.machines[site]
            for key in products_in(machine.disk.labels) if machine.running and is_settled else ():
                if self.removed_s.get(key, math.inf) < long_ago_s:
                    yield f"removal: {site} still has the product of {key}"
