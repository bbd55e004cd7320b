"""Searches and extends the audit trail, at any site and without the leader.

`model/calls/audit_log.py` has its rules.
"""

import heapq
from collections.abc import Iterable
from itertools import chain, islice, repeat

from msgspec.structs import replace

from overfly.model import codec
from overfly.model.calls import audit_log as trail
from overfly.model.calls.audit_log import (
    MAX_SUBJECT,
    TOPIC_OF,
    TOPICS,
    AnyEntry,
    Topic,
    TrailPage,
    TrailQuery,
)
from overfly.model.ports import Entry, Records

ENTRIES_PER_READ = 250
"""A search reads this many entries at a time, and ground control has the event loop in between."""
NEXT_PATTERN = rf"^[0-9]{{1,15}}(\.[0-9]{{1,15}}){{3,{len(TOPICS) - 1}}}$"
"""A page's `next` has, for each topic, the number of the newest entry that is still to be listed.

After the first four, zeros at its end are left out.
"""

_decode = codec.decoder(AnyEntry)


def entries_after(count: Entry | None, acts: Iterable[AnyEntry]) -> dict[str, bytes]:
    """Return what to put in the records to add `acts` to one topic. The commit must expect that topic's `count`."""
    numbered = enumerate(acts, trail.count_in(count.value if count else None) + 1)
    return trail.records_of(replace(act, subject=act.subject[:MAX_SUBJECT], number=n) for n, act in numbered)


async def search(records: Records, query: TrailQuery) -> TrailPage:
    """Return the newest entries that match `query`. Entries that are written later appear on no further page."""
    counts = await records.get_many([trail.count_key(topic) for topic in TOPICS])
    newest = [trail.count_in(count.value if count else None) for count in counts]
    if query.after is not None:
        newest = list(map(min, newest, chain(map(int, query.after.split(".")), repeat(0))))
    wanted = {TOPIC_OF[action] for action in query.action} or TOPICS
    found = {
        topic: await _matches(records, topic, number, query) if topic in wanted else []
        for topic, number in zip(TOPICS, newest, strict=True)
    }
    page = tuple(islice(heapq.merge(*found.values(), key=lambda entry: -entry.at_s), query.limit))
    rest = [found[topic][sum(entry.topic == topic for entry in page) :] for topic in TOPICS]
    while len(rest) > 4 and not rest[-1]:
        rest.pop()
    return TrailPage(
        page, ".".join(str(left[0].number if left else 0) for left in rest) if any(rest) else None
    )


async def _matches(records: Records, topic: Topic, newest: int, query: TrailQuery) -> list[AnyEntry]:
    """Return a topic's matching entries from the number `newest` down, until there are more than a page holds."""
    found: list[AnyEntry] = []
    for first in range(newest, 0, -ENTRIES_PER_READ):
        numbers = range(first, max(0, first - ENTRIES_PER_READ), -1)
        stored = await records.get_many([trail.entry_key(topic, number) for number in numbers])
        for number, held in zip(numbers, stored, strict=True):
            if held is None or (entry := _decode(held.value)).number != number or len(found) > query.limit:
                return found
            if query.admits(entry):
                found.append(entry)
    return found
