"""Tells a site that cannot read the job records which products belong at it, so that no lost copy waits for them.

A site normally finds its share in the records: see `scrubber.py`. But one lost disk can take both a product's copy and
the records' quorum, as it does while another site is still catching up. The sites that have a product then prompt its
other keepers to fetch it.

A site prompts only once it has read the records since its start, since its disk may be old or another fleet's.
"""

from dataclasses import dataclass

from overfly.ground.network.calls import UNSURE, Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import ReplicateProduct
from overfly.ground.products.parts import entries_after
from overfly.ground.products.store import ProductStore
from overfly.ground.records.archive import Archive
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import spawn
from overfly.model.jobs.job import Delivery
from overfly.model.ports import SiteHost, sleep
from overfly.model.timeouts import CALL_WALL_S, REST_WALL_S, SILENT_WALL_S

_AT_ONCE = 16


@dataclass(eq=False)
class Prompter:
    _host: SiteHost
    _fleet: Fleet
    _membership: Membership
    _calls: Calls
    _products: ProductStore
    _archive: Archive

    async def work(self) -> None:
        """Run for ever. The disk is gone through again whenever a site comes or goes."""
        host, done = self._host, None
        while True:
            await sleep(host, SILENT_WALL_S * host.speed)
            if not (sites := self._sites_to_prompt()):
                done = None
            elif done != (view := (sites, self._membership.places())):
                done = view if await self._prompt_all() else None

    def _sites_to_prompt(self) -> set[str]:
        """A minority copies nothing, since the other side of its partition has the records, and sees to the copies."""
        live = self._membership.live_product_sites().keys()
        if not self._archive.has_counted or 2 * len(live) <= len(self._fleet.sites):
            return set()
        return live - {self._host.name, *self._membership.sites_with_records()}

    async def _prompt_all(self) -> bool:
        after, is_answered = "", True
        while found := entries_after(self._host.disk, after, _AT_ONCE):
            if not (sites := self._sites_to_prompt()):
                return False
            prompts = [spawn(self._prompt(sites, key, delivery)) for key, delivery in found.items()]
            is_answered &= all([await prompt for prompt in prompts])
            after = max(found)
            await sleep(self._host, REST_WALL_S * self._host.speed)
        return is_answered

    async def _prompt(self, sites: set[str], key: str, delivery: Delivery) -> bool:
        """Have those of `sites` fetch a product at which it belongs. Return whether all have answered."""
        products = self._products
        if not products.shelf.has(key, delivery) or products.is_removed(key, delivery):
            return True
        keepers = [site for site in self._membership.keepers(key, delivery.sites) if site in sites]
        holders = await products.census.holders(keepers, key, delivery)
        for site in (site for site in keepers if site not in holders):
            # A copy may take longer than a call waits. To go on meanwhile would queue the whole disk at that site.
            while (
                await self._calls.ask(site, CALL_WALL_S, ReplicateProduct, key, delivery)
            ).code == UNSURE.code:
                if site not in self._sites_to_prompt():
                    return False
        return True
