"""Parses and applies changes to a TOML document, such as `crosslink.terminals = 3` or `op.*.mb_per_s *= 2`.

This module knows nothing about fleets. The changed document is validated later by the fleet-file parser, so a study can
vary any key that the parser accepts.
"""

import copy
import difflib
import operator
import re
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from overfly.model.errors import InputError
from overfly.model.inputs.decoding import decode_toml

Table = dict[str, Any]

_PART = r'\*|"[^"]+"|\w(?:[\w-]*\w)?'
_CHANGE = re.compile(rf"\s*((?:{_PART})(?:\.(?:{_PART})){{0,15}})\s*([*+-]?=)\s*(\S.*?)\s*", re.DOTALL)
_BARE_WORD = re.compile(r"[A-Za-z][\w./-]*")
_ARITHMETIC = {"*=": operator.mul, "+=": operator.add, "-=": operator.sub}


class Change(NamedTuple):
    key: str
    """The dotted path of the value to change.

    Each part names a key of a table or an entry of a list, and `*` matches every key or entry.
    """
    sign: str
    """The assignment operator: `=`, `*=`, `+=` or `-=`."""
    value: Any

    def __str__(self) -> str:
        return f"{self.key} {self.sign} {describe(self.value)}"

    def apply(self, document: Table) -> None:
        """Apply this change to `document` in place.

        Raise `InputError` if its path or value does not suit the document.
        """
        *path, last = (part.strip('"') for part in re.findall(_PART, self.key))
        parents: list[Any] = [document]
        for part in path:
            parents = [parent[slot] for parent, slot in self._slots(parents, part, missing={})]
        for parent, slot in self._slots(parents, last, missing=None):
            parent[slot] = self._changed(parent[slot])

    def _slots(self, parents: list[Any], part: str, missing: Table | None) -> Iterator[tuple[Any, str | int]]:
        """Yield a (container, key or index) pair for each item in `parents` that the path component `part` matches.

        If a table lacks the key and the operator is `=`, the key is added with a copy of `missing` as its value. With
        any other operator, a missing key raises `InputError`.
        """
        for parent in parents:
            if isinstance(parent, list):
                yield from ((parent, index) for index in self._entries(parent, part))
            elif not isinstance(parent, dict):
                raise self._error(
                    f"{describe(parent)} is a single value with no `{part}` in it; end the key sooner"
                )
            elif part == "*" and parent:
                yield from ((parent, key) for key in parent)
            elif part in parent:
                yield parent, part
            elif missing is not None and (close := difflib.get_close_matches(part, parent, n=1, cutoff=0.85)):
                raise self._error(f"there is no `{part}` here; did you mean `{close[0]}`?")
            elif self.sign == "=" and part != "*":
                parent[part] = copy.copy(missing)
                yield parent, part
            else:
                raise self._error(
                    f"the file has no `{part}` to change; {suggest(part, parent)} "
                    "A key that the file leaves at its default can only be set, with `=`"
                )

    def _entries(self, entries: list[Any], part: str) -> Iterable[int]:
        """Return the indices in `entries` that `part` selects: an entry's name, a position counted from 1, or `*`."""
        names = [describe(entry) for entry in entries]
        if part == "*":
            return range(len(entries))
        if part in names and isinstance(entries[names.index(part)], dict):
            return [names.index(part)]
        if part.isdecimal() and 1 <= float(part) <= len(entries):
            return [int(float(part)) - 1]
        raise self._error(
            f"the list has no entry `{part}`; {suggest(part, names)} "
            f"A number from 1 to {len(entries)} or `*` will do too"
        )

    def _changed(self, old: Any) -> Any:
        new = copy.deepcopy(self.value)
        if self.sign == "=":
            return new
        if isinstance(old, list) and self.sign != "*=":
            entries = new if isinstance(new, list) else [new]
            if self.sign == "+=":
                return old + entries
            gone = {index for entry in entries for index in self._entries(old, describe(entry))}
            return [entry for index, entry in enumerate(old) if index not in gone]
        if not is_number(old):
            raise self._error(
                f"`{self.sign}` needs a number, and this key holds {describe(old)}; name a key that does"
            )
        if not is_number(new):
            raise self._error(f"give one number after `{self.sign}`")
        result = float(f"{_ARITHMETIC[self.sign](old, new):.12g}")
        return int(result) if isinstance(old, int) and result.is_integer() else result

    def _error(self, complaint: str) -> InputError:
        return InputError(f"`{self}`: {complaint}")


def parse_axis(text: str) -> list[Change]:
    """Parse one axis of a parameter grid, written `KEY = A, B, C`, into one `Change` for each value."""
    if not (match := _CHANGE.fullmatch(text)):
        raise InputError(
            f"`{text}` is not a change; write a key, one of = *= += -=, and a value, as in `crosslink.terminals = 3`"
        )
    key, sign, written = match.groups()
    try:
        values = decode_toml(f"values = [{written}\n]")["values"]
    except ValueError:
        values = [word.strip() for word in written.split(",")]
        values = values if all(map(_BARE_WORD.fullmatch, values)) else []
    if not values:
        raise InputError(
            f"`{text}`: the value cannot be read; write it as in a TOML file, such as 0.05, true or "
            '{ name = "kiruna", lat = 67.86, lon = 20.96, antennas = 2 }'
        )
    return [Change(key, sign, value) for value in values]


def parse_change(text: str) -> Change:
    """Parse `text` as one change. Several values after `+=` or `-=` are entries to add to or remove from a list."""
    first, *others = parse_axis(text)
    if not others:
        return first
    if first.sign in ("=", "*="):
        raise InputError(f"`{text}` has several values; give one, or move it to `vary` to try each of them")
    return first._replace(value=[change.value for change in (first, *others)])


def describe(value: Any) -> str:
    """Return `value` as short text for labels and messages. A table with a `name` key is shown as that name."""
    if isinstance(value, list):
        return " + ".join(map(describe, value)) or "[]"
    if isinstance(value, dict):
        return str(
            value.get("name") or "{" + ", ".join(f"{k} = {describe(v)}" for k, v in value.items()) + "}"
        )
    return str(value).lower() if isinstance(value, bool) else str(value)


def suggest(word: str, choices: Iterable[str]) -> str:
    """Return a hint for a misspelt `word`: the closest of `choices`, or a list of up to 20 if none is close."""
    choices = list(choices)
    close = difflib.get_close_matches(word, choices, n=1)
    return f"did you mean `{close[0]}`?" if close else f"there are: {', '.join(choices[:20]) or 'none'}."


def is_number(value: object) -> bool:
    return type(value) in (int, float)
