"""One site's index of delivered products, which a search narrows by owner, collection, place, time and cloud.

The items are in SQLite. The numbers that a search compares are also in memory, one array for each, and a search scans
them all. That takes a few milliseconds for a million products, whichever of its conditions are the selective ones.

Nothing here is the only copy. An index that is damaged, or is of another era, is emptied and built again.
SQLite has no checksums, so each row has its own. All are verified at the start, and each again when it is used.
"""

import hashlib
import json
import math
import shutil
import sqlite3
import zlib
from collections.abc import Container, Iterator, Mapping, Sequence
from contextlib import closing
from datetime import datetime
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import shapely
from numpy.typing import NDArray
from shapely.errors import ShapelyError
from shapely.geometry.base import BaseGeometry

Item = dict[str, Any]
QUERYABLE = ("eo:cloud_cover", "gsd")
COMPARISONS = {
    "eq": np.equal,
    "neq": np.not_equal,
    "lt": np.less,
    "lte": np.less_equal,
    "gt": np.greater,
    "gte": np.greater_equal,
}
_FACTS = ("owner", "collection", "start", "end", "west", "south", "east", "north", *QUERYABLE)
_UNKNOWN = np.inf
"""What a sketch has for each number that may be compared. It passes every comparison, so that it is not missed."""
INDEX_ERRORS = sqlite3.Error, OSError, zlib.error, ShapelyError, ValueError, TypeError
_PASSING = tuple(f"SQLITE_{name}" for name in ("FULL", "IOERR", "CANTOPEN", "BUSY", "LOCKED", "NOMEM"))
_GRID = 64
_CACHED_ROWS = 4096
"""So many products are compared with a grid at a time, so that the work stays in the processor's cache."""
_LAYOUT = 4
"""It is raised when the tables or the fields of items change. An index with another layout is built again."""
_SCHEMA = f"""
pragma auto_vacuum = full;
pragma user_version = {_LAYOUT};
pragma journal_mode = wal;
pragma synchronous = normal;
create table if not exists progress (source text, cursor integer, checksum blob);
create table if not exists facts (id integer primary key, key text unique, facts blob, is_sketch integer, ended_s real);
create index if not exists endings on facts (ended_s);
create table if not exists items (id integer primary key, owner text, footprint blob, item blob);
create index if not exists sketches on facts (key) where is_sketch;
"""
_ROWS = "select id, key, owner, footprint, is_sketch, ended_s, facts from facts left join items using (id)"
_TABLES = "select type, name, sql from sqlite_schema"


def is_damage(error: Exception) -> bool:
    """Return whether one of `INDEX_ERRORS` lasts until the index is built again. That of a full disk does not."""
    name = getattr(error, "sqlite_errorname", "")
    return not (isinstance(error, OSError | sqlite3.ProgrammingError) or name.startswith(_PASSING))


class Listing(NamedTuple):
    owner: str
    item: Item
    is_sketch: bool = False
    """Whether the item was made without reading the product, and so has only its place and time."""
    ended_s: float = 0.0
    """When the product was delivered."""


class Search(NamedTuple):
    """A product is found if it meets every condition that is given. Times are Unix times."""

    owners: frozenset[str] | None = None
    collections: Sequence[str] | None = None
    ids: Sequence[str] | None = None
    area: BaseGeometry | None = None
    since: float = -math.inf
    until: float = math.inf
    comparisons: Sequence[tuple[str, str, float]] = ()
    after: tuple[float, str] = (-math.inf, "")
    """The `place_of` the last item of the page before."""


def place_of(item: Item) -> tuple[float, str]:
    """Return what items are sorted by: the latest capture first. It is the same at every site."""
    return -datetime.fromisoformat(item["properties"]["start_datetime"]).timestamp(), item["id"]


def facts_of(listing: Listing) -> tuple[BaseGeometry, NDArray[np.float64]]:
    """Return a listing's footprint, and its value for each of `_FACTS`. The index takes any for which this succeeds."""
    owner, item, is_sketch, _ = listing
    said, footprint = item["properties"], shapely.from_geojson(msgspec.json.encode(item["geometry"]))
    times = (datetime.fromisoformat(said[name]).timestamp() for name in ("start_datetime", "end_datetime"))
    numbers = (_UNKNOWN if is_sketch else said.get(name, np.nan) for name in QUERYABLE)
    facts = [_number(owner), _number(item["collection"]), *times, *footprint.bounds, *numbers]
    return footprint, np.array(facts, np.float64)


