"""Checks promise 3 and delivery: a job has one product, with one lineage and the right bytes, at two ground sites.

Each product is recomputed from the captures that were accepted, so a wrong input at any step changes its checksum.
Another job's product is recomputed in the same way where it is an input.
"""

import hashlib
import math
from collections.abc import Callable
from functools import lru_cache
from typing import NamedTuple

from overfly.audit.context import Audit
from overfly.audit.custody import gap_after, gap_named, overdue
from overfly.audit.events import Call, Captured, Computed, Delivered, Output, Uploaded
from overfly.audit.holdings import Part, Traces, assumed_holders
from overfly.audit.job_log import JobLog
from overfly.audit.removals import removable_s
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule
from overfly.imaging.imager import Imager
from overfly.imaging.products_read import as_taken
from overfly.imaging.raster import Shot
from overfly.model.errors import OverflyError
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import PRODUCT, Job, Step

_KEPT_INPUTS = 64


class _Recipe(NamedTuple):
    job: Job
    sizes_mb: dict[str, float]
    shots: dict[str, Shot]
    sha256: str


class Products:
    """Checks the delivery of one job at a time. `finish` then makes every product again and compares the bytes."""

    def __init__(self, audit: Audit) -> None:
        self._audit = audit
        self._recipes: list[_Recipe] = []
        self.remakes_s: list[float] = []

    def add(self, log: JobLog, job: Job, sizes_mb: dict[str, float], traces: Traces) -> None:
        audit, deliveries = self._audit, log.all(Delivered)
        if not deliveries:
            return
        accepted = deliveries[0]
        for repeat in deliveries[1:]:
            if (repeat.attempts, repeat.sha256) != (accepted.attempts, accepted.sha256):
                audit.flag(
                    Rule.ONE_PRODUCT,
                    f"job {log.key}: {accepted.node} accepted one product at {accepted.t:.1f} s, "
                    f"and {repeat.node} another at {repeat.t:.1f} s",
                )
        fetches = [call for call in log.calls if call.call == "product" and call.code == 200]
        for call in fetches:
            if call.sha256 != accepted.sha256:
                audit.flag(
                    Rule.ONE_PRODUCT, f"job {log.key}: {call} gave {call.sha256}, not {accepted.sha256}"
                )
        if wrong := _wrong_lineage(log, job, accepted):
            audit.flag(Rule.LINEAGE, f"job {log.key}: the product of {accepted.t:.1f} s {wrong}")
            return
        self._recipes.append(_recipe_of(log, job, sizes_mb))

        product = traces[Output(job.product, accepted.attempts[job.product])]
        on_ground = [
            Part(part.offset_mb, part.size_mb, [h for h in part.holdings if h.node in audit.stations])
            for part in product.parts
        ]
        delivered_s = log.endings["delivered"]
        # A delivery is logged once it is in the records. What ground control learns during that write cannot stop it.
        decided_s = delivered_s if accepted.wait_s is None else log.start_s + accepted.wait_s
        decided_s = min(max(decided_s, delivered_s - SKEW_S), delivered_s)
        gone_s = removable_s(audit, log)
        uploads = log.all(Uploaded) if audit.fleet.settings.product_store else []
        uploads_s = [event.t for event in uploads if event.sha256 == accepted.sha256]
        must_be_fetched = gone_s == math.inf and audit.has_client(log.key) and not audit.ends_without_control
        if uploads_s and must_be_fetched:
            self._check_upload(log, on_ground, fetches)
        needed_s = min([gone_s, *uploads_s])
        if wrong := self._wrong_copies(on_ground, decided_s, delivered_s, accepted.node, needed_s):
            audit.flag(Rule.GROUND_COPIES, f"job {log.key}: the product {wrong}")
        survives = uploads_s or all(part.holders(audit.record.end_s) for part in on_ground)
        if not fetches and survives and must_be_fetched:
            audit.flag(Rule.VANISHED, f"job {log.key}: delivered at {accepted.t:.1f} s, but never fetched")

    def finish(self) -> None:
        digests = _digests(self._audit, self._recipes) if self._recipes else []
        for recipe, sha256 in zip(self._recipes, digests, strict=True):
            if sha256 != recipe.sha256:
                self._audit.flag(
                    Rule.PRODUCT_BYTES,
                    f"job {recipe.job.key}: delivered {recipe.sha256}, but its captures give {sha256}",
                )

    def _check_upload(self, log: JobLog, parts: list[Part], fetches: list[Call]) -> None:
        """Check that a client got the product after the sites had left it to the store."""
        asked_s = max((call.sent for call in log.calls if call.call == "status"), default=math.inf)
        holdings = (holding for part in parts for holding in part.holdings)
        left_s = max((h.until_s for h in holdings if h.end == "released" and h.until_s < asked_s), default=0)
        if not any(call.returned + SKEW_S > left_s for call in fetches):
            self._audit.flag(
                Rule.GROUND_COPIES,
                f"job {log.key}: the product is left to the object store at {left_s:.1f} s, and never fetched from it",
            )

    def _wrong_copies(
        self, parts: list[Part], decided_s: float, delivered_s: float, acceptor: str, gone_s: float
    ) -> str | None:
        audit, wanted = self._audit, 2
        remade_s: dict[tuple[str, float], float] = {}
        # Another host's clock may date a copy after the delivery that it has caused.
        by_s = delivered_s + (audit.tolerance.skew_s if audit.record.summary.hosts > 1 else 0)
        for part in parts:
            sites = assumed_holders(audit, part, decided_s, acceptor) | part.holders(delivered_s - SKEW_S)
            # A second copy may come and be erased again within the skew, before any node can know of that.
            lately_s = (h.from_s for h in part.holdings if delivered_s - SKEW_S < h.from_s <= by_s)
            if max(map(len, (sites, *map(part.holders, lately_s)))) < wanted:
                return f"is delivered at {delivered_s:.1f} s, but {part} is at {len(sites)} ground sites"
            for holding in part.holdings:
                node, time_s = holding.node, holding.until_s
                if time_s + SKEW_S >= gone_s:
                    continue
                if holding.end == "released" and time_s >= delivered_s:
                    others = assumed_holders(audit, part, time_s, node) - {node}
                    if len(others) < wanted:
                        return (
                            f"is released by {node} at {time_s:.1f} s, leaving {''.join(others) or 'no site'}"
                        )
                elif holding.end == "destroyed" and (gap := gap_after(audit, part, holding, gone_s)):
                    if gap.until_s > delivered_s and overdue(audit, gap):
                        return gap_named(gap)
                    if gap.taker and time_s >= delivered_s:
                        remade_s[node, time_s] = max(remade_s.get((node, time_s), 0), gap.until_s - time_s)
        self.remakes_s += remade_s.values()
        return None


