"""Chooses the records from which a restore takes all that is not a job: the backup's, or later ones on the disks."""

from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from overfly.backup.folder import Backup
from overfly.ground.records.families import Carried, after_restore
from overfly.ground.records.schema import BACKED_UP, JOB, decode_record
from overfly.model import codec
from overfly.model.calls.audit_log import TOPICS, AnyEntry, count_key
from overfly.model.calls.backup import TokenHash
from overfly.model.identity import Era
from overfly.runtime.migrations.tokens import token_upgrade
from overfly.security.tokens import hashes_in, initial_records

_MOST_SITES = 5
"""A fleet is taken to have had so many control sites, unless a backup of its last era says otherwise."""


class RecordsCopy(NamedTuple):
    folder: Path
    era: Era
    records: Mapping[str, bytes]
    is_whole: bool

    @property
    def backed_up_s(self) -> float:
        return codec.decode(self.records[BACKED_UP], float) if BACKED_UP in self.records else 0

    def tokens(self) -> list[TokenHash]:
        return list(hashes_in({**self.records, **token_upgrade(self.records)}))

    def makings(self) -> dict[str, AnyEntry]:
        """Return by each token's hash the entry for its making, without its number, if the trail still has that."""
        added = {it.subject: replace(it, number=0) for it in self.trail() if it.action == "token_added"}
        return {it.sha256: added[it.holder.name] for it in self.tokens() if it.holder.name in added}

    def trail(self) -> list[AnyEntry]:
        """Return the entries of the audit trail, each topic's in their order."""
        prefixes = tuple(f"{count_key(topic)}/" for topic in TOPICS)
        entries = (codec.decode(it, AnyEntry) for key, it in self.records.items() if key.startswith(prefixes))
        return sorted(entries, key=lambda entry: entry.number)

    @property
    def reached_s(self) -> float:
        """The latest mission time of which these records tell."""
        jobs = (decode_record(value) for key, value in self.records.items() if key.startswith(JOB))
        jobs_s = (job.ended_s or job.submitted_s for job in jobs)
        return max([self.backed_up_s, *jobs_s, *(entry.at_s for entry in self.trail())])


class LaterRecords(NamedTuple):
    copies: list[RecordsCopy]
    """The latest records of each era from the backup's on, the latest era first."""
    is_current: bool
    """Whether most sites' copies of the latest era were read whole. The newest of those has every change."""
    is_set_back: bool
    """Whether the latest era went on from records that were older than the backup, or from none."""
    tokens: list[TokenHash]
    """The tokens that the latest records accept, with their quotas."""

    def carried(self) -> Carried:
        sources = [copy.records for copy in self.copies]
        return after_restore(sources, is_current=self.is_current, is_set_back=self.is_set_back)

    def trail(self) -> list[AnyEntry]:
        """Return the entries of all eras' audit trails. Those that a later era has added are numbered on."""
        entries, counts = dict[AnyEntry, AnyEntry](), dict[str, int]()
        for entry in (entry for copy in reversed(self.copies) for entry in copy.trail()):
            if entry not in entries:
                counts[entry.topic] = max(entry.number, counts.get(entry.topic, 0) + 1)
                entries[entry] = replace(entry, number=counts[entry.topic])
        return list(entries.values())


def later_records(backup: Backup, newest_first: Iterable[RecordsCopy]) -> LaterRecords:
    """A copy counts only if it shows that it is later than the backup, as it does once it has noted that backup."""
    manifest = backup.manifest
    taken = manifest.era, manifest.mission_s
    found = list(newest_first)
    later = [copy for copy in found if copy.records and (copy.era, copy.reached_s) >= taken]
    saved = backup.entries() | initial_records(backup.tokens())
    by_era = {manifest.era: RecordsCopy(backup.folder, manifest.era, saved, is_whole=True)}
    by_era |= {copy.era: copy for copy in reversed(later)}
    witnesses = {copy.folder.name for copy in later if copy.is_whole and copy.era == max(by_era)}
    copies = [by_era[era] for era in sorted(by_era, reverse=True)]
    is_set_back = copies[0].era > manifest.era and copies[0].backed_up_s < manifest.mission_s
    sites = manifest.sites if manifest.sites and copies[0].era == manifest.era else _MOST_SITES
    older = {copy.era: copy for copy in reversed(found) if copy.records and copy.era < manifest.era}
    tokens = _latest_tokens(backup, [*copies, *(older[era] for era in sorted(older, reverse=True))])
    return LaterRecords(copies, 2 * len(witnesses) > sites, is_set_back, tokens)


def _latest_tokens(backup: Backup, copies: list[RecordsCopy]) -> list[TokenHash]:
    """A restore may have revived a token that an earlier era once had, and had since revoked or replaced.

    An era has had those tokens whose making is in its audit trail, and the backup's unless it came before that.
    An era from before the backup's only takes tokens away. It may have revoked its own after this copy was written.
    """
    tokens, makings = copies[0].tokens(), copies[0].makings()
    for copy in (copy for copy in copies[1:] if copy.folder != backup.folder):
        earlier, acts = copy.tokens(), {replace(entry, number=0) for entry in copy.trail()}
        had = {sha256 for sha256, making in makings.items() if making in acts}
        had.update(token.sha256 for token in backup.tokens() if copy.era >= backup.manifest.era)
        revoked, makings = had - {token.sha256 for token in earlier}, copy.makings() | makings
        is_later = copy.era >= backup.manifest.era
        names = {token.holder.name for token in tokens if is_later and token.sha256 in revoked}
        tokens = [it for it in tokens if it.sha256 not in revoked] + [
            it for it in earlier if it.holder.name in names
        ]
    return tokens
