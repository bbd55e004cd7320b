"""When a site may join, recover or stand down, and how the membership changes. No I/O.

etcd puts commits in order, and each site applies them to its own records in memory (`state.py`). A site cannot
tell whether its disk is current, old or empty, and any byte on it may be wrong. Raft is safe only if a voter
never forgets, so:

1. **A seat is used once.** A seat is a place in etcd's membership, held by one site process and never by a
   second. To Raft, a site that restarts has stopped for good and a stranger has come, who starts empty, as
   a learner, and is promoted once it has caught up. No vote or acknowledgement is ever forgotten.
2. **A quorum always spans most sites.** Voters are never removed below `least_voters`, and a cluster with
   fewer answers no client. So every acknowledged write is on the disks of most sites: three of five.
3. **A site deletes a copy of the log only when it has a newer one that it has verified.** Newer is Raft's order,
   by generation, then the last entry's term and then its index. In that order a log has every committed
   entry of any log that it beats.
4. **Without a quorum, all sites elect the newest log.** With two of five disks bad, one good disk still has
   any acknowledged write (2, 3), so the newest log has it too. An old disk is just an older log. The winner
   applies its whole log, for it cannot know which entries were acknowledged, and starts a new *generation*: an
   empty etcd with itself as the only voter. The rest join by rule 1. Revisions are counted in the records, so
   they never go back.
5. **One generation runs at a time.** The winner first shows that it is claiming, then asks everyone again,
   and goes on only if all are idle and have been since it first asked. At that instant no etcd ran anywhere.
   None can start later: joining takes a running member, and of two claimants at least one sees the other.
   A paused or cut-off member therefore needs no fence: nothing happens until it has stood down.
6. **Generations rise.** Every site notes the number on disk before it is used, so rule 3's order holds across
   generations. A damaged note is like an erased one.
7. **A copy counts only as far as it can be verified.** It is a checkpoint under one checksum, so no record
   can be wrong or missing in it, and the log after it under a running checksum (`copies.py`). A damaged copy is
   thus an older log or none, which rule 4 allows for. Answers and expectations depend on no file at all: a
   running site takes commits from etcd in sequence, each with its own checksum, and stands down at a bad one.
8. **etcd's database file is never believed.** It has no checksums, and a leader sends it to a member that is far
   behind. Only a learner that has no copy yet may take it. That learner then fetches the records from another
   site's memory, checks that its own etcd has their last commit at the right revision, finds that commit in its
   own log and writes a checkpoint. Only then is it promoted, and only later does it drop its old copy. A
   member that is offered the database after that refuses it and stands down.

Rule 2 has one gap: etcd cannot make a removal conditional. Only the leader's site removes, right after a
linearizable look at the membership; one frozen between the two could, on waking in the middle of another
site's join, leave a voter too few for the tenth of a second until the sites notice and stop answering.

Standing down is a crash, which is always safe. Its timing matters only for getting back to work.
"""

from collections.abc import Mapping, Sequence
from enum import Enum
from typing import Literal, NamedTuple

from msgspec import Struct


class Position(NamedTuple):
    """The last entry of a log. The default stands for no copy at all."""

    generation: int = -1
    term: int = 0
    entry: int = 0


class Phase(Enum):
    LOOKING = "looking"
    """Between seats, and not yet sure what is on its disk."""
    IDLE = "idle"
    """No etcd runs here."""
    CLAIMING = "claiming"
    JOINING = "joining"
    """Waiting for a seat, or catching up in it."""
    CAUGHT_UP = "caught up"
    VOTING = "voting"


class Seat(Struct, frozen=True):
    label: str
    site: str
    member_id: int
    learner: bool = False


