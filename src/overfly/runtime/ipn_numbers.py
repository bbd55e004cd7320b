"""Keeps a fleet's `Numbering` in the operator's bundle or the folder of `overfly up`, where it outlasts any file."""

from collections.abc import Iterable
from pathlib import Path

import msgspec

from overfly.model import codec
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.numbering import Numbering
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.runtime.durable import write_durably

_FILE = "ipn-numbers.json"


def has_numbering(folder: Path) -> bool:
    return (folder / _FILE).exists()


def note_joined(folder: Path, issued_for: Fleet, joined: Iterable[str]) -> Numbering | None:
    """Note the nodes that may have joined the fleet, and return all numbers that it has given out, if any."""
    try:
        given = codec.decode_json((folder / _FILE).read_bytes(), Numbering)
    except FileNotFoundError:
        if (first := Numbering.of(issued_for)) is None:
            return None
        given = first
    except UNDECODABLE as error:
        raise InputError(
            f"{folder / _FILE}: is damaged ({error}); restore it, or delete it and raise `first_ipn` above all "
            "numbers that have been used"
        ) from None
    note_numbering(folder, given := given.with_joined(joined))
    return given


def note_numbering(folder: Path, numbering: Numbering) -> None:
    write_durably(folder / _FILE, msgspec.json.encode(numbering) + b"\n")
