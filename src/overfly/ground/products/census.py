"""Finds out whether any site has a product, by asking them all, and remembers the products that are lost for good.

A product is *lost* once every site has said that it lacks one and the same part. A site that then goes down still
lacks it: only a site that starts can bring a product back, on an old disk. So each site's word holds until it restarts.
Every site is told of a loss and keeps it up to date, so one that has restarted learns it from any other. If a site is
down whose word nobody has, the product is only *out of reach*. So it is if no site that has one of its parts can read
it, since such errors may pass. It is neither while a site has a receipt that says that an object store has it.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Fetch, ProductLost
from overfly.ground.products.parts import parts_of
from overfly.model import codec
from overfly.model.jobs.job import Answer, Delivery
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S


class Absence(NamedTuple):
    """The finding that the sites which are up have all answered, and cannot give all of a product between them."""

    unreachable: tuple[str, ...]
    """The sites that are down, and may have what is lacking."""
    unreadable: tuple[str, ...] = ()
    """The sites that have what is lacking, and cannot read it."""

    @property
    def kind(self) -> str:
        return "product_out_of_reach" if self.unreachable or self.unreadable else "product_lost"


class _Count(codec.Extensible, frozen=True):
    is_here: bytes
    """A byte for each part, 0 or 1."""
    loss: ProductLost | None
    unreadable: frozenset[int] = frozenset()
    """The parts that are here, and whose last read gave an error."""
    has_receipt: bool = False


def _read_errors(counts: dict[str, _Count]) -> Absence | None:
    """Return the finding that some part of a product cannot be read by any site that has it, if that is so."""

    def is_readable(part: int) -> bool:
        return any(count.is_here[part] and part not in count.unreadable for count in counts.values())

    sites = tuple(site for site, count in counts.items() if not all(map(is_readable, count.unreadable)))
    return Absence((), sites) if sites else None


@dataclass(eq=False)
class Census:
    _name: str
    _sites: Sequence[str]
    _membership: Membership
    _calls: Calls
    _losses: dict[str, ProductLost] = field(default_factory=dict)
    _to_recount: dict[str, None] = field(default_factory=dict)

    def note(self, loss: ProductLost) -> None:
        self._losses[loss.key] = loss

    def forget(self, key: str) -> None:
        self._losses.pop(key, None)

    def answer(
        self, key: str, is_here: Sequence[bool], unreadable: frozenset[int], *, has_receipt: bool
    ) -> Answer:
        """Say which parts of a product this site has, and which sites it knows to lack one."""
        if loss := self._losses.get(key):
            loss = replace(
                loss, boots_s={s: at_s for s, at_s in loss.boots_s.items() if self._holds(s, at_s)}
            )
        return Answer(200, body=codec.encode(_Count(bytes(is_here), loss, unreadable, has_receipt)))

    async def absence(self, key: str, delivery: Delivery) -> Absence | None:
        """Ask the sites that are up for a product. Return None if they can read it all, or any does not answer."""
        live = self._membership.live_product_sites()
        counts = await self._counts(live, key, delivery)
        lacking = [i for i in parts_of(delivery) if not any(count.is_here[i] for count in counts.values())]
        if (known := self._losses.get(key)) and known.part not in lacking:
            del self._losses[key]
        if len(counts) < len(live) or any(count.has_receipt for count in counts.values()):
            return None
        if not lacking:
            return _read_errors(counts)
        losses = [count.loss for count in counts.values() if count.loss]
        losses = [loss for loss in losses if loss.delivery == delivery and loss.part in lacking]
        part, boots_s = losses[0].part if losses else lacking[0], dict[str, float]()
        for loss in (loss for loss in losses if loss.part == part):
            boots_s |= {site: at_s for site, at_s in loss.boots_s.items() if self._holds(site, at_s)}
        boots_s |= live
        if not (unreachable := tuple(site for site in self._sites if site not in boots_s)):
            self.note(loss := ProductLost(key, delivery, part, boots_s))
            for site in (site for site, count in counts.items() if not count.loss and site != self._name):
                self._calls.tell(site, loss)
        return Absence(unreachable)

    async def holders(self, sites: Sequence[str], key: str, delivery: Delivery) -> list[str]:
        """Return those of `sites` which say that they have every part of a product. None reads it for that."""
        return [
            site for site, count in (await self._counts(sites, key, delivery)).items() if all(count.is_here)
        ]

    async def _counts(self, sites: Iterable[str], key: str, delivery: Delivery) -> dict[str, _Count]:
        """Ask the sites for their counts. A census needs them all, so a lost one is asked for again."""
        ask = self._calls.ask_repeatedly
        asked = {s: ask(s, CALL_WALL_S, BEAT_WALL_S, Fetch, key, delivery, 0, "count") for s in sites}
        bodies = {site: (await answer).body for site, answer in asked.items()}
        return {site: codec.decode(body, _Count) for site, body in bodies.items() if body}

    async def recount(self) -> None:
        """Ask for each lost product again, since a site that has started may have brought it back."""
        is_idle = not self._to_recount
        self._to_recount |= dict.fromkeys(self._losses)
        while is_idle and self._to_recount:
            if loss := self._losses.get(key := next(iter(self._to_recount))):
                await self.absence(key, loss.delivery)
            del self._to_recount[key]

    def _holds(self, site: str, boot_s: float) -> bool:
        """Return whether what `site` said after its start at `boot_s` still holds, as far as this site knows."""
        return boot_s >= self._membership.boot_s(site)