class Card(Struct, frozen=True):
    """What a site says of itself."""

    phase: Phase
    label: str
    """Of the seat that it holds or would take. New each time that the site falls idle."""
    newest: Position = Position()
    """Its newest log on disk, while idle."""
    generation: int = 0
    """The highest that it has heard of."""
    quorate: bool = False
    """It has just made a linearizable read."""
    seats: tuple[Seat, ...] = ()
    """The membership as it last saw it."""
    damaged: bool = False
    """It has found a damaged copy on its disk, while idle."""
    bad_snapshot: bool = False
    """In its last seat it took the leader's database, and could not catch up from it."""


Cards = Mapping[str, Card]
"""By site: one's own, and those of the sites that answer."""


class Change(Struct, frozen=True):
    verb: Literal["add", "promote", "remove"]
    seat: Seat


def least_voters(sites: int) -> int:
    """The fewest voters whose quorum is a majority of the sites."""
    return max(1, sites // 2 * 2)


def count_voters(seats: Sequence[Seat]) -> int:
    return sum(not seat.learner for seat in seats)


def next_generation(cards: Cards) -> int:
    return 1 + max(max(card.generation, card.newest.generation) for card in cards.values())


def next_move(me: str, cards: Cards, sites: int) -> Literal["join", "recover", "wait"]:
    """For an idle site."""
    if any(card.quorate for card in cards.values()):
        return "join"
    if len(cards) < sites or any(card.phase is not Phase.IDLE for card in cards.values()):
        return "wait"
    newest = max(card.newest for card in cards.values())
    if newest == Position() and any(card.damaged for card in cards.values()):
        return "wait"  # There were records. Starting empty would deny every job, so an operator must restore them.
    winners = sorted(site for site, card in cards.items() if card.newest == newest)
    # Equals take turns, so that one whose etcd cannot start does not block the rest.
    return "recover" if winners[next_generation(cards) % len(winners)] == me else "wait"


def claim_holds(me: str, before: Cards, after: Cards) -> bool:
    """Whether every other site has stayed idle from one round of questions to the next."""
    return all(
        site in after and after[site].phase is Phase.IDLE and after[site].label == card.label
        for site, card in before.items()
        if site != me
    )


def outlook(me: str, cards: Cards, sites: int) -> Literal["fine", "doubtful", "hopeless"]:
    """For a site whose etcd runs. It stands down soon if that is hopeless, and late if doubtful."""
    mine = cards[me]
    if mine.quorate:
        return "fine"
    if quorate := [card for card in cards.values() if card.quorate]:
        seated = any(seat.label == mine.label for card in quorate for seat in card.seats)
        return "doubtful" if seated else "hopeless"
    if len(cards) < sites:
        return "fine"  # The silent sites may bring a quorum back, and no recovery can start without them.
    running = {card.label for card in cards.values()}
    views = [card.seats for card in cards.values() if card.seats]
    if not views:
        return "doubtful" if any(card.phase is Phase.VOTING for card in cards.values()) else "hopeless"
    for seats in views:
        if 2 * count_voters([seat for seat in seats if seat.label in running]) > count_voters(seats):
            return "doubtful"
    return "hopeless"


def next_change(seats: Sequence[Seat], cards: Cards, sites: int) -> Change | None:
    """For the site of etcd's leader: one step toward a voting seat for every site that answers.

    Dead voters go first while there are some to spare, so a joiner that dies never costs the quorum.
    """
    if count_voters(seats) > least_voters(sites):
        for seat in seats:
            card = cards.get(seat.site)
            if not seat.learner and card is not None and card.label != seat.label:
                return Change("remove", seat)
    for seat in seats:
        if seat.learner:  # etcd takes one at a time, so a silent one must make way.
            card = cards.get(seat.site)
            if card is None or card.label != seat.label:
                return Change("remove", seat)
            return Change("promote", seat) if card.phase is Phase.CAUGHT_UP else None
    taken = {seat.label for seat in seats}
    for site, card in sorted(cards.items()):
        if card.phase is Phase.JOINING and card.label not in taken:
            return Change("add", Seat(card.label, site, member_id=0, learner=True))
    return None
