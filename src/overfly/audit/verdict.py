"""The result of checking a run: the rule violations and the run's statistics, and their rendering as text."""

from collections import Counter
from dataclasses import dataclass, field
from enum import StrEnum

SHOWN_PER_RULE = 10

Figure = float | None
"""One statistic of a run. None means that it is infinite, or that it is a percentile of no values."""


class Rule(StrEnum):
    """A rule of the check.

    The text before the dot names the promise, or the group of rules, that it belongs to.
    """

    CONTACT = "world.contact"
    TERMINALS = "world.terminals"
    ORDER = "world.order"
    CAPTURE = "world.capture"
    SLEW = "world.slew"
    POWER = "world.power"
    STEP = "world.step"
    STORAGE = "world.storage"
    CROSSING = "world.crossing"
    VOLUME = "world.volume"
    LINE = "world.line"
    PREVIEW = "world.preview"
    OUTAGE = "world.outage"
    ANSWER = "promise-1.answer"
    VANISHED = "promise-1.vanished"
    GROUND_COPIES = "promise-1.ground-copies"
    DURABLE = "promise-2.durable"
    CUSTODY = "promise-2.custody"
    TWO_HOLDERS = "promise-2.two-holders"
    SAVED = "promise-2.saved"
    SUPERSEDED = "promise-2.superseded"
    SECOND_COPY = "promise-2.second-copy"
    ONE_PRODUCT = "promise-3.one-product"
    LINEAGE = "promise-3.lineage"
    PRODUCT_BYTES = "promise-3.product-bytes"
    STATUS = "promise-4.status"
    LATE = "promise-5.late"
    FAILED = "promise-5.failed"
    SET_BACK = "promise-5.set-back"
    VARIATION = "promise-5.variation"
    CLOUD = "promise-5.cloud"
    INPUT_NAMED = "inputs.named"
    INPUT_TAKEN = "inputs.taken"
    INPUT_REASON = "inputs.reason"
    POOL_RECORD = "pool.record"
    POOL_CELL = "pool.cell"
    POOL_GROUND = "pool.ground"
    POOL_TERMS = "pool.terms"
    POOL_STEPS = "pool.steps"
    POOL_CANCELLED = "pool.cancelled"
    EVENTS = "record.events"
    CLIENTS = "record.clients"
    FAULTS = "record.faults"
    CLOCKS = "record.clocks"
    SUMMARY = "record.summary"
    STORES_EMPTY = "record.stores-empty"


_HEADINGS = {
    "world": "The world's rules",
    "promise-1": "1. No job vanishes",
    "promise-2": "2. Saved data survives the loss of any one satellite",
    "promise-3": "3. One product, from one result per step",
    "promise-4": "4. Status never moves backward",
    "promise-5": "5. Admitted means feasible",
    "inputs": "Products as inputs",
    "pool": "Shared tiles",
    "record": "The record is whole and agrees with itself",
}


@dataclass(frozen=True)
class Violation:
    rule: Rule
    message: str

    def __str__(self) -> str:
        return f"{self.rule}: {self.message}"


@dataclass
class Verdict:
    violations: list[Violation] = field(default_factory=list)
    """The first few violations of each rule."""
    counts: Counter[Rule] = field(default_factory=Counter)
    """The number of violations of each rule."""
    figures: dict[str, Figure] = field(default_factory=dict)

    @property
    def ok(self) -> bool:
        return not self.counts

    def flag(self, rule: Rule, message: str) -> None:
        self.counts[rule] += 1
        if self.counts[rule] <= SHOWN_PER_RULE:
            self.violations.append(Violation(rule, message))

    def add(self, other: "Verdict") -> None:
        """Take in the violations and figures of another part of the same check."""
        hidden = other.counts - Counter(violation.rule for violation in other.violations)
        for violation in other.violations:
            self.flag(violation.rule, violation.message)
        self.counts += hidden
        self.figures |= other.figures


def render(verdict: Verdict) -> str:
    width = max(map(len, verdict.figures), default=0)
    lines = [f"{name:<{width}}  {_shown(value):>10}" for name, value in verdict.figures.items()]
    lines.append("")
    for group, heading in _HEADINGS.items():
        broken = [rule for rule in Rule if verdict.counts[rule] and rule.startswith(f"{group}.")]
        if group in ("inputs", "pool") and not broken:
            continue  # Most runs have none.
        lines.append(f"{'BROKEN' if broken else 'held':<7}{heading}")
        for rule in broken:
            shown = [violation.message for violation in verdict.violations if violation.rule is rule]
            lines.append(f"  {rule}: {verdict.counts[rule]:,}")
            lines += [f"    {message}" for message in shown]
            if verdict.counts[rule] > len(shown):
                lines.append(f"    and {verdict.counts[rule] - len(shown):,} more")
    lines += ["", "Every promise held." if verdict.ok else f"Violations: {verdict.counts.total():,}."]
    return "\n".join(lines)


def _shown(value: Figure) -> str:
    if value is None:
        return "-"
    return f"{value:,.0f}" if abs(value) >= 100 or value == int(value) else f"{value:.3g}"
