"""The fleet's level and each host's release, as the records have them. Only the leader writes that entry."""

from overfly.ground.records.schema import LEADER, RELEASES, revision_of
from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.ports import Entry, Records
from overfly.model.releases import OLDEST, Hosting, Release, UpgradeStatus, release_text


class HeardReleases(Extensible, frozen=True):
    level: int = OLDEST
    term: int = 0
    """The term of the leader that has heard the `hosts`."""
    hosts: dict[str, int] = {}

    def status(self, hosting: Hosting) -> UpgradeStatus:
        unheard: dict[str, str | None] = dict.fromkeys(sorted(set(hosting.hosts.values())))
        heard = {host: release_text(release) for host, release in self.hosts.items()}
        return UpgradeStatus(release_text(max(self.level, hosting.first_level)), unheard | heard)


def releases_in(entry: Entry | None) -> HeardReleases:
    return codec.decode(entry.value, HeardReleases) if entry else HeardReleases()


async def read_level(records: Records, hosting: Hosting) -> Release:
    return max(hosting.first_level, Release.up_to(releases_in(await records.get(RELEASES)).level))


async def read_status(records: Records, hosting: Hosting) -> UpgradeStatus:
    """What an earlier leader has heard may be out of date, and is left out."""
    entry, leader = await records.get_many([RELEASES, LEADER])
    heard = releases_in(entry)
    return (heard if heard.term == revision_of(leader) else HeardReleases(heard.level)).status(hosting)
