"""Leader election among the control sites.

A compare-and-swap on the records decides who leads. The timing only makes clashes rare:

- A site *claims* its term in every heartbeat, from winning it, through its recovery, until it resigns.
- Rivals wait for as long as they hear the claim. So a winner has all the time that it needs, and one that falls
  silent is replaced just as a leader is.
- A site that cannot lead stops claiming. A recovering winner waits only for the records, and a leader keeps checking
  them. Either resigns at the first call to the records that fails.
- A winner that could not recover stands aside, or it would win again before its rivals had stopped waiting.
- A leader that has *renewed* its term keeps all messages for the next one. No try is lost, so that counts as no fault.

Links may fail between only some sites, or in only one direction. A site's *reach* is the number of sites that it is in
touch with, both ways.

- A site passes on the claim that it hears, so one that cannot hear the claimant itself still waits.
- A site stands only if it reaches a majority. One that hears nobody would otherwise depose every leader.
- That majority must have been heard to agree with its clock. A site that is down vouches for nothing.
- Nor does it stand against another while it lags. A starved site would take its own stalls for the leader's silence.
- A leader whose clock is set back resigns. Its timers would not fire, and it would plan for a time that has passed.
  So does one whose clock jumps ahead, which would take for over what is still to come.
  So does one whose clock has drifted from another site's, unless a majority agrees with it.
- A site that has for some seconds reached more than the claimant takes over. Reach is bounded, so that settles.
"""

from collections.abc import Callable
from typing import NamedTuple

from overfly.ground.leader import Leader
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import HeardClaim, Heartbeat, Message
from overfly.ground.records.schema import LEADER
from overfly.ground.records.writer import Deposed
from overfly.model.errors import Unavailable
from overfly.model.events.sites import Elected
from overfly.model.fleets.fleet import Fleet
from overfly.model.ports import SiteHost, sleep
from overfly.model.round_trip import RoundTrip
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, HUNG_WALL_S, LEADER_WALL_S, SILENT_WALL_S

FIRST_CLAIM_WALL_S = CALL_WALL_S
"""How long a site waits for the first heartbeat from a term's winner before it tries to take over.

It is longer than the usual timeout, since the winner may have to reconnect.
"""
OUTREACH_WALL_S = 3 * SILENT_WALL_S
"""How long a site must have reached more sites than the claimant does, before it takes over.

The time doubles while the site wins and cannot recover, so that it does not keep deposing a leader that can.
"""


class _Claim(NamedTuple):
    term: int
    at_s: float
    good_for_wall_s: float
    reach: int


