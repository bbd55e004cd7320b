"""Searches and extends the audit trail, at any site and without the leader.

`model/calls/audit_log.py` has its rules.
"""

import heapq
from collections.abc import Iterable
from itertools import chain, islice, repeat

from overfly.model import codec
from overfly.model.calls import audit_log as trail
from overfly.model.calls.audit_log import (
    COUNT_KEYS,
    RINGS,
    TOPIC_OF,
    TOPICS,
    AnyEntry,
    Counts,
    Ring,
    TrailPage,
    TrailQuery,
)
from overfly.model.ports import Entry, Records

ENTRIES_PER_READ = 250
"""A search reads this many entries at a time, and ground control has the event loop in between."""
NEXT_PATTERN = rf"^[0-9]{{1,15}}(\.[0-9]{{1,15}}){{3,{len(RINGS) - 1}}}$"
"""A page's `next` has, for each ring, the place of the newest entry that is still to be listed.

After the first four, zeros at its end are left out.
"""

_decode = codec.decoder(AnyEntry)


def counts_in(*entries: Entry | None) -> dict[str, int]:
    """Return the `Counts` in what has been read under some of `COUNT_KEYS`."""
    return {entry.key: trail.count_in(entry.value) for entry in entries if entry}


def entries_after(
    count: Entry | None, acts: Iterable[AnyEntry], pool_count: Entry | None = None
) -> dict[str, bytes]:
    """Return what to put in the records to add `acts` to one topic. The commit must expect that topic's `count`.

    A topic that the pool writes needs its `pool_count` too, from the same read.
    """
    counts = counts_in(count, pool_count)
    return {key: value for act in acts for key, value in trail.add(act, counts).items()}


async def search(records: Records, query: TrailQuery) -> TrailPage:
    """Return the newest entries that match `query`. Entries that are written later appear on no further page."""
    counts = counts_in(*await records.get_many(list(COUNT_KEYS)))
    newest = [ring.latest_place(counts) for ring in RINGS]
    if query.after is not None:
        newest = list(map(min, newest, chain(map(int, query.after.split(".")), repeat(0))))
    wanted = {TOPIC_OF[action] for action in query.action} or TOPICS
    found = {
        ring: await _matches(records, ring, place, counts, query) if ring.topic in wanted else {}
        for ring, place in zip(RINGS, newest, strict=True)
    }
    topics = [
        heapq.merge(*(found[ring] for ring in RINGS if ring.topic == topic), key=lambda entry: -entry.number)
        for topic in TOPICS
    ]
    page = tuple(islice(heapq.merge(*topics, key=lambda entry: -entry.at_s), query.limit))
    listed = set(page)
    rest = [next((place for entry, place in its.items() if entry not in listed), 0) for its in found.values()]
    while len(rest) > 4 and not rest[-1]:
        rest.pop()
    return TrailPage(page, ".".join(map(str, rest)) if any(rest) else None)


async def _matches(
    records: Records, ring: Ring, newest: int, counts: Counts, query: TrailQuery
) -> dict[AnyEntry, int]:
    """Return a ring's matching entries and their places, from `newest` down, until there are more than a page holds."""
    found: dict[AnyEntry, int] = {}
    gone, above = (
        max(0, ring.latest_place(counts) - trail.KEPT),
        counts.get(trail.count_key(ring.topic), 0) + 1,
    )
    for first in range(newest, gone, -ENTRIES_PER_READ):
        places = range(first, max(gone, first - ENTRIES_PER_READ), -1)
        stored = await records.get_many([ring.key(place) for place in places])
        for place, held in zip(places, stored, strict=True):
            # Numbers fall with the places, unless a later entry has taken the key.
            if held is None or (entry := _decode(held.value)).number >= above or len(found) > query.limit:
                return found
            above = entry.number
            if query.admits(entry):
                found[entry] = place
    return found