def shot_of(event: Captured, step: Step) -> Shot:
    """Return all that determines the bytes of the capture that `event` reports."""
    return Shot(
        event.node,
        step.lat,
        step.lon,
        event.start,
        event.off_nadir_deg,
        event.azimuth_deg,
        step.outline,
        step.baseline_s,
        step.before_baseline,
        baseline_boxes=step.baseline_boxes,
    )


def _wrong_lineage(log: JobLog, job: Job, accepted: Delivered) -> str | None:
    steps = job.steps[:-1]
    if differing := set(accepted.attempts) ^ {step.id for step in steps}:
        return f"must name one attempt of every step but the downlink, which fails for {sorted(differing)}"
    for step in steps:
        output = Output(step.id, accepted.attempts[step.id])
        made = log.made.get(output)
        if made is None or made.t > accepted.t + SKEW_S:
            return f"rests on {output}, which nothing had made"
        read = made.inputs if isinstance(made, Computed) else {}
        expected = {source: accepted.attempts[source] for source in step.inputs}
        if read != expected:
            return f"rests on {expected}, but {output} read {read} on {made.node} at {made.t:.1f} s"
    return None


def _recipe_of(log: JobLog, job: Job, sizes_mb: dict[str, float]) -> _Recipe:
    accepted = log.all(Delivered)[0]
    shots = {
        event.step: shot_of(event, job.step[event.step])
        for event in log.all(Captured)
        if accepted.attempts[event.step] == event.attempt
    }
    return _Recipe(job, sizes_mb, shots, accepted.sha256)


def _digests(audit: Audit, recipes: list[_Recipe]) -> list[str]:
    """Recompute the product of each recipe, and return its SHA-256, or an error message if that fails."""
    imager, begun = Imager(audit.fleet, audit.record.summary.stand_ins), set[str]()

    @lru_cache(maxsize=_KEPT_INPUTS)
    def product_of(key: str) -> bytes:
        log = audit.job_logs.get(key)
        if key in begun or not (log and log.job and log.all(Delivered)):
            raise OverflyError(f"its input {key} has none")
        if wrong := _wrong_lineage(log, log.job, log.all(Delivered)[0]):
            raise OverflyError(f"that of its input {key} {wrong}")
        begun.add(key)
        try:
            return _remade(imager, _recipe_of(log, log.job, audit.sizes_mb(log.job)), product_of)
        finally:
            begun.remove(key)

    digests = []
    for recipe in recipes:
        try:
            digests.append(_digest(audit.fleet, imager, recipe, product_of))
        except OverflyError as error:
            digests.append(f"no product: {error}")
    return digests


def _digest(fleet: Fleet, imager: Imager, recipe: _Recipe, product_of: Callable[[str], bytes]) -> str:
    job, sizes_mb, shots, _ = recipe
    if job.product in shots and fleet.settings.is_large(sizes_mb[job.product]):
        digest = hashlib.sha256()
        for chunk in imager.stream(shots[job.product], sizes_mb[job.product], product=True).chunks:
            digest.update(chunk)
        return digest.hexdigest()
    return hashlib.sha256(_remade(imager, recipe, product_of)).hexdigest()


def _remade(imager: Imager, recipe: _Recipe, product_of: Callable[[str], bytes]) -> bytes:
    job, sizes_mb, shots, _ = recipe
    made: dict[str, bytes] = {}
    for step in job.steps[:-1]:
        size_mb, product = sizes_mb[step.id], step.id == job.product
        if step.id in shots:
            made[step.id] = imager.capture(shots[step.id], size_mb, product=product)
        elif step.op == PRODUCT:
            made[step.id] = as_taken(product_of(step.job), step.outline)
        else:
            inputs = [made[source] for source in step.inputs]
            made[step.id] = imager.compute(
                step.op, inputs, size_mb, product=product, parameters=step.parameters, pixel_m=step.pixel_m
            )
    return made[job.product]
