"""What one surviving disk or log says of one job, and which of several such sources to believe."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from msgspec import Struct

from overfly.ground.records.carrying_over import bare_history
from overfly.ground.records.schema import unpack
from overfly.model.errors import InputError
from overfly.model.identity import Era
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import JobRecord


class Mention(Struct, frozen=True):
    source: Path
    record: JobRecord
    packed: bytes = b""
    """The job's history, if the source has it."""
    submitted_s: float | None = None
    """When the job was really submitted, if the source knows."""
    sha256: str = ""
    """The checksum of the job's product, if the source shows that it was delivered."""

    @classmethod
    def of_record(cls, source: Path, record: JobRecord, packed: bytes) -> "Mention":
        submitted_s = record.submitted_s if record.fingerprint else None
        return cls(source, record, packed, submitted_s, record.delivery.sha256 if record.delivery else "")

    @property
    def history(self) -> JobHistory:
        return unpack(self.packed) if self.packed else bare_history(self.record)

    def contradicts(self, saved: JobRecord) -> bool:
        """Return whether this is another job than `saved`, although it has the same id."""
        if self.record.job_id != saved.job_id:
            return False
        if saved.fingerprint and self.submitted_s is not None:
            return self.submitted_s != saved.submitted_s
        if saved.fingerprint and self.record.owner not in ("", saved.owner):
            return True
        return saved.delivery is not None and self.sha256 not in ("", saved.delivery.sha256)

    @property
    def may_be_unacknowledged(self) -> bool:
        """Whether this may be an admission at the end of a cut-off leader's log, which a later try has replaced."""
        return bool(self.record.fingerprint) and not self.record.ended


def news_in(
    mentions: Iterable[Mention], saved: Mapping[str, JobRecord], era: Era
) -> dict[str, list[Mention]]:
    """Return, by key, the mentions of each job that the backup does not show ended, with the fullest first.

    `saved` has the jobs of a backup that was taken in `era`. Only a job of a later era takes a key from one of those.
    Of two mentions that say as much, the earlier comes first.
    """
    news: dict[str, list[Mention]] = {}
    for mention in mentions:
        record, own = mention.record, saved.get(mention.record.key)
        if own is not None and mention.contradicts(own):
            if mention.may_be_unacknowledged:
                continue
            raise InputError(
                f"{mention.source}: has another job under the key {record.key!r} than the backup, so it seems to be "
                "another fleet's, and nothing was restored; leave it out"
            )
        if own is None or record.era > max(era, own.era) or (record.era == own.era and not own.ended):
            news.setdefault(record.key, []).append(mention)
    for key, some in news.items():
        _refuse_two_jobs(some)
        latest = max(mention.record.era for mention in some)
        news[key] = sorted(
            (mention for mention in some if mention.record.era == latest),
            key=lambda mention: (not mention.record.fingerprint, not mention.record.ended),
        )
    return news


def _refuse_two_jobs(mentions: list[Mention]) -> None:
    """Raise `InputError` if two jobs have ended under one id, since only an operator knows which is this fleet's."""
    first: dict[Era, Mention] = {}
    for mention in (mention for mention in mentions if mention.record.ended):
        other = first.setdefault(mention.record.era, mention)
        if mention.contradicts(other.record):
            raise InputError(
                f"{other.source} and {mention.source}: have different jobs under the key {mention.record.key!r}, so "
                "one seems to be another fleet's, and nothing was restored; leave that one out"
            )
