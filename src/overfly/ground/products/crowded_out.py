"""The products that belong at this site, and for which its disk has no room.

The site answers for such a product all the same. It has the next sites keep it, checks that again whenever a site comes
or goes, and fetches it once it has room. Their copies are then surplus: see `surplus.py`.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from overfly.ground.network.membership import Membership
from overfly.ground.products.store import ProductStore
from overfly.model import codec
from overfly.model.jobs.job import Delivery
from overfly.model.ports import Host, sleep
from overfly.model.timeouts import REST_WALL_S, STUCK_WALL_S

_BATCH = 200


@dataclass(eq=False)
class CrowdedOut:
    _host: Host
    _membership: Membership
    _products: ProductStore
    waiting: dict[str, tuple[bytes, list[str]]] = field(default_factory=dict)
    """Each product, encoded, with the sites that have had no room for it."""
    short: dict[str, bool] = field(default_factory=dict)
    """Those for which no other site has room either, and whether each keeps this site from being ready.

    It does if it is on a single disk, or belongs here even while all sites are up.
    """

    async def pass_on(self, key: str, delivery: Delivery) -> bool:
        """Have other sites keep a product, if it has found no room here. Return whether all that have room now do."""
        if key not in self._products.wanted_bytes:
            return False
        membership, placed = self._membership, await self._products.place(key, delivery)
        if placed.failed or not placed.kept:
            return False
        self.waiting[key] = codec.encode(delivery), placed.full
        self.short.pop(key, None)
        if len(placed.kept) < membership.copies:
            is_usual_site = self._host.name in membership.usual_sites(key, delivery.sites)
            self.short[key] = is_usual_site or len(placed.kept) < 2
        return True

    def forget(self, key: str) -> None:
        self.waiting.pop(key, None)
        self.short.pop(key, None)
        self._products.wanted_bytes.pop(key, None)

    async def watch(self, mend: Callable[[str, Delivery], None]) -> None:
        """Run for ever, and `mend` each product again once it has been removed, or a full site has room for it."""
        host = self._host
        while True:
            await sleep(host, STUCK_WALL_S * host.speed)
            spare = self._membership.spare_bytes()
            for number, (key, (encoded, full)) in enumerate(list(self.waiting.items()), 1):
                size_bytes = self._products.wanted_bytes.get(key, 0)
                if roomy := [site for site in full if spare.get(site, 0) > size_bytes]:
                    spare[roomy[0]] -= size_bytes
                if roomy or (key in self.short and self._products.is_removed(key, _decode(encoded))):
                    mend(key, _decode(encoded))
                if number % _BATCH == 0:
                    await sleep(host, REST_WALL_S * host.speed)


_decode = codec.decoder(Delivery)
