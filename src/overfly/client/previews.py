"""The calls that fetch previews: small, provisional pictures of a job's captures, which come ahead of its product."""

import time
from collections.abc import Callable, Sized
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from overfly.client.connection import AnyPath, segment_of
from overfly.client.jobs import job_path
from overfly.client.orders import OrderCalls
from overfly.client.products import write_whole
from overfly.model.errors import InputError, NotFound
from overfly.model.jobs.job_format import product_file
from overfly.model.messaging.previews import PreviewInfo, Previews

_Found = TypeVar("_Found", bound=Sized)
_POLL_S = 0.5


class PreviewCalls(OrderCalls):
    def previews(self, key: str, *, wait_s: float = 0) -> tuple[PreviewInfo, ...]:
        """List a job's previews. A capture may be taken again, and any preview may be lost.

        While the job is under way and has none, wait for up to `wait_s` of wall time, which may be `math.inf`.
        """

        def listed() -> tuple[PreviewInfo, ...]:
            return self._ask(Previews, "GET", f"{job_path(key)}/previews").previews

        return _first_found(listed, lambda: self.status(key).ended, wait_s)

    def order_previews(self, key: str, *, wait_s: float = 0) -> dict[str, tuple[PreviewInfo, ...]]:
        """As `previews`, for the parts of an order that have any, by their jobs' keys."""

        def listed() -> dict[str, tuple[PreviewInfo, ...]]:
            found = {}
            for part in self.order_status(key).parts:
                with suppress(NotFound):  # Its previews are gone, or it has ended without a job.
                    if part.status != "waiting" and (previews := self.previews(part.job)):
                        found[part.job] = previews
            return found

        return _first_found(listed, lambda: self.order_status(key).ended is not None, wait_s)

    def preview(self, key: str, step: str) -> bytes:
        """Return the preview of one capture, as a PNG that fills its `bbox`."""
        if not step:
            raise InputError("the step is empty; give the id of one of the job's captures")
        return self._call("GET", f"{job_path(key)}/previews/{segment_of(step)}").content

    def download_previews(self, key: str, folder: AnyPath) -> dict[str, Path]:
        """Write a job's previews to `KEY.provisional/STEP.png` in a folder, and return their paths by step."""
        files, own = {}, Path(folder, f"{_name_of(key)}.provisional")
        for info in self.previews(key):
            try:
                own.mkdir(parents=True, exist_ok=True)
            except OSError as error:
                raise InputError(f"{own}: cannot be made a folder ({error.strerror}); name another") from None
            with suppress(NotFound):  # It has been lost since it was listed.
                write_whole(path := own / f"{_name_of(info.step)}.png", self.preview(key, info.step))
                files[info.step] = path
        return files


def _name_of(text: str) -> str:
    """Escape a key or a step's id as in a product's name, so that it cannot name another folder."""
    return product_file(text).removesuffix(".tif")


def _first_found(look: Callable[[], _Found], has_ended: Callable[[], bool], wait_s: float) -> _Found:
    until_s = time.monotonic() + wait_s
    while True:
        is_last = time.monotonic() >= until_s or has_ended()
        if (found := look()) or is_last:
            return found
        time.sleep(max(0, min(_POLL_S, until_s - time.monotonic())))
