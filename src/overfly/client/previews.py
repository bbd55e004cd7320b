"""The calls that fetch previews: small, provisional pictures of a job's captures, which come ahead of its product."""

import math
import time
from contextlib import suppress
from pathlib import Path

from overfly.client.connection import AnyPath, segment_of
from overfly.client.jobs import JobCalls, job_path
from overfly.client.products import write_whole
from overfly.model.errors import InputError, NotFound
from overfly.model.jobs.job_format import product_file
from overfly.model.messaging.previews import PreviewInfo, Previews


class PreviewCalls(JobCalls):
    def previews(self, key: str) -> tuple[PreviewInfo, ...]:
        """List the previews that a job has just now. A capture may be taken again, and any preview may be lost."""
        return self._ask(Previews, "GET", f"{job_path(key)}/previews").previews

    def wait_for_previews(
        self, key: str, *, timeout_s: float = math.inf, poll_s: float = 0.5
    ) -> tuple[PreviewInfo, ...]:
        """Return a job's previews once it has any, or has ended, or `timeout_s` of wall time has passed."""
        until_s = time.monotonic() + timeout_s
        while True:
            is_last = self.status(key).ended or time.monotonic() >= until_s
            if (previews := self.previews(key)) or is_last:
                return previews
            time.sleep(max(0, min(poll_s, until_s - time.monotonic())))

    def preview(self, key: str, step: str) -> bytes:
        """Return the preview of one capture, as a PNG that fills its `bbox`."""
        if not step:
            raise InputError("the step is empty; give the id of one of the job's captures")
        return self._call("GET", f"{job_path(key)}/previews/{segment_of(step)}").content

    def download_previews(self, key: str, folder: AnyPath) -> dict[str, Path]:
        """Write a job's previews to `KEY.provisional/STEP.png` in a folder, and return their paths by step."""
        files, own = {}, Path(folder, product_file(key)).with_suffix(".provisional")
        for info in self.previews(key):
            with suppress(NotFound):  # It has been lost since it was listed.
                png, path = (
                    self.preview(key, info.step),
                    own / f"{product_file(info.step).removesuffix('.tif')}.png",
                )
                try:
                    own.mkdir(parents=True, exist_ok=True)
                except OSError as error:
                    raise InputError(
                        f"{own}: cannot be made a folder ({error.strerror}); name another"
                    ) from None
                write_whole(path, png)
                files[info.step] = path
        return files
