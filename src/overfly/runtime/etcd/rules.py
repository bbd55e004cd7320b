"""The rules for when a site joins the etcd cluster, rebuilds it, or stops its member ("stands down"). No I/O.

etcd puts commits in order, and each site applies them to its own records in memory (`state.py`). A site cannot
tell whether its disk is current, old or empty, and any byte on it may be wrong. Raft is safe only if a voter
never forgets, so:

1. **A member never restarts.** Each member of etcd is run by one site process, and never by a
   second. To Raft, a site that restarts has stopped for good and a new one has come, which starts empty, as
   a learner, and is promoted once it has caught up. No vote or acknowledgement is ever forgotten.
2. **A quorum always spans most sites.** Voters are never removed below `min_voters`, and a cluster with
   fewer answers no client. So every acknowledged write is on the disks of most sites: three of five.
3. **A site deletes a copy of the log only when it has a newer one that it has verified.** Newer is Raft's order, by
   generation, then the last entry's term and then its index. In that order, a newer log has every committed entry of an
   older one.
4. **Without a quorum, all sites elect the newest log.** With two of five disks bad, one good disk still has any
   acknowledged write (rules 2 and 3), so the newest log has it too. An old disk is just an older log. The winner
   applies its whole log, for it cannot know which entries were acknowledged, and starts a new *generation*: an empty
   etcd with itself as the only voter. The rest join by rule 1. Revisions are counted in the records, so they never go
   back.
5. **One generation runs at a time.** The winner first sets its status to "claiming", then asks every site for its
   status again, and goes on only if all the others have stayed idle since it first asked. At that instant no etcd ran
   anywhere. None can start later: joining needs a running member, and of two sites that claim at once, at least one
   sees the other. A paused or cut-off member therefore needs no fencing: no new generation starts until it has stood
   down.
6. **Generations rise.** Every site writes a generation's number to disk before the generation starts, so rule 3's order
   holds across generations. A damaged file of that number counts as an erased one. The number is also at least the Unix
   time in milliseconds, so it exceeds those on disks that are missing now, and one that comes back cannot win.
7. **A copy counts only as far as it can be verified.** A copy consists of a checkpoint, whose single checksum reveals
   any wrong or missing record, and the later log, which has a running checksum (`copies.py`). A damaged copy is thus an
   older log or none, which rule 4 allows for. Reads and the conditions of commits depend on no file at all: a running
   site takes commits from etcd in sequence, each with its own checksum, and stands down at a bad one.
8. **etcd's database file is never trusted.** It has no checksums, and a leader sends it to a member that is far behind.
   Only a learner that has no copy yet may take it. That learner then fetches the records from another site's memory,
   checks that its own etcd has their last commit at the right revision, finds that commit in its own log and writes a
   checkpoint. Only then is it promoted, and only later does it drop its old copy. A member that is offered the database
   after that refuses it and stands down.
9. **Past the limit, only an operator decides.** Rule 4 holds while at most two of five sites lack a whole copy, for
   then a whole one has any acknowledged write. Otherwise the records count as *lost*, and the sites wait. An operator
   may accept the loss, and rule 4 then goes ahead. That consent names the stems of the sites' labels. A site takes a
   new stem once it has served or restarted, or finds its copy worse or mended. So a consent outlasts tries that come to
   nothing, and is good for one recovery. The only sites that need no copy are those of a new fleet, all of which say
   that they have never served. While they wait, the sites keep reading their damaged copies.
10. **The newest log must have all that a node remembers.** A disk that was rolled back as a whole looks like that
   of a site that lagged, so rule 9 cannot count it. But sites that serve keep telling other nodes how far the records
   have got (`witnesses.py`). They tell only of committed writes, which rule 4 keeps, so a newest log that lacks one
   proves that the limit was passed, and the records count as lost. So sites that have all restarted wait until one has
   heard a plain station that still has a mark, or an operator tells them to go on. If the proof comes after the
   recovery, every member stands down.
11. **The newest log must descend from what most sites have.** By rule 4, every later generation descends from one that
   most sites took part in. A newer log that does not is *foreign*, from another cluster's disk. The records then
   count as lost, and if an operator accepts that, the newest of the other logs wins.

etcd cannot make a removal conditional, and a site may be frozen for any time before its request goes out. So rule 2
counts only the voters that *stay*. A site first marks a member in etcd as *leaving*, for good. It then reads the marks,
and the membership after them, and removes a voter only if `min_voters` stay. Of all who do so, the last to read has
seen every other's mark, so enough voters are left whenever the removals arrive.

To Raft, standing down looks like a crash, which is always safe. Its timing affects only how soon service resumes.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from enum import Enum
from typing import Literal, NamedTuple

from msgspec import Struct

from overfly.model.codec import Extensible
from overfly.runtime.etcd.labels import stems_of
from overfly.runtime.etcd.lineage import Mark


class Position(NamedTuple):
    """How new a copy of the log is: the generation, term and index of its last entry. The default means no copy."""

    generation: int = -1
    term: int = 0
    entry: int = 0


class Phase(Enum):
    LOOKING = "looking"
    """The site has no member, and has not yet checked what is on its disk."""
    IDLE = "idle"
    """No etcd runs here."""
    CLAIMING = "claiming"
    JOINING = "joining"
    """The site waits to be added as a learner, or is catching up as one."""
    CAUGHT_UP = "caught up"
    VOTING = "voting"


class MemberEntry(Extensible, frozen=True):
    """One entry in etcd's membership."""

    label: str
    site: str
    member_id: int
    learner: bool = False