class Index:
    """Only one thread may use it. `source` names the fleet and the era whose products it has."""

    def __init__(self, folder: Path, source: str) -> None:
        self._folder, self.source, self.cursor = folder, source, 0
        try:
            self._open()
        except INDEX_ERRORS as error:
            if not is_damage(error):
                raise
            self.discard()
            self._open()

    def _open(self) -> None:
        self._folder.mkdir(0o700, parents=True, exist_ok=True)
        self._db = sqlite3.connect(self._folder / "index.sqlite")
        [(layout, pages)] = self._db.execute("select * from pragma_user_version, pragma_page_count")
        if pages and layout != _LAYOUT:
            raise ValueError("the index has another layout")
        self._db.executescript(_SCHEMA)
        with closing(sqlite3.connect(":memory:")) as sound:
            tables = set(sound.executescript(_SCHEMA).execute(_TABLES))
        if set(self._db.execute(_TABLES)) != tables or list(self._db.execute("pragma integrity_check")) != [
            ("ok",)
        ]:
            raise ValueError("the index is damaged")
        begun = self.source, 0, _checksum(self.source, 0)
        source, self.cursor, checksum = self._db.execute("select * from progress").fetchone() or begun
        if checksum != _checksum(source, self.cursor):
            raise ValueError("the index's cursor is damaged")
        if source != self.source:
            raise ValueError("the index is of other records")
        (self._count,) = self._db.execute("select coalesce(max(id), 0) + 1 from facts").fetchone()
        self._facts = np.full((len(_FACTS), self._count), np.nan)
        stored = self._db.execute(_ROWS)
        while rows := stored.fetchmany(10_000):
            self._facts[:, [row[0] for row in rows]] = np.array(
                [np.frombuffer(_verified(row)[-1], offset=4) for row in rows]
            ).T
        self._free: list[int] = np.flatnonzero(np.isnan(self._facts[0]))[1:].tolist()
        """The rows of removed products, which new ones take."""

    def close(self) -> None:
        self._db.close()

    def discard(self) -> None:
        self.close()
        shutil.rmtree(self._folder, ignore_errors=True)

    def update(self, listings: Mapping[str, Listing | None], cursor: int = 0) -> None:
        """Add or replace the product of each key, or remove it if it has None, and note how far the index has got."""
        with self._db as db:
            for key, listing in listings.items():
                (row,) = db.execute("select id from facts where key = ?", (key,)).fetchone() or (None,)
                if listing is not None:
                    self._put(row or (self._free.pop() if self._free else self._count), key, listing)
                elif row is not None:
                    self._free.append(row)
                    db.execute("delete from facts where id = ?", (row,))
                    db.execute("delete from items where id = ?", (row,))
                    self._facts[:, row] = np.nan
            if cursor > self.cursor:
                db.execute(
                    "replace into progress (rowid, source, cursor, checksum) values (1, ?, ?, ?)",
                    (self.source, cursor, _checksum(self.source, cursor)),
                )
                self.cursor = cursor

    def expire(self, before_s: float, spared: Container[str] = ()) -> None:
        """Remove the products that were delivered before that mission time, and are not `spared`."""
        rows = self._db.execute(f"{_ROWS} where ended_s < ?", (before_s,))
        self.update({key: None for _, key, *_ in map(_verified, rows) if key not in spared})

    def sketches(self) -> list[str]:
        return [key for (key,) in self._db.execute("select key from facts where is_sketch")]

    def complete(self, key: str, listing: Listing) -> None:
        """Replace a sketch, unless its product has been removed meanwhile."""
        if self._db.execute("select 1 from facts where key = ? and is_sketch", (key,)).fetchone():
            self.update({key: listing})

    def search(self, search: Search, limit: int) -> list[Item]:
        return list(islice(self._found(search, limit), limit))

    def _put(self, row: int, key: str, listing: Listing) -> None:
        owner, item, is_sketch, ended_s = listing
        footprint, facts = facts_of(listing)
        checksum = _checksum(row, key, owner, footprint.wkb, int(is_sketch), float(ended_s), facts.tobytes())
        self._db.execute(
            "replace into facts values (?, ?, ?, ?, ?)",
            (row, key, checksum + facts.tobytes(), is_sketch, ended_s),
        )
        packed = zlib.compress(msgspec.json.encode(item), 1)
        self._db.execute("replace into items values (?, ?, ?, ?)", (row, owner, footprint.wkb, packed))
        if row == self._facts.shape[1]:
            self._facts = np.pad(self._facts, ((0, 0), (0, row // 4 + 1)), constant_values=np.nan)
        self._facts[:, row], self._count = facts, max(self._count, row + 1)

    def _found(self, search: Search, at_once: int) -> Iterator[Item]:
        """Yield the matching items in order. Only as many are read from the disk as the caller takes."""
        rows, starts = self._candidates(search), self._facts[_FACTS.index("start")]
        while len(rows):
            times = starts[rows]
            is_next = times >= np.partition(times, nth := max(len(rows) - at_once, 0))[nth]
            listed = self._db.execute(
                f"{_ROWS} where id in (select value from json_each(?))",
                (str(rows[is_next].tolist()),),
            ).fetchall()
            if len(listed) != is_next.sum():
                raise ValueError("the index has lost a row")
            rows, at_once = rows[~is_next], 4 * at_once
            for row, key, owner, footprint, *_ in sorted(
                map(_verified, listed), key=lambda it: (-starts[it[0]], it[1])
            ):
                if (-starts[row], key) <= search.after or (
                    search.owners is not None and owner not in search.owners
                ):
                    continue
                if search.area is None or search.area.intersects(shapely.from_wkb(footprint)):
                    (packed,) = self._db.execute("select item from items where id = ?", (row,)).fetchone()
                    yield msgspec.json.decode(zlib.decompress(packed))

    def _candidates(self, search: Search) -> NDArray[np.intp]:
        facts = dict(zip(_FACTS, self._facts[:, : self._count], strict=True))
        fits = (facts["start"] <= min(search.until, -search.after[0])) & (facts["end"] >= search.since)
        if search.owners is not None:
            fits &= np.isin(facts["owner"], list(map(_number, search.owners)))
        if search.collections:
            fits &= np.isin(facts["collection"], list(map(_number, search.collections)))
        if search.ids:
            query = "select id from facts where key in (select value from json_each(?))"
            named = [row for (row,) in self._db.execute(query, (json.dumps(search.ids),))]
            fits &= np.bincount(np.array(named, int), minlength=self._count) > 0
        for name, comparison, value in search.comparisons:
            holds = COMPARISONS[comparison](facts[name], value) & ~np.isnan(facts[name])
            fits &= holds | (facts[name] == _UNKNOWN)
        if search.area is None:
            return np.flatnonzero(fits)
        west, south, east, north = search.area.bounds
        fits &= (
            (facts["west"] <= east)
            & (facts["east"] >= west)
            & (facts["south"] <= north)
            & (facts["north"] >= south)
        )
        rows = np.flatnonzero(fits)
        shapely.prepare(search.area)
        if not len(rows) or search.area.covers(search.area.envelope):
            return rows
        grid, edges = _Grid(search.area), self._facts[_FACTS.index("west") : _FACTS.index("north") + 1]
        blocks = np.array_split(rows, len(rows) // _CACHED_ROWS + 1)
        return np.concatenate([block[grid.may_touch(edges.take(block, axis=1))] for block in blocks])


class _Grid:
    """The cells that an area touches, of a coarse grid over its bounds. A long line touches few."""

    def __init__(self, area: BaseGeometry) -> None:
        corner = np.array(area.bounds[:2]) - 1e-6
        cell = (np.array(area.bounds[2:]) + 1e-6 - corner) / _GRID
        lons, lats = np.meshgrid(
            *(corner[axis] + cell[axis] * np.arange(_GRID) for axis in (0, 1)), indexing="ij"
        )
        cells = shapely.box(lons - 1e-9, lats - 1e-9, lons + cell[0] + 1e-9, lats + cell[1] + 1e-9)
        self._sums = np.pad(shapely.intersects(area, cells).cumsum(0).cumsum(1), (1, 0))
        self._corner, self._cell = np.tile(corner, 2)[:, None], np.tile(cell, 2)[:, None]

    def may_touch(self, edges: NDArray[np.float64]) -> NDArray[np.bool_]:
        """Return which boxes share a cell with the area. `edges` has their wests, souths, easts and norths."""
        west, south, east, north = ((edges - self._corner) / self._cell).clip(0, _GRID - 1).astype(np.intp)
        sums, east, north = self._sums, east + 1, north + 1
        return np.asarray(sums[east, north] - sums[west, north] - sums[east, south] + sums[west, south] > 0)


def _number(name: str) -> int:
    """Return a hash that a float holds exactly."""
    return int.from_bytes(hashlib.sha256(name.encode(errors="replace")).digest()[:6])


def _checksum(*values: object) -> bytes:
    return zlib.crc32(msgspec.json.encode(values)).to_bytes(4)


def _verified(row: tuple[Any, ...]) -> tuple[Any, ...]:
    """Return one of `_ROWS`, whose facts begin with the checksum of it all."""
    *columns, stored = row
    if _checksum(*columns, stored[4:]) != stored[:4]:
        raise ValueError("a row of the index is damaged")
    return row
