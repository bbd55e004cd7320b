"""The previews that one site keeps. They are in memory only, and the oldest make room for new ones."""

from collections import OrderedDict

from overfly.model.identity import JobId
from overfly.model.messaging.previews import Picture, Preview, PreviewInfo

MOST_BYTES = 128_000_000
_ENTRY_BYTES = 1500
"""About how much memory a preview takes beyond its pixels."""


def _bytes_of(preview: Preview) -> int:
    return len(preview.picture.pixels) + _ENTRY_BYTES


class PreviewShelf:
    def __init__(self, most_bytes: int = MOST_BYTES) -> None:
        self._most_bytes = most_bytes
        self.size_bytes = 0
        self.jobs: OrderedDict[JobId, dict[str, Preview]] = OrderedDict()
        """Each job's previews by step. The job that has had no new one for longest is first."""

    def add(self, preview: Preview) -> bool:
        """Keep a preview and return True, unless this or a later attempt of its step is here already."""
        output = preview.output
        steps = self.jobs.setdefault(output.job_id, {})
        if (old := steps.get(output.step)) and old.output.attempt >= output.attempt:
            return False
        self.size_bytes += _bytes_of(preview) - (_bytes_of(steps.pop(output.step)) if old else 0)
        steps[output.step] = preview
        self.jobs.move_to_end(output.job_id)
        while self.size_bytes > self._most_bytes:
            job, oldest = next(iter(self.jobs.items()))
            self.size_bytes -= _bytes_of(oldest.pop(next(iter(oldest))))
            if not oldest:
                del self.jobs[job]
        return True

    def listed(self, job: JobId, only_step: str | None = None) -> list[PreviewInfo]:
        return [
            PreviewInfo(step, preview.output.attempt, preview.captured_s, preview.picture.bbox)
            for step, preview in self.jobs.get(job, {}).items()
            if only_step in (None, step)
        ]

    def picture(self, job: JobId, step: str) -> Picture | None:
        preview = self.jobs.get(job, {}).get(step)
        return preview.picture if preview else None

    def remove(self, job: JobId) -> list[Preview]:
        """Remove and return a job's previews."""
        previews = list(self.jobs.pop(job, {}).values())
        self.size_bytes -= sum(map(_bytes_of, previews))
        return previews