class MemberStatus(Extensible, frozen=True):
    """What a site reports about its own etcd member."""

    phase: Phase
    label: str
    """The label of the member that the site runs or would run next. It is new each time that the site falls idle."""
    newest: Position = Position()
    """The position of the newest log on the site's disk. It is set while the site is idle."""
    generation: int = 0
    """The highest generation that the site has heard of."""
    quorate: bool = False
    """Whether the site's member has a quorum, as shown by a read that has just succeeded."""
    members: tuple[MemberEntry, ...] = ()
    """The membership as the site last saw it."""
    damaged: bool = False
    """Whether damage may have taken commits from the site's newest copy. It is set while the site is idle."""
    new: bool = False
    """Whether the site was started on a new host, and has never served. It is set while the site is idle."""
    accepted: frozenset[str] = frozenset()
    """The labels that all the sites had when an operator accepted a loss of the records at this site."""
    refused: tuple[frozenset[str], str] | None = None
    """The labels in the latest such consent that this site would not act on, and its reason."""
    bad_snapshot: bool = False
    """Whether the site's last member took the leader's database, and could not catch up from it."""
    lacks: frozenset[Mark] = frozenset()
    """The marks that some node remembers, and that the site's records fall short of."""
    generations: frozenset[int] = frozenset()
    """The generation of the site's newest copy, and those that it descends from. It is set while the site is idle."""
    since: int = 0
    """That copy's `Lineage.since`."""
    unwitnessed: bool = False
    """Whether the site has neither served nor heard a plain station since it started, though the fleet has one."""
    vouched_for: bool = True
    """Whether it has served or seen a plain station's mark since it started, or the fleet has no plain station."""
    expects_a_mark: bool = False
    """As in `Witnesses.expect_a_mark`."""
    doubted: bool = False
    """As in `Witnesses.have_doubts`."""
    leads: bool = False
    """Whether the site's member was etcd's leader when it last showed that it has a quorum."""
    accepts_no_loss: bool = False
    """Whether `accepted` only ends the wait for a witness, since nothing seemed lost when it was given."""


Statuses = Mapping[str, MemberStatus]
"""The status of this site and of every site that answers, by name."""


class Membership(NamedTuple):
    members: tuple[MemberEntry, ...]
    leaving: tuple[MemberEntry, ...]
    """Those of them that some site has marked, and may remove at any time."""


class Change(Struct, frozen=True):
    verb: Literal["add", "promote", "remove"]
    member: MemberEntry


