"""Decodes a user's text, CSV, JSON and TOML into values that are safe to copy, print and encode again.

Python's parsers accept two things that break later code: nesting close to the recursion limit, and whole numbers with
too many digits to print. No input format has a use for either.
"""

import csv
import io
import json
import re
import tomllib
from collections.abc import Collection, Iterator
from itertools import accumulate, product
from pathlib import Path
from typing import Any

import msgspec

from overfly.model.errors import InputError

UNDECODABLE = (msgspec.DecodeError, UnicodeError, RecursionError)
"""The errors that msgspec raises for bytes that it cannot decode into a type."""

_MAX_DEPTH = 64
_MAX_DIGITS = 300
_STRING = re.compile(r'"[^"\\]*+(?:\\.[^"\\]*+)*+"?', re.DOTALL)
_BRACKET = re.compile(r"[\[\]{}]")
_STRING_OR_BRACKET = re.compile(f"({_STRING.pattern}|{_BRACKET.pattern})", re.DOTALL)
_DEEPER = {"[": 1, "{": 1, "]": -1, "}": -1}


def decode_text(data: bytes, errors: str = "strict") -> str:
    """Decode UTF-8, UTF-16 or UTF-32, with any kind of line ending, or raise `ValueError`."""
    return io.TextIOWrapper(io.BytesIO(data), json.detect_encoding(data), errors).read()


def decode_json(data: str | bytes) -> Any:
    """Decode JSON, or raise `ValueError`.

    NaN is accepted, a huge number is read as infinite, and a list or object that is nested too deeply is read as empty.
    The input's own format then rejects these, so one such job in a workload does not make the whole file unreadable.
    """
    text = data if isinstance(data, str) else decode_text(data)
    brackets = _BRACKET.findall(_STRING.sub("", text))
    if max(accumulate(map(_DEEPER.__getitem__, brackets)), default=0) > _MAX_DEPTH:
        text = "".join(_shallow_parts(text))
    return json.loads(text, parse_int=lambda digits: (int if len(digits) <= _MAX_DIGITS else float)(digits))


def decode_toml(text: str) -> dict[str, Any]:
    """Decode TOML, or raise `ValueError`. -0.0 is read as 0.0."""
    try:
        document = tomllib.loads(text, parse_float=lambda digits: float(digits) + 0.0)
    except tomllib.TOMLDecodeError:
        raise
    except RecursionError:
        raise ValueError(f"lists and tables may nest {_MAX_DEPTH} deep at most") from None
    except ValueError:
        raise ValueError("a whole number has too many digits") from None
    for key, value in document.items():
        _check_toml(key, value, 1)
    return document


def read_toml(path: Path) -> dict[str, Any]:
    """Read and decode the TOML file at `path`, or raise `InputError`."""
    try:
        return decode_toml(read_text(path))
    except ValueError as error:
        raise InputError(f"{path}: not valid TOML: {error}") from None


def read_text(path: Path) -> str:
    """Return the text of the file at `path`, or raise `InputError`."""
    return text_of(read_bytes(path), path)


def read_bytes(path: Path) -> bytes:
    """Return the contents of the file at `path`, or raise `InputError`."""
    try:
        return path.read_bytes()
    except OSError as error:
        raise InputError(f"{path}: cannot be read ({error.strerror}); check the path") from None
    except ValueError:  # It has a NUL or a lone surrogate.
        raise InputError(f"{str(path)!r}: no file can have this name; check the path") from None


def text_of(data: bytes, path: Path) -> str:
    """Return the text of `data`, which is from the file at `path`, or raise `InputError`."""
    try:
        return decode_text(data)
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        raise InputError(f"{path}, line {line}: not text in UTF-8 or UTF-16; save it as UTF-8") from None


def table_rows(text: str, columns: Collection[str], place: str) -> Iterator[tuple[int, dict[str, str]]]:
    """Yield the number of each line of a CSV table, and its cells by their columns' names in lower case.

    The table begins at the first line that names all of `columns`, with commas, semicolons or tabs between them.
    Empty rows, repeated headers and rows that start with # are passed over.
    """
    lines = text.splitlines()
    try:
        if (found := next(_headers(lines, set(columns)), None)) is None:
            raise InputError(f"{place}, line 1: the header must name the columns {','.join(columns)}")
        first, delimiter, header = found
        rows = csv.reader(lines[first + 1 :], delimiter=delimiter, skipinitialspace=True)
        for row in rows:
            cells, number = [cell.strip() for cell in row], first + 1 + rows.line_num
            if not any(cells) or cells[0].startswith("#") or [cell.lower() for cell in cells] == header:
                continue
            if any(cells[len(header) :]):
                raise InputError(
                    f"{place}, line {number}: has more cells than the header; put a cell that has a comma in quotes"
                )
            yield number, dict(zip(header, cells, strict=False))
    except csv.Error as error:
        raise InputError(f"{place}: not valid CSV: {error}") from None


def _headers(lines: list[str], columns: set[str]) -> Iterator[tuple[int, str, list[str]]]:
    """Yield the index, the delimiter and the names of each line that could be a table's header."""
    for (index, line), delimiter in product(enumerate(lines), ",;\t"):
        cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
        if columns <= set(names := [cell.strip().lower() for cell in cells]):
            yield index, delimiter, names


def _shallow_parts(text: str) -> Iterator[str]:
    """Yield the parts of a JSON text, leaving out the content of the lists and objects at the greatest depth."""
    depth = 0
    for part in _STRING_OR_BRACKET.split(text):
        before, depth = depth, depth + _DEEPER.get(part, 0)
        if min(before, depth) < _MAX_DEPTH:
            yield part


def _check_toml(key: str, value: object, depth: int) -> None:
    if depth > _MAX_DEPTH:
        raise ValueError(f"lists and tables may nest {_MAX_DEPTH} deep at most")
    match value:
        case dict():
            for inner_key, inner in value.items():
                _check_toml(inner_key, inner, depth + 1)
        case list():
            for inner in value:
                _check_toml(key, inner, depth + 1)
        case int() if abs(value) >= 10**_MAX_DIGITS:
            raise ValueError(f"`{key[:64]}` has too many digits")
