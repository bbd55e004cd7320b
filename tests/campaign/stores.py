"""Reads what a running node really has on disk, which its own caches might hide from it.

It reads a copy, so the node is neither disturbed nor helped. It knows only that a store is a SQLite database whose
rows hold a job's key and either its bytes or the name of a file with them, and that a very large product has a
further row `NUMBER/KEY` for each part. A copy that is torn by a write looks unsound, and is taken again later.
"""

import shutil
import sqlite3
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import closing, suppress
from pathlib import Path

import psutil

from tests.campaign.damage import files_in


class Unsound(Exception):
    """The node's store is missing or damaged."""


def products_held(process: psutil.Process, folder: Path, products: Mapping[str, bytes]) -> set[str]:
    """The keys of those products of which this node has a good copy. Raises `Unsound`."""
    files = {file.path.name: file.path for file in files_in("", folder)}
    parts = defaultdict[str, dict[int, bytes]](dict)
    held, listed = set(), set()
    try:
        for row in _rows(_open_database(process, folder)):
            texts = [value for value in row if isinstance(value, str)]
            for number, _, key in (text.rpartition("/") for text in texts):
                if key not in products:
                    continue
                contents = [value for value in row if isinstance(value, bytes)]
                with suppress(FileNotFoundError):
                    contents += [files[text].read_bytes() for text in texts if text in files]
                if number.isdecimal():
                    parts[key][int(number)] = contents[-1]
                elif not number:
                    listed.add(key)
                    held.update([key] if products[key] in contents else [])
    except (sqlite3.Error, OSError, UnicodeDecodeError, psutil.Error) as error:
        raise Unsound(str(error)) from None
    joined = {key: b"".join(part for _, part in sorted(parts[key].items())) for key in listed & parts.keys()}
    return held | {key for key, data in joined.items() if data == products[key]}


def _open_database(process: psutil.Process, folder: Path) -> Path:
    """Only the one that is in use counts, and not one that has been set aside."""
    for path in (Path(file.path) for file in process.open_files()):
        if path.is_relative_to(folder) and path.suffix == ".sqlite":
            return path
    raise Unsound("it has no database open that is still on disk")


def _rows(database: Path) -> Iterator[tuple[object, ...]]:
    with tempfile.TemporaryDirectory() as scratch:
        copy = shutil.copyfile(database, Path(scratch, "copy"))
        with suppress(FileNotFoundError):
            shutil.copyfile(f"{database}-wal", f"{copy}-wal")
        with closing(sqlite3.connect(copy)) as db:
            (verdict,) = db.execute("PRAGMA integrity_check(1)").fetchone()
            tables = db.execute("SELECT name FROM sqlite_master WHERE type = 'table'").fetchall()
            if verdict != "ok" or not tables:
                raise Unsound(verdict if tables else "it has no tables")
            for (table,) in tables:
                yield from db.execute(f'SELECT * FROM "{table}"')
