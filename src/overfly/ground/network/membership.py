"""Tracks, from heartbeats, which stations this station can reach and which of them leads.

Membership only decides where messages are sent. A wrong view breaks no guarantee, because writes to the records are
fenced.

To be in touch, two stations must each hear the other. So every heartbeat names the control sites that its sender does
not hear, and a site that goes on being named in a station's heartbeats counts that station as silent. A control site
that hears no other counts as silent everywhere.

Silence counts only while this station listens. After its loop has been busy, the heartbeats that wait are read first.
That takes several turns of the loop, which are long if it stays busy. So its ticks are then counted, and not seconds.

A clock that has been set back stands for a while, and then nothing would ever grow old. So whatever was heard until it
runs again is old at once. The station hears nobody meanwhile, and afterwards it is as if it had been paused.
"""

import hashlib
import math
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import takewhile
from typing import NamedTuple

from overfly.ground.key_slots import shard_of
from overfly.ground.network.clocks import agreeing_s, tolerated_s
from overfly.ground.network.first_try import FirstTries
from overfly.ground.network.messages import Heartbeat
from overfly.ground.network.speeds import Speeds
from overfly.ground.network.stand_in import StandIn
from overfly.ground.network.stations import Need, StationNews, Unread
from overfly.model.fleets.fleet import Fleet
from overfly.model.messaging.messages import Unbacked
from overfly.model.ports import Seat, StationHost
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, LEADER_WALL_S, PATIENCE_WALL_S, SILENT_WALL_S

FIRST_BEAT_WALL_S = CALL_WALL_S + SILENT_WALL_S
"""Two sites that have both been up for this long, and have yet to hear each other, are cut off."""
_SHUT_OUT_WALL_S = 5 * SILENT_WALL_S
"""A site that shuts this one out counts as silent after three silences: see `_is_one_way`. The rest is a margin."""
REPEATS_KEPT = 100
_SILENT_LOOKS = 2 * round(SILENT_WALL_S / BEAT_WALL_S)
"""A tick that is on time counts as two looks, and one that ends a lag as one."""


class Places(NamedTuple):
    """All that decides where the products belong, as one station sees it. When it changes, some belong elsewhere."""

    live_sites: dict[str, float]
    cannot_keep: dict[str, tuple[str, ...] | str]
    woke_s: float
    """When this station last woke from a pause. Products that were delivered meanwhile went elsewhere."""


