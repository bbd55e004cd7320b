"""A control site's logbook of what happened while it led, with a page for each hour.

It is no part of the job records, so keeping it costs no write of the leader's. A site that loses its disk loses its
pages, and with them only figures for operators.
"""

from collections.abc import Iterable, Mapping

from msgspec import Struct

from overfly.model.operations.logbook import KEPT_S, Extract, Refusals, SeenOutage, by_cause
from overfly.model.operations.use import Use, binding, judged, mean_use

PAGE_S = 3600
_REASON_CHARACTERS = 500


class Page(Struct):
    number: int
    """The hour of mission time."""
    refusals: dict[str, Refusals] = {}
    use: list[tuple[float, dict[str, Use]]] = []
    outages: dict[str, SeenOutage] = {}


class Logbook:
    def __init__(self) -> None:
        self._pages: dict[int, Page] = {}
        self._changed: set[int] = set()

    def bind(self, pages: Iterable[Page]) -> None:
        """Begin with the pages of this site's earlier starts."""
        self._pages |= {page.number: page for page in pages}

    def note_refusal(self, at_s: float, cause: str, reason: str) -> None:
        refusals = self._write_on(at_s).refusals
        count = refusals[cause].count if cause in refusals else 0
        refusals[cause] = Refusals(cause, count + 1, at_s, reason[:_REASON_CHARACTERS])

    def note_use(self, at_s: float, use: Mapping[str, Use]) -> None:
        self._write_on(at_s).use.append((at_s, judged(use)))

    def note_outage(self, outage: SeenOutage) -> None:
        self._write_on(outage.noted_s).outages[outage.id] = outage

    def changes(self) -> dict[int, Page | None]:
        """Return the pages that have changed since the last call, by number. One that is too old to keep is None."""
        changed, self._changed = self._changed, set()
        return {number: self._pages.get(number) for number in changed}

    def extract(self, since_s: float, until_s: float, *, with_outages: bool = False) -> Extract:
        """The outages are all that began by `until_s`, since one that was noted long ago may still be open."""
        pages = [
            page for n, page in self._pages.items() if since_s < (n + 1) * PAGE_S and n * PAGE_S <= until_s
        ]
        samples = [(use, 1) for page in pages for at_s, use in page.use if since_s <= at_s <= until_s]
        noted = (it for page in self._pages.values() for it in page.outages.values()) if with_outages else ()
        return Extract(
            since_s,
            until_s,
            by_cause(some for page in pages for some in page.refusals.values()),
            use := mean_use(samples),
            len(samples),
            binding(use),
            tuple(outage for outage in noted if outage.since_s <= until_s),
        )

    def _write_on(self, at_s: float) -> Page:
        if (number := int(at_s // PAGE_S)) not in self._pages:
            old = [other for other in self._pages if (number - other) * PAGE_S > KEPT_S]
            self._pages = {n: page for n, page in self._pages.items() if n not in old} | {
                number: Page(number)
            }
            self._changed.update(old)
        self._changed.add(number)
        return self._pages[number]
