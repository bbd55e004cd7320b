"""A shard's view of the stations, which is whatever the sequencer last told it."""

from collections.abc import Sequence

from overfly.ground.network.first_try import FirstTries
from overfly.ground.network.membership import product_sites_in_order
from overfly.ground.network.stations import Need, StationNews, Unread
from overfly.model.fleets.fleet import Fleet
from overfly.model.ports import ShardHost


class ToldStations:
    def __init__(self, host: ShardHost, fleet: Fleet) -> None:
        self._host, self._sites = host, fleet.sites
        self.first_tries = FirstTries(host, fleet, lambda: self._news.out_of_touch)
        self.take(StationNews())

    def take(self, news: StationNews) -> None:
        self._news, self.lagging, self.served_since_s = news, news.lagging, news.served_since_s
        self.is_founding, self.full, self.last_leader = news.is_founding, news.full, news.last_leader
        if news.troubles:
            self.first_tries.recall(news.troubles)

    def unread(self) -> Unread:
        """Reports wait at the leader's site and then on its stream, or else here if they have come straight."""
        reports_s, telemetry_s = (waited_s + self._host.behind_s for waited_s in self._news.unread)
        return Unread(max(reports_s, self._host.unread_s), telemetry_s)

    def need(self) -> Need | None:
        return self._news.need

    def hears(self, station: str) -> bool:
        return station not in self._news.silent

    def silent(self) -> set[str]:
        return set(self._news.silent)

    def heard_s(self, station: str) -> float:
        return self._news.silent[station]

    def product_sites(self, job: str, chosen: Sequence[str] = ()) -> list[str]:
        live = filter(self.hears, self._sites)
        return product_sites_in_order(job, live, self._sites, chosen, self._news.cannot_keep)
