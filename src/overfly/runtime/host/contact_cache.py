"""Keeps a host's contact plan made far enough ahead that no node ever waits for it, and drops the past."""

import os
import time

from overfly.orbits.contacts import ContactPlan
from overfly.runtime.clock import MissionClock

AHEAD_S = 6 * 3600
"""What searches from this far ahead will need is made, which reaches a day further."""
FIRST_AHEAD_S = 3600
"""What is made before any node starts."""
KEEP_S = 6 * 3600
STRIDE_S = 3600


def maintain_contact_cache(contacts: ContactPlan, clock: MissionClock) -> None:
    """For ever."""
    os.nice(5)
    while True:
        now_s = clock.now()
        contacts.prepare(now_s, now_s + AHEAD_S)
        contacts.forget(now_s - KEEP_S)
        time.sleep(min(5.0, STRIDE_S / 4 / clock.speed))