def min_voters(sites: int) -> int:
    """Return the fewest voting members that etcd needs for its quorum to be a majority of all `sites` control sites."""
    return max(1, sites // 2 * 2)


def count_voters(members: Sequence[MemberEntry]) -> int:
    return sum(not member.learner for member in members)


def next_generation(statuses: Statuses) -> int:
    return 1 + max(max(status.generation, status.newest.generation) for status in statuses.values())


def new_generation(statuses: Statuses, unix_s: float) -> int:
    """Return the number of a generation that begins at the time `unix_s` (rule 6)."""
    witnessed = [mark.generation + 1 for status in statuses.values() for mark in status.lacks]
    return max(next_generation(statuses), int(unix_s * 1000), *witnessed)


def labels_of(statuses: Statuses) -> frozenset[str]:
    return frozenset(status.label for status in statuses.values())


def without_whole_copy(statuses: Statuses) -> list[str]:
    """Return the idle sites whose copy is missing or damaged."""
    return sorted(site for site, status in statuses.items() if status.damaged or status.newest == Position())


def _newest_lacks_a_mark(statuses: Statuses) -> bool:
    newest = max(status.newest for status in statuses.values())
    return any(status.lacks for status in statuses.values() if status.newest == newest)


def with_foreign_copy(statuses: Statuses, sites: int) -> list[str]:
    """Return the idle sites whose copy is later than a generation of most sites, and not descended from it.

    A copy tells nothing of what came before the oldest generation that it lists.
    """
    holders = Counter(generation for status in statuses.values() for generation in status.generations)
    common = max((generation for generation, count in holders.items() if count > sites // 2), default=-1)
    return sorted(
        site
        for site, status in statuses.items()
        if status.generations
        and common not in status.generations
        and max(status.since, min(status.generations)) <= common < max(status.generations)
    )


def is_lost(statuses: Statuses, sites: int) -> bool:
    """Return whether all sites are idle, and their newest log may lack a commit (rules 9 to 11)."""
    if not _all_idle(statuses, sites):
        return False
    newest = max(status.newest for status in statuses.values())
    if any(statuses[site].newest == newest for site in with_foreign_copy(statuses, sites)):
        return True
    is_new = all(status.new for status in statuses.values())
    return _newest_lacks_a_mark(statuses) or (len(without_whole_copy(statuses)) > sites // 2 and not is_new)


def is_unwitnessed(statuses: Statuses, sites: int) -> bool:
    """Return whether all sites are idle, and nothing but their disks tells how far the records had got (rule 10)."""
    every = statuses.values()
    misses_a_mark = any(one.expects_a_mark for one in every) and not any(one.vouched_for for one in every)
    return _all_idle(statuses, sites) and (misses_a_mark or all(one.unwitnessed for one in every))


def awaits_operator(statuses: Statuses, sites: int) -> bool:
    """Return whether the records are lost or unwitnessed, and no operator has told these sites to go on."""
    is_in_doubt = is_lost(statuses, sites) or is_unwitnessed(statuses, sites)
    return is_in_doubt and not has_consent(statuses)


def has_consent(statuses: Statuses) -> bool:
    """Return whether an operator has told these sites to go on (rule 9)."""
    stems, has_lost = stems_of(labels_of(statuses)), is_lost(statuses, len(statuses))
    return any(
        stems_of(status.accepted) == stems and not (status.accepts_no_loss and has_lost)
        for status in statuses.values()
    )


def has_worsened(before: MemberStatus, now: MemberStatus) -> bool:
    """Return whether an idle site's copy may lack something that it had when the site was last idle."""
    return now.newest < before.newest or now.damaged > before.damaged


def awaits_silent_sites(statuses: Statuses, sites: int) -> bool:
    """Return whether most sites answer, but cannot go on without one that is silent.

    Too few of them still have a voter for a quorum (rules 1 and 2), and a recovery needs every site (rule 4).
    """
    voters = sum(status.phase is Phase.VOTING for status in statuses.values())
    is_quorate = any(status.quorate for status in statuses.values())
    return voters <= sites // 2 < len(statuses) < sites and not is_quorate


def _all_idle(statuses: Statuses, sites: int) -> bool:
    return len(statuses) == sites and all(status.phase is Phase.IDLE for status in statuses.values())


def next_move(me: str, statuses: Statuses, sites: int) -> Literal["join", "recover", "wait"]:
    """Decide whether the idle site `me` joins a running etcd cluster, recovers by starting a new one, or waits.

    See rules 1, 4, 9 and 11.
    """
    if any(status.quorate for status in statuses.values()):
        return "join"
    if not _all_idle(statuses, sites) or awaits_operator(statuses, sites):
        return "wait"
    own = statuses.keys() - with_foreign_copy(statuses, sites)
    newest = max(statuses[site].newest for site in own)
    winners = sorted(site for site in own if statuses[site].newest == newest)
    # Sites with equally new logs take turns, so that one whose etcd cannot start does not block the rest.
    return "recover" if winners[next_generation(statuses) % len(winners)] == me else "wait"


def claim_holds(me: str, before: Statuses, after: Statuses) -> bool:
    """Return whether every other site has stayed idle from one round of status requests to the next (rule 5)."""
    return all(
        site in after and after[site].phase is Phase.IDLE and after[site].label == status.label
        for site, status in before.items()
        if site != me
    )


def is_steady(statuses: Statuses, sites: int) -> bool:
    """Return whether every site answers, has a quorum, and sees a membership of exactly the sites' current members."""
    labels = labels_of(statuses)
    return len(statuses) == sites and all(
        status.quorate and {member.label for member in status.members} == labels
        for status in statuses.values()
    )


def may_take_lead_from(me: str, statuses: Statuses) -> str | None:
    """Return the site from which `me` may take over as etcd's leader, if there is one.

    The lead stays while a site joins. It may have been handed to a member whose database that site can use (rule 8).
    """
    if statuses[me].leads or not all(status.quorate for status in statuses.values()):
        return None
    return next((site for site, status in statuses.items() if status.leads), None)


def outlook(me: str, statuses: Statuses, sites: int) -> Literal["fine", "doubtful", "hopeless"]:
    """Judge the chance that the etcd member of the site `me` has a quorum or will regain one.

    The member keeps running if the result is "fine". It is stopped after a long wait if the result stays "doubtful",
    and after a short wait if it stays "hopeless".
    """
    mine = statuses[me]
    if mine.quorate:
        return "fine"
    if quorate := [status for status in statuses.values() if status.quorate]:
        listed = any(member.label == mine.label for status in quorate for member in status.members)
        return "doubtful" if listed else "hopeless"
    if len(statuses) < sites:
        return "fine"  # The silent sites may bring a quorum back, and no recovery can start without them.
    running = labels_of(statuses)
    views = [status.members for status in statuses.values() if status.members]
    if not views:
        return "doubtful" if any(status.phase is Phase.VOTING for status in statuses.values()) else "hopeless"
    for members in views:
        if 2 * count_voters([member for member in members if member.label in running]) > count_voters(
            members
        ):
            return "doubtful"
    return "hopeless"


def next_change(
    members: Sequence[MemberEntry],
    statuses: Statuses,
    sites: int,
    tries: Mapping[str, int] | None = None,
    leaving: Collection[MemberEntry] = (),
) -> Change | None:
    """Return the next membership change needed to give every reachable site a voter, or None if none is due now.

    Voters that their sites have replaced are removed first, down to `min_voters`. That way the quorum survives even if
    a newly promoted member dies. A silent site keeps one voter, and no more: it has two if it died as it was promoted.
    The members that are marked as `leaving` do not count towards that number, and go before any other.

    etcd allows only one learner at a time, and a site that can never catch up must not keep the others from being it.
    `tries` says how often each site has been added since it was last promoted. Those with the fewest go first, and a
    learner gives way to a site that has failed less often.
    """
    tried = Counter(tries or {})
    taken = {member.label for member in members}
    waiting = [
        s for s, status in statuses.items() if status.phase is Phase.JOINING and status.label not in taken
    ]
    first = min(waiting, key=lambda site: (tried[site], site), default=None)
    staying = [member for member in members if member not in leaving]
    for member in leaving:
        if member.learner or count_voters(staying) >= min_voters(sites):
            return Change("remove", member)
    voters = Counter(member.site for member in staying if not member.learner)
    if count_voters(staying) > min_voters(sites):
        for member in staying:
            status = statuses.get(member.site)
            is_surplus = voters[member.site] > 1 if status is None else status.label != member.label
            if is_surplus and not member.learner:
                return Change("remove", member)
    for member in members:
        if member.learner:
            status = statuses.get(member.site)
            if status is None or status.label != member.label:
                return Change("remove", member)
            if status.phase is Phase.CAUGHT_UP:
                return Change("promote", member)
            gives_way = first is not None and tried[first] < tried[member.site] - 1
            return Change("remove", member) if gives_way else None
    if first is None:
        return None
    return Change("add", MemberEntry(statuses[first].label, first, member_id=0, learner=True))
