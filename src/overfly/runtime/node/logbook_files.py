"""Keeps a control site's logbook on its disk, with a file for each page, and has the leader sample the use."""

import asyncio
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from msgspec import json

from overfly.ground.monitoring.logbook import Page
from overfly.ground.site import SiteCore
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.operations.use import SAMPLE_S
from overfly.model.timeouts import ROUND_WALL_S


def read_pages(folder: Path) -> Iterator[Page]:
    """A page that cannot be read is left out. Nothing is synced, so a power cut may leave one so."""
    for path in folder.glob("*.json"):
        with suppress(OSError, *UNDECODABLE):
            yield json.decode(path.read_bytes(), type=Page)


async def keep_logbook(site: SiteCore, folder: Path) -> None:
    sampled = None
    while True:
        await asyncio.sleep(ROUND_WALL_S)
        if site.leads and sampled != (sampled := site.host.now() // SAMPLE_S):
            site.sample_use()
        if changes := site.logbook.changes():
            files = {number: json.encode(page) if page else None for number, page in changes.items()}
            await asyncio.to_thread(_write, folder, files)


def _write(folder: Path, files: Mapping[int, bytes | None]) -> None:
    for number, content in files.items():
        path, draft = folder / f"{number}.json", folder / "draft"
        with suppress(OSError):  # A full disk costs the page, and nothing else.
            if content is None:
                path.unlink()
            else:
                folder.mkdir(parents=True, exist_ok=True)
                draft.write_bytes(content)
                draft.replace(path)