class Election:
    def __init__(
        self,
        host: SiteHost,
        fleet: Fleet,
        membership: Membership,
        make_leader: Callable[[int, float], Leader],
        send_heartbeat: Callable[[], None],
        take: Callable[[Message], None],
    ) -> None:
        """`take` deals with a message for the leader, whether or not this site leads."""
        self._take = take
        self._host, self._fleet, self._membership = host, fleet, membership
        self._make_leader, self._send_heartbeat = make_leader, send_heartbeat
        self._leader: Leader | None = None
        self._round_trip = RoundTrip(kept=4)
        self.recovering_term = 0
        """The term that this site has won while it is still loading its jobs from the records, and otherwise 0."""
        self.renewed_term = 0
        """The last term that this site has renewed, unless it failed to win the next."""
        self._kept: list[Message] | None = None
        """The messages for the next term, while this site is renewing one."""
        self.terms_ended = 0
        """How many terms this site has won and lost again."""
        self._claims: dict[str, _Claim] = {}
        """The latest claim of each site."""
        self._firsthand: tuple[str, _Claim] | None = None
        """The claim to the highest term that has come from another site itself, and that site."""
        self._outreached: tuple[int, float] | None = None
        """The term whose claimant reaches fewer sites than this one does, and since when."""
        self._outreach_wall_s = OUTREACH_WALL_S

    @property
    def leader(self) -> Leader | None:
        """The `Leader` if this site currently leads, or else None."""
        if self._leader and self._leader.term.since_s <= self._membership.stepped_s():
            self._leader.term.resign()
        return self._leader if self._leader and self._leader.term.is_open else None

    def to_leader(self, message: Message) -> bool:
        """Give a message to this site's leader. Return False if it has none, and is not about to."""
        self._notice_end()
        if self._leader is not None:
            self._leader.handle(message)
        elif self._kept is not None and not isinstance(message, Heartbeat):
            self._kept.append(message)
        return self._leader is not None or self._kept is not None

    def _notice_end(self) -> None:
        if (ended := self._leader) and self.leader is None:
            self._leader, self.terms_ended = None, self.terms_ended + 1
            self.renewed_term = ended.sequencer.writer.term * ended.term.is_renewed
            self._kept = [] if self.renewed_term else None

    def _hand_over_kept(self) -> None:
        kept, self._kept = self._kept or (), None
        self.renewed_term *= self.leader is not None
        for message in kept:
            self._take(message)

    def hear(self, beat: Heartbeat) -> None:
        """Take in the claim that a heartbeat makes, or passes on."""
        now_s = self._host.now()
        if beat.claim:
            claim = self._claims[beat.station] = _Claim(beat.claim, now_s, SILENT_WALL_S, beat.reach)
            latest = self.heard_claim()
            if beat.station != self._host.name and (latest is None or latest.term <= claim.term):
                self._firsthand = beat.station, claim
        elif (heard := beat.heard_claim) and heard.site != self._host.name:
            claim = _Claim(heard.term, now_s - heard.age_s, SILENT_WALL_S, heard.reach)
            known = self._claims.get(heard.site)
            if known is None or (known.term, known.at_s) < (claim.term, claim.at_s):
                self._claims[heard.site] = claim

    def heard_claim(self) -> HeardClaim | None:
        """Return the claim to pass on, if another site has just made one."""
        if self._firsthand is None or not self._is_good(self._firsthand[1]):
            return None
        site, claim = self._firsthand
        return HeardClaim(site, claim.term, claim.reach, self._host.now() - claim.at_s)

    async def run(self) -> None:
        """Run the election loop for ever.

        A leader keeps checking its term, and other sites campaign when none is heard.
        """
        host, first_tries = self._host, self._membership.first_tries
        while True:
            if self._leader and self._membership.has_disputed_clock and not self._membership.has_just_woken:
                self._leader.term.resign()
            self._notice_end()
            is_renewing, asked_s = self._kept is not None, host.now()
            self._compare_reach()
            try:
                if self.leader is not None:
                    await self._confirm(self.leader)
                elif self._membership.leader in (None, host.name) or self._outreached_term():
                    await self._campaign()
            except (Deposed, Unavailable) as error:
                if isinstance(error, Unavailable) or isinstance(error.__cause__, Unavailable):
                    first_tries.missed_majority(asked_s)
                first_tries.trouble(host.name)
                if self._leader is not None:
                    self._leader.term.resign()
            if is_renewing:
                self._hand_over_kept()
            asleep_s = host.now()
            await sleep(host, BEAT_WALL_S * host.speed)
            if host.now() - asleep_s > SILENT_WALL_S * host.speed:
                # This site was paused. Wait for fresh heartbeats before concluding that the leader is gone.
                first_tries.trouble(host.name)
                await sleep(host, 2 * BEAT_WALL_S * host.speed)

    async def _confirm(self, leader: Leader) -> None:
        frozen_s, asked_s = self._host.frozen_s, self._host.now()
        await leader.sequencer.writer.check()
        self._round_trip.note((self._host.now() - asked_s) / self._host.speed)
        leader.term.round_trip_wall_s = self._round_trip.wall_s
        if (
            self._host.frozen_s == frozen_s
        ):  # An answer that has waited out a pause says nothing of the present.
            # After so long without a confirmation of its term, what the stations had told a leader is about to expire.
            leader.term.confirm(self._host.now(), LEADER_WALL_S * self._host.speed)

    async def _campaign(self) -> None:
        for seat in lead.seats if (lead := self._membership.lead) else ():
            if seat.site != self._host.name and self._membership.hears(seat.site):
                self._host.shards.call_ahead(seat)
        name, entry = self._host.name, await self._host.records.get(LEADER)
        # The fleet's first site gets the first chance to lead, so that operators can predict the leader.
        holder, seen = (entry.value.decode(), entry.revision) if entry else (self._fleet.sites[0], 0)
        may_stand = holder == name or self._has_lapsed(holder, seen) or self._outreached_term() == seen
        is_fit = self._membership.is_fit_to_lead
        if not (may_stand and is_fit) or (holder != name and self._membership.has_just_woken):
            return
        asked_s = self._host.now()
        term = await self._host.records.commit({LEADER: seen}, {LEADER: name.encode()})
        if term is not None:
            if entry is not None and seen != self.renewed_term:
                if holder == name:  # Its last term may have ended with a write that got no answer.
                    self._membership.first_tries.missed_majority(self._host.now())
                # Count the old leader as faulty even if its heartbeats went on: its API may have been stuck.
                self._membership.first_tries.trouble(holder)
            await self._become_leader(term, seen, (self._host.now() - asked_s) / self._host.speed)

    async def _become_leader(self, term: int, previous_term: int, round_trip_wall_s: float) -> None:
        leader, self.recovering_term = self._make_leader(term, round_trip_wall_s), term
        leader.pass_on = self.to_leader
        self._send_heartbeat()
        try:
            await leader.recover(previous_term)
        except Unavailable:
            self.recovering_term, self.terms_ended = 0, self.terms_ended + 1
            self._outreach_wall_s = min(2 * self._outreach_wall_s, HUNG_WALL_S)
            await sleep(self._host, (FIRST_CLAIM_WALL_S + 2 * BEAT_WALL_S) * self._host.speed)
            raise
        self._leader, self.recovering_term = leader, 0
        self._outreach_wall_s = OUTREACH_WALL_S
        self._host.log(Elected(term, jobs=len(leader.sequencer.jobs.saved)))
        self._send_heartbeat()

    def _has_lapsed(self, holder: str, term: int) -> bool:
        if holder not in self._claims or self._claims[holder].term != term:
            self._claims[holder] = _Claim(term, self._host.now(), FIRST_CLAIM_WALL_S, len(self._fleet.sites))
        return not self._is_good(self._claims[holder])

    def _is_good(self, claim: _Claim) -> bool:
        return self._host.now() - claim.at_s < claim.good_for_wall_s * self._host.speed

    def _compare_reach(self) -> None:
        """Note whether this site reaches more sites than the claimant of the latest term does."""
        membership = self._membership
        latest = max(filter(self._is_good, self._claims.values()), default=None)
        if latest is None or self.leader or not membership.has_listened or membership.reach <= latest.reach:
            self._outreached = None
        elif self._outreached is None or self._outreached[0] != latest.term:
            self._outreached = latest.term, self._host.now()

    def _outreached_term(self) -> int | None:
        """Return the term whose claimant this site has outreached for long enough to take over, if any."""
        term, since_s = self._outreached or (None, 0)
        return term if self._host.now() - since_s >= self._outreach_wall_s * self._host.speed else None
