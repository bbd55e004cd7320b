"""Chooses the format of a contact plan file: by its suffix for writing, and by its contents for reading."""

import gzip
import re
import zlib
from datetime import datetime
from pathlib import Path
from typing import Literal

from overfly.interchange import csv_plan, hdtn, ion
from overfly.interchange.schedule import Schedule
from overfly.model.errors import InputError
from overfly.model.inputs.decoding import decode_text

Format = Literal["ion", "hdtn", "csv"]

WRITERS = {"ion": ion.write, "hdtn": hdtn.write, "csv": csv_plan.write}
_BY_SUFFIX: dict[str, Format] = {".ionrc": "ion", ".rc": "ion", ".json": "hdtn", ".csv": "csv"}
_FIRST_LINE = re.compile(r"^[ \t]*([^#\s][^#\n]*)", re.MULTILINE)
_CSV_HEADER = re.compile(r"^[^#\n]*start_s", re.MULTILINE | re.IGNORECASE)


def format_named_by(path: Path) -> Format:
    if path.suffix not in _BY_SUFFIX:
        raise InputError(f"{path}: end the name in .ionrc, .json or .csv, or give --format")
    return _BY_SUFFIX[path.suffix]


def read_schedule(path: Path, epoch: datetime | None = None) -> Schedule:
    try:
        data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise InputError(f"{path}: cannot be unpacked ({error})") from None
    text = decode_text(data, errors="replace")  # Comments may be in any encoding.
    first = found[1] if (found := _FIRST_LINE.search(text)) else ""
    is_table = "," in first or _CSV_HEADER.search(text)
    read = hdtn.read if first.startswith(("{", "[")) else csv_plan.read if is_table else ion.read
    schedule = read(text, str(path), epoch)
    if not schedule.contacts:
        raise InputError(f"{path} has no contacts; give an ionrc file, an HDTN plan or CSV")
    return schedule
