"""Decides which surviving folders are shown to be of the same fleet as a backup.

A backup or a folder may name no fleet. It still has things that no other fleet has, which are called its *signs* here:
a token's hash, or a job's key together with the clock's exact reading at its submission. Two folders with a sign in
common are of one fleet, and so is any folder that has a sign in common with either.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Literal

from overfly.backup.folder import Backup
from overfly.backup.mention import Mention
from overfly.ground.records.schema import BACKED_UP
from overfly.model import codec
from overfly.runtime.migrations.tokens import token_upgrade
from overfly.security.tokens import hashes_in

Sign = tuple[Literal["name", "token", "job", "segment", "backup"], object]


class Kinship:
    def __init__(self) -> None:
        self._signs = defaultdict[Path, set[Sign]](set)

    def note(self, folder: Path, signs: Iterable[Sign]) -> None:
        """A sign without a value, as a field that an earlier format lacks, is one that every fleet has."""
        self._signs[folder].update((kind, value) for kind, value in signs if value)

    def kin_of(self, backup: Backup, vouched: Iterable[Path]) -> set[Path]:
        """Return the folders of the backup's fleet, given that all within the folders `vouched` are."""
        kin = {folder for above in vouched for folder in self._signs if folder.is_relative_to(above)}
        known = set(_signs_of_backup(backup)).union(*(self._signs[folder] for folder in kin))
        while more := {at for at, signs in self._signs.items() if at not in kin and signs & known}:
            kin |= more
            known.update(*(self._signs[folder] for folder in more))
        return kin


def signs_of_job(mention: Mention) -> Iterator[Sign]:
    if mention.submitted_s:  # Every fleet's clock stands at 0 for a while.
        yield "job", (mention.record.key, mention.submitted_s)


def signs_of_records(records: Mapping[str, bytes]) -> Iterator[Sign]:
    yield from (("token", it.sha256) for it in hashes_in({**records, **token_upgrade(records)}))
    if BACKED_UP in records:
        yield "backup", codec.decode(records[BACKED_UP], float)


def _signs_of_backup(backup: Backup) -> Iterator[Sign]:
    if backup.manifest.fleet_id:
        yield "name", backup.manifest.fleet_id
    if backup.manifest.mission_s:
        yield "backup", backup.manifest.mission_s
    yield from (("token", token.sha256) for token in backup.tokens())
    for record in backup.records():
        yield from signs_of_job(Mention.of_record(backup.folder, record, b""))