class Membership:
    def __init__(self, host: StationHost, fleet: Fleet) -> None:
        self._host = host
        self._fleet, self._sites = fleet, fleet.sites
        self._heard_s = dict.fromkeys((station.name for station in fleet.stations), -math.inf)
        """When each station was last heard, oldest first."""
        self._boot_s: dict[str, float] = {}
        self.copies = fleet.settings.product_copies
        """How many sites keep each product."""
        self._behind: set[str] = set()
        self._spare_bytes: dict[str, float] = {}
        self.full: set[str] = set()
        """The stations whose last heartbeats said that their disks have nothing to spare."""
        self.unbacked: dict[str, Unbacked | None] = {}
        """What each station's last heartbeat said of its pieces that have no second holder."""
        self._site_beats: dict[str, Heartbeat] = {}
        """The latest heartbeat of each control site."""
        self._cannot_keep: dict[str, tuple[str, ...] | str] = {}
        """The products for which each site has given up its place, if it has for any."""
        self.lagging: set[str] = set()
        """The stations whose last heartbeats said that they lag."""
        self._busy_s: dict[str, deque[float]] = {}
        """When each station's stand-in has lately been heard."""
        self._arrived_s = dict.fromkeys(self._heard_s, -math.inf)
        """When each station's last heartbeat arrived, whether or not it counted."""
        self._deaf_since_s: dict[str, float] = {}
        """Since when each station's heartbeats have said that it does not hear this one."""
        self._leads_s: dict[str, float] = {}
        self.ahead: set[str] = set()
        """The stations whose clocks are ahead of this one's, and that it has shut out."""
        self.started_s = host.now()
        self.lead: Heartbeat | None = None
        """The latest heartbeat of the latest leader."""
        self._claimant, self._claimed_s = "", -math.inf
        self._led_s = self._served_since_s = self._term_since_s = -math.inf
        self._ticked_s = host.now()
        self._looks_s = deque([host.now()], maxlen=_SILENT_LOOKS)
        self.stand_in = StandIn(lambda: host.now() / host.speed)
        self._busy_since_s = self._caught_up_s = -math.inf
        self.woke_s = -math.inf
        """When this station last woke from a pause."""
        self._dozed_s = -math.inf
        """When that pause began."""
        self.first_tries = FirstTries(host, fleet, self.out_of_touch)
        self.speeds = Speeds(host)
        self.is_founding = False
        """Whether this is the first start of a new fleet, and nothing has disturbed it. Only the driver can set it."""
        self.unread: Callable[[], Unread] = Unread
        """A driver that queues reports tells through this how far behind it is."""
        self.stepped_s: Callable[[], float] = lambda: -math.inf
        """A driver whose clock can be set tells through this at what time it has last stood, or ended a jump."""

    def hear(self, beat: Heartbeat) -> None:
        now_s = self._host.now()
        self._leads_s[beat.station] = beat.sent_s - now_s
        if self._is_one_way(beat, now_s):
            return
        heard_s = self._heard_s.get(beat.station, -math.inf)
        is_known_site = beat.station in self._boot_s and beat.station in self._sites
        if is_known_site and not self.hears(beat.station):
            self.missed(beat.station, heard_s)
        if self.is_founding and beat.station in self._sites and self._shows_a_fault(beat):
            self.is_founding = False
            # Once the fleet has opened, a known site's own fault shows without this. It may only tell of another's.
            if self.lead is None or not is_known_site:
                self.first_tries.trouble(beat.station)
        if beat.boot_s > self._boot_s.get(beat.station, math.inf if self.is_founding else 0):
            back_s = now_s if beat.station in self._boot_s else beat.boot_s
            self.first_tries.trouble(beat.station, back_s, since_s=heard_s)
        self._heard_s.pop(beat.station, None)
        self._heard_s[beat.station], self._boot_s[beat.station] = now_s, beat.boot_s
        (self.lagging.add if beat.lags else self.lagging.discard)(beat.station)
        if beat.is_repeat:
            self._busy_s.setdefault(beat.station, deque(maxlen=REPEATS_KEPT)).append(now_s)
        (self._behind.add if beat.is_repair_behind else self._behind.discard)(beat.station)
        self._spare_bytes[beat.station], self.unbacked[beat.station] = beat.spare_bytes, beat.unbacked
        (self.full.add if beat.spare_bytes <= 0 else self.full.discard)(beat.station)
        if beat.station in self._sites:
            self._site_beats[beat.station] = beat
        self._cannot_keep.pop(beat.station, None)
        if beat.cannot_keep and beat.station in self._sites:
            self._cannot_keep[beat.station] = beat.cannot_keep
        if beat.claim and not beat.term:
            self._claimant, self._claimed_s = beat.station, now_s
        if beat.term and (self.lead is None or beat.term >= self.lead.term or self.leader is None):
            if self.lead and self.leader == beat.station and beat.renews == self.lead.term:
                self.lead = beat  # No try has been lost between the two terms.
            if self.lead is None and self.is_founding and not self._host.frozen_s:
                self.first_tries.opened()
            elif self.leader is None or (self.lead and self.lead.term != beat.term):
                undecided_s = self.lead.undecided_s if self.lead else math.inf
                self.first_tries.leaderless(max(0.0, min(self._led_s, undecided_s)))
            if self.lead is not None and self.lead.term < beat.term:
                self.first_tries.trouble(self.lead.station)  # Its fault may have shown only at other sites.
            self._note_service(beat.term)
            self.lead, self._led_s = beat, now_s

    def _note_service(self, term: int) -> None:
        now_s, self._served_since_s = self._host.now(), self.served_since_s
        if self.lead is None or self.lead.term != term:
            if self._led_s < self._term_since_s + LEADER_WALL_S * self._host.speed:
                self._served_since_s = now_s
            self._term_since_s = now_s

    @property
    def served_since_s(self) -> float:
        """Since when this station has heard lasting leaders, with no more than a handover between them."""
        now_s = self._host.now()
        return self._served_since_s if now_s < self._led_s + LEADER_WALL_S * self._host.speed else now_s

    def _shows_a_fault(self, beat: Heartbeat) -> bool:
        """Return whether a site's heartbeat shows more than a first start: a restart, a pause or a partition."""
        if beat.is_past_founding:
            return True
        if beat.station in self._boot_s:
            return beat.boot_s > self._boot_s[beat.station] or not self.hears(beat.station)
        unheard_s = self._host.now() - self._host.frozen_s - max(beat.boot_s, self.started_s)
        return unheard_s > FIRST_BEAT_WALL_S * self._host.speed

    def _is_one_way(self, beat: Heartbeat, now_s: float) -> bool:
        """Note a heartbeat's arrival, and return whether its sender has for a while not heard this station.

        The first heartbeats after a pause or a partition say so too, but are soon followed by others.
        """
        sender = beat.station
        hears_no_site = (
            bool(beat.unheard) and sender != self._host.name and {sender, *beat.unheard} >= set(self._sites)
        )
        is_deaf = self._host.name in beat.unheard or hears_no_site
        if not (is_deaf and self._is_recent(self._arrived_s.get(sender, -math.inf))):
            self._deaf_since_s.pop(sender, None)
        self._arrived_s[sender] = now_s
        return is_deaf and not self._is_recent(self._deaf_since_s.setdefault(sender, now_s))

    @property
    def has_listened(self) -> bool:
        """Whether this station has been up and awake for so long that silence means something."""
        return not (self._is_recent(self.started_s) or self.has_just_woken)

    def unheard(self) -> tuple[str, ...]:
        """Return the other control sites from which no heartbeats arrive."""
        others = (site for site in self._sites if site != self._host.name and self.has_listened)
        return tuple(site for site in others if not self._is_recent(self._arrived_s[site]))

    @property
    def reach(self) -> int:
        """How many control sites this one is in touch with, itself included. It is all until it `has_listened`."""
        return sum(
            site == self._host.name or self.hears(site) or not self.has_listened for site in self._sites
        )

    @property
    def has_wrong_clock(self) -> bool:
        """Whether this station's clock stands, or is far ahead of or behind those of most control sites.

        So it is just after it has stood or jumped, until heartbeats have shown how it compares.
        """
        differing = sum(map(self._differs, self._sites))
        return 2 * differing >= len(self._sites) or self._is_within_silence(self.stepped_s())

    @property
    def knows_the_time(self) -> bool:
        """Whether most control sites are in touch with this station, and so show its clock to be right.

        A silent site shows nothing, and one that has shut this station out for its clock is not in touch.
        """
        return self._is_vouched_for() and not self.has_just_woken

    @property
    def is_behind(self) -> bool:
        """Whether most control sites' clocks are surely further ahead of this one's than clocks should be."""
        heard = filter(self.hears, self._sites)
        return 2 * sum(self.lead_s(site) > agreeing_s(self._host) for site in heard) > len(self._sites)

    @property
    def is_fit_to_lead(self) -> bool:
        """As `knows_the_time`, for a term, which lasts until the clock steps. A mere pause is no obstacle.

        A site that seems far behind may have shut this one out, which takes a while to show after a start or a step.
        """
        host, set_s = self._host, max(self.started_s, self.stepped_s())
        is_too_soon = host.now() < set_s + _SHUT_OUT_WALL_S * host.speed
        return self._is_vouched_for(tolerated_s(host) if is_too_soon else math.inf)

    @property
    def has_disputed_clock(self) -> bool:
        """Whether a site's clock differs from this one's, and too few agree with this one to show which is right."""
        return any(map(self._differs, self._sites)) and not self._is_vouched_for()

    def _is_vouched_for(self, behind_s: float = math.inf) -> bool:
        """Return whether most sites are in touch, and have clocks that agree and are at most `behind_s` behind."""
        in_touch = (site for site in self._sites if site == self._host.name or self.hears(site))
        agreeing = sum(not self._differs(site) and self.lead_s(site) >= -behind_s for site in in_touch)
        return 2 * agreeing > len(self._sites) and not self.has_wrong_clock

    def _differs(self, site: str) -> bool:
        # A heartbeat that seems this old shows that two clocks differ, unless it has waited out a pause.
        return site in self.ahead or self._leads_s.get(site, 0) < -PATIENCE_WALL_S * self._host.speed

    def lead_s(self, station: str) -> float:
        """Return by how much the clock of `station` is ahead of this one's, at least: see `clocks.py`."""
        return 0 if station == self._host.name else self._leads_s.get(station, -math.inf)

    def missed(self, station: str, since_s: float = -math.inf) -> None:
        """Record lost or late messages as a fault at both `station` and this one, as either may have been cut off.

        A station that has just woken knows that the fault was its own.
        """
        if not self.has_just_woken:
            self.first_tries.trouble(station, since_s=since_s)
        self.first_tries.trouble(self._host.name, since_s=since_s)

    def out_of_touch(self) -> frozenset[str]:
        """Return the stations that may be at fault for the silence of control sites just now, as in `missed`."""
        if not (silent := [site for site in self._sites if not self.hears(site)]):
            return frozenset()
        return frozenset((self._host.name, *(() if self.has_just_woken else silent)))

    def awaited_sites(self) -> set[str]:
        """Return the stations for which the wait for a leader is.

        Given a majority, those are the last or next leader, and the sites that have been in trouble since.
        """
        if 2 * self.reach <= len(self._sites):
            return set(self.out_of_touch())
        last = self.lead.station if self.lead else self._host.name
        return {last, self.claimant or last} | self.first_tries.troubled_since(frozenset(), self._led_s)

    def tick(self) -> None:
        """Detect whether this station has been paused, from the time since the last call.

        Call it at every heartbeat.
        """
        self._notice_lag()
        self.speeds.tick(has_woken=not self._is_recent(self._ticked_s))
        if not self._is_awake:
            self._dozed_s, self.woke_s = self._ticked_s, self._host.now()
            self.first_tries.trouble(self._host.name)
        self._ticked_s = self._host.now()
        self._looks_s += [self._ticked_s] * (1 if self.stand_in.is_speaking else 2)
        self.first_tries.tick()

    @property
    def has_just_woken(self) -> bool:
        return self._is_recent(self.woke_s) or not self._is_awake

    def is_awake_since(self, time_s: float) -> bool:
        """Return whether this station has not been paused since then. It may have been busy."""
        return self.woke_s <= time_s and self._is_awake

    def hears(self, station: str) -> bool:
        return self._is_recent(self._heard_s.get(station, -math.inf))

    def was_busy(self, station: str, at_s: float) -> bool:
        """Return whether `station` was alive at about that time, but too busy to answer."""
        near_s = 2 * BEAT_WALL_S * self._host.speed
        if station == self._host.name:
            return self._busy_since_s < at_s < self._caught_up_s
        return any(abs(heard_s - at_s) < near_s for heard_s in self._busy_s.get(station, ()))

    def misses(self, station: str) -> bool:
        """Return whether heartbeats of `station` should come here and do not. A plain one's go only to the leader."""
        return not self.hears(station) and (station in self._sites or self.leader == self._host.name)

    def silent_since_s(self) -> dict[str, float]:
        """Return the stations that were heard and have fallen silent, and when each was missed."""
        silent_s = SILENT_WALL_S * self._host.speed
        return {
            name: self._heard_s[name] + silent_s
            for name in self.silent()
            if name in self._boot_s and name not in self._fleet.retired
        }

    def is_leaderless_since(self, time_s: float) -> bool:
        return self._led_s < time_s

    def heard_s(self, station: str) -> float:
        return self._heard_s.get(station, -math.inf)

    def boot_s(self, station: str) -> float:
        """Return when `station` last started, as far as this one has heard."""
        return self._boot_s.get(station, -math.inf)

    def silent(self) -> set[str]:
        """Return the stations that are not heard, unless a short pause or jump in this one's time explains that.

        Anything may have happened during a long one, so each station is silent until it is heard again.
        """
        if len(self._heard_s) < len(self._fleet.stations):
            joined = (one.name for one in self._fleet.stations if one.name not in self._heard_s)
            self._heard_s = dict.fromkeys(joined, -math.inf) | self._heard_s
        unheard = self._unheard()
        dozed_s = self._dozed_s if self._is_awake else self._ticked_s
        is_short = self._host.now() < dozed_s + PATIENCE_WALL_S * self._host.speed
        if not (unheard and self.has_just_woken and is_short):
            return unheard
        missed_s = dozed_s - SILENT_WALL_S * self._host.speed
        return {station for station in unheard if self._heard_s[station] <= missed_s}

    @property
    def leader(self) -> str | None:
        return self.lead.station if self.lead and self._is_recent(self._led_s) else None

    @property
    def last_leader(self) -> str | None:
        return self.lead.station if self.lead else None

    @property
    def claimant(self) -> str | None:
        """The site that has won a term, and is still loading its jobs."""
        return self._claimant if self._is_recent(self._claimed_s) else None

    def seat_of(self, key: str) -> Seat | None:
        """Return the seat of the shard that owns a key, if the leader has named it and its site is heard."""
        seats = self.lead.seats if self.lead and self.leader else ()
        seat = seats[shard_of(key, len(seats))] if seats else None
        return seat if seat and self.hears(seat.site) else None

    def live_product_sites(self) -> dict[str, float]:
        """Return the product sites that are up, and when each started."""
        return {site: self._boot_s[site] for site in self._sites if self.hears(site)}

    def product_sites(self, job: str, chosen: Sequence[str] = ()) -> list[str]:
        """Return the product sites that are up, in order of preference for `job`.

        The sites that its plan has `chosen` for its product come first, and those that cannot keep it last.
        """
        return self._in_order(job, self.live_product_sites(), chosen)

    def keepers(self, job: str, chosen: Sequence[str] = ()) -> list[str]:
        """Return the sites at which the product of `job` belongs now."""
        return self.product_sites(job, chosen)[: self.copies]

    def all_sites(self, job: str, chosen: Sequence[str] = ()) -> list[str]:
        """Return every site in the order of preference for `job`. It depends on nothing that has been heard."""
        return product_sites_in_order(job, self._sites, self._sites, chosen)

    def usual_sites(self, job: str, chosen: Sequence[str] = ()) -> list[str]:
        """Return the sites at which the product of `job` belongs while all are up."""
        return self._in_order(job, self._sites, chosen)[: self.copies]

    def places(self) -> Places:
        return Places(self.live_product_sites(), dict(self._cannot_keep), self.woke_s)

    def _in_order(self, job: str, sites: Iterable[str], chosen: Sequence[str]) -> list[str]:
        return product_sites_in_order(job, sites, self._sites, chosen, self._cannot_keep)

    def news(self) -> StationNews:
        """Return what the shards need to know of the stations."""
        silent = {station: self._heard_s[station] for station in sorted(self.silent())}
        lagging, troubles = frozenset(self.lagging), self.first_tries.troubles()
        return StationNews(
            silent,
            lagging,
            dict(self._cannot_keep),
            self.served_since_s,
            self.unread(),
            troubles,
            self.is_founding,
            full=frozenset(self.full),
            out_of_touch=self.out_of_touch(),
            last_leader=self.last_leader,
            need=self.need(),
        )

    def need(self) -> Need | None:
        """Return what all sites need together. Their times add up, since they may all be fetching from one."""
        needs = [beat.need for site, beat in self._site_beats.items() if beat.need and self.hears(site)]
        return Need(min(it.from_s for it in needs), sum(it.for_s for it in needs)) if needs else None

    def behind_with_repairs(self) -> list[str]:
        """Return the sites that are up, and need more of the lines for the products that they must fetch."""
        return [site for site in self._sites if site in self._behind and self.hears(site)]

    def spare_bytes(self) -> dict[str, float]:
        """Return what the disk of each station that is up has to spare."""
        spare = self._spare_bytes.copy()
        for station in self._unheard():
            spare.pop(station, None)
        return spare

    def spare_for_jobs_bytes(self) -> dict[str, float]:
        """As `spare_bytes`, less the room that a site's copies are waiting for."""
        spare = self.spare_bytes()
        for site, beat in self._site_beats.items():
            if site in spare:
                spare[site] -= beat.held_back_bytes
        return spare

    def are_placing(self) -> bool:
        """Return whether any site may be about to ask others to keep products for which it has no room."""
        return any(beat.is_placing and self.hears(site) for site, beat in self._site_beats.items())

    def is_cut_from_a_site(self) -> bool:
        """Return whether another site hears one that this one is not in touch with."""
        return bool(self.sites_hearing(site for site in self._sites if not self.hears(site)))

    def sites_hearing(self, others: Iterable[str]) -> list[str]:
        """Return the sites that are up, and hear any of `others`."""
        wanted, beats = set(others), self._site_beats.items()
        return [site for site, beat in beats if wanted.difference(beat.unheard) and self.hears(site)]

    def sites_with_records(self) -> list[str]:
        """As `sites_leader_last`, without the sites which say that they cannot read the job records."""
        return [site for site in self.sites_leader_last() if not self._site_beats[site].lacks_records]

    def sites_leader_last(self) -> list[str]:
        """Return the control sites that are up. The leader comes last, since it is the busiest."""
        return sorted(filter(self.hears, self._sites), key=lambda site: site == self.leader)

    def _unheard(self) -> set[str]:
        return set(takewhile(lambda station: not self.hears(station), self._heard_s))

    def _is_recent(self, time_s: float) -> bool:
        return (self._is_within_silence(time_s) or self._may_be_unread(time_s)) and time_s > self.stepped_s()

    def _may_be_unread(self, heard_s: float) -> bool:
        """Return whether this station still lags, and has looked too seldom since then to have read more."""
        lags = self._host.now() < self._caught_up_s and self._is_awake
        return lags and max(self._looks_s[0], self.woke_s) < heard_s

    @property
    def _is_awake(self) -> bool:
        return self._is_within_silence(self._ticked_s) and self._ticked_s > self.stepped_s()

    def _is_within_silence(self, time_s: float) -> bool:
        now_s, speed = self._host.now(), self._host.speed
        if now_s - time_s < SILENT_WALL_S * speed:
            return True
        self._notice_lag()
        return now_s < self._caught_up_s and self._busy_since_s - time_s < SILENT_WALL_S * speed

    def _notice_lag(self) -> None:
        if self.stand_in.is_speaking:
            # The tick that ends a lag comes a moment before the stand-in stops speaking, and begins no new one.
            if self._host.now() >= self._caught_up_s:
                self._busy_since_s = self._ticked_s
            self._caught_up_s = self._host.now() + BEAT_WALL_S * self._host.speed


def product_sites_in_order(
    job: str,
    product_sites: Iterable[str],
    sites: Sequence[str],
    chosen: Sequence[str] = (),
    cannot_keep: Mapping[str, tuple[str, ...] | str] = {},
) -> list[str]:
    """Order the product sites for one job, by rendezvous hashing (Thaler and Ravishankar, 1998) after those `chosen`.

    The first control site comes after the other control sites. It is usually the leader, which should be spared a disk
    sync for every piece. The sites that `cannot_keep` the job's product come last of all.
    """
    unable = {site for site, jobs in cannot_keep.items() if jobs == "any" or job in jobs}

    def rank(product_site: str) -> tuple[bool, bool, bool, bytes]:
        weight = hashlib.blake2s(f"{product_site} {job}".encode()).digest()
        return product_site in unable, product_site not in chosen, product_site == sites[0], weight

    return sorted(product_sites, key=rank)
