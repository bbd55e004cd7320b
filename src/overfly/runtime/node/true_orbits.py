"""The orbits that a node's radio and camera follow. They stand in for the world, which waits for no word.

Plans are made for the latest version at once. If each radio went by what its own node had heard, the two ends of a
contact and the plan could name three different contacts, and a job would be set back with no cause.
"""

from collections.abc import Sequence

from overfly.contacts.notices import NoticeFile
from overfly.model.fleets.almanac import FIRST_DIGEST, Almanac, FleetVersion


class TrueOrbits:
    def __init__(self, heard: Almanac, notice: NoticeFile, scripted: Sequence[FleetVersion]) -> None:
        """Follow the `scripted` versions of a run, or else the host's `notice`."""
        self.almanac, self._heard = Almanac(scripted), heard
        self._notice = None if scripted else notice
        self._heard_stamp = FIRST_DIGEST
        self.catch_up()

    def catch_up(self) -> bool:
        """Take up the latest versions, and return whether they differ. A host that is cut off may lag its node."""
        if self._notice is None or not (self._notice.poll() or self._heard.stamp != self._heard_stamp):
            return False
        before, self._heard_stamp = self.almanac.stamp, self._heard.stamp
        told = Almanac(self._notice.read().versions)
        self.almanac.set((self._heard if told.digest in self._heard.digests else told).versions)
        return self.almanac.stamp != before
