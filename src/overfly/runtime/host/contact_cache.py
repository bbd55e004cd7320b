"""Maintains a host's contact-plan cache: computes the plan so far ahead that no node waits, and drops the past."""

import os
import time

from overfly.orbits.contacts import ContactPlan
from overfly.runtime.clock import MissionClock

AHEAD_S = 6 * 3600
"""The cache covers any search that starts this far ahead. Such a search can reach a day further."""
FIRST_AHEAD_S = 3600
"""The same, for the part that is computed before any node starts."""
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
