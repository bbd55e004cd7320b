"""Prints a command's result, as text for a person or as JSON for a script."""

import json
import sys
from collections.abc import Iterator
from itertools import islice
from typing import TypeVar

import msgspec

T = TypeVar("T")


def show(result: object, text: str, as_json: bool) -> None:
    """Print `result` as JSON if --json was given. Otherwise print `text`, unless it is empty."""
    if as_json:
        print_json(result)
    elif text:
        print(text, flush=True)


def newest(listed: Iterator[T], limit: int) -> list[T]:
    """Return what `--limit` lets a command list, and say so if that is not all."""
    taken = list(islice(listed, min(limit, sys.maxsize)))
    if next(listed, None) is not None:
        print("There are older ones: raise --limit.", file=sys.stderr)
    return taken


def printable(text: str) -> str:
    """Escape the characters with which somebody else's text could forge a line, or command the terminal."""
    return "".join(char if char.isprintable() else repr(char)[1:-1] for char in text)


def print_json(result: object) -> None:
    print(json.dumps(msgspec.to_builtins(result), indent=2), flush=True)
