"""Reads and writes the format of workload and fault files: JSON Lines sorted by the time `at`, optionally gzipped."""

import gzip
import json
import zlib
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, Struct

from overfly.model.errors import InputError
from overfly.model.inputs.decoding import decode_json, read_bytes, text_of
from overfly.model.inputs.fields import check_typos, convert

MAX_TIME_S = 10 * 366 * 86_400
Seconds = Annotated[float, Meta(ge=0, le=MAX_TIME_S)]
_GZIP_MAGIC = b"\x1f\x8b"


class _Timed(Struct):
    at: Seconds


def read_plain(path: Path) -> bytes:
    """Return the file's contents, decompressed if it is gzipped. Gzip is detected by magic number, not by file name."""
    data = read_bytes(path)
    try:
        return gzip.decompress(data) if data.startswith(_GZIP_MAGIC) else data
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise InputError(f"{path}: the gzip data is damaged ({error}); copy or make it again") from None


def write_plain(path: Path, data: bytes) -> None:
    """Write `data` to `path`, gzipped if the name ends in `.gz`.

    The gzip header has no timestamp, so the same data always gives an identical file.
    """
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(gzip.compress(data, compresslevel=5, mtime=0) if path.suffix == ".gz" else data)


def read_json_lines(path: Path) -> Iterator[tuple[Any, str]]:
    """Yield the decoded JSON of each non-blank line, with a "file, line N" string for use in error messages."""
    for number, line in enumerate(text_of(read_plain(path), path).split("\n"), start=1):
        if not line.strip():
            continue
        place = f"{path}, line {number}"
        try:
            raw = decode_json(line)
        except ValueError as error:
            why = f"{error.msg} at column {error.colno}" if isinstance(error, json.JSONDecodeError) else error
            raise InputError(f"{place}: not JSON ({why}); put one whole object on each line") from None
        yield raw, place


def read_timed(path: Path, keys: Collection[str]) -> Iterator[tuple[dict[str, object], str]]:
    """Yield each line's JSON object and a "file, line N" string, checking that the lines are sorted by `at`.

    `keys` lists the known keys. An unknown key is allowed, unless it looks like a misspelling of a known one.
    """
    previous_s = 0.0
    for raw, place in read_json_lines(path):
        at_s = convert(raw, _Timed, place).at
        if at_s < previous_s:
            raise InputError(
                f"{place}: `at` goes back from {previous_s:g} to {at_s:g}; sort the lines by time"
            )
        check_typos(raw, keys, place)
        previous_s = at_s
        yield raw, place


def write_timed(path: Path, lines: Iterable[Mapping[str, object]]) -> None:
    write_plain(path, "".join(json.dumps(line, separators=(",", ":")) + "\n" for line in lines).encode())
