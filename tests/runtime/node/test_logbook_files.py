"""A site's logbook outlasts its restarts, and does not grow for ever."""

import asyncio
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

from overfly.ground.monitoring.logbook import PAGE_S, Logbook
from overfly.model.operations.logbook import KEPT_S
from overfly.model.operations.use import KINDS, Use
from overfly.runtime.node.logbook_files import keep_logbook, read_pages


async def kept_until(logbook: Logbook, folder: Path, names: set[str]) -> None:
    keeping = asyncio.create_task(keep_logbook(SimpleNamespace(leads=False, logbook=logbook), folder))
    while {path.name for path in folder.iterdir()} != names:
        await asyncio.wait([keeping], timeout=0.05)
        assert not keeping.done()
    keeping.cancel()
    with suppress(asyncio.CancelledError):
        await keeping


def test_pages_are_read_again_unless_they_are_damaged_or_old(tmp_path: Path) -> None:
    logbook, idle = Logbook(), dict.fromkeys(KINDS, Use(0.1, 0.2))
    logbook.note_refusal(10, "paused", "for a drill")
    logbook.note_use(PAGE_S, idle | {"antennas": Use(0.3, 1), "stores": Use(0.5, 0.6)})
    logbook.note_use(PAGE_S + 300, idle | {"antennas": Use(0.1, 0.8), "stores": Use(0.5, 0.6)})
    asyncio.run(kept_until(logbook, tmp_path, {"0.json", "1.json"}))
    (tmp_path / "2.json").write_text('{"number": 2, "use": [[')
    (again := Logbook()).bind(read_pages(tmp_path))
    extract = again.extract(0, 3 * PAGE_S)
    assert extract == logbook.extract(0, 3 * PAGE_S)
    assert (extract.use["antennas"], extract.binds, len(extract.refusals)) == (
        Use(0.2, 0.9, 1),
        "antennas",
        1,
    )
    again.note_refusal(KEPT_S + PAGE_S, "paused", "for another")
    asyncio.run(kept_until(again, tmp_path, {"1.json", "2.json", f"{KEPT_S // PAGE_S + 1}.json"}))
