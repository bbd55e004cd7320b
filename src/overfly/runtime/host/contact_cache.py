"""Maintains a host's contact-plan cache: computes contacts before any node needs them, and drops old ones."""

import os
import time

from overfly.contacts.plan import ContactPlan
from overfly.runtime.clock import MissionClock

AHEAD_S = 6 * 3600
"""How far ahead a search for contacts may start and still be served from the cache. It may then reach a day further."""
FIRST_AHEAD_S = 3600
"""Like `AHEAD_S`, but for the part of the cache that is computed before any node starts."""
KEEP_S = 6 * 3600
STRIDE_S = 3600


def maintain_contact_cache(contacts: ContactPlan, clock: MissionClock) -> None:
    """Extend and trim the cache for ever, at low priority."""
    os.nice(5)
    while True:
        now_s = clock.now()
        contacts.prepare(now_s, now_s + AHEAD_S)
        contacts.forget(now_s - KEEP_S)
        time.sleep(min(5.0, STRIDE_S / 4 / clock.speed))
