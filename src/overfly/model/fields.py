"""Reading one object of input that nobody has vouched for. Every complaint names the place, field and fix.

A JSON object and a TOML table are read alike. Only the words of a complaint follow the format.
"""

import difflib
import heapq
import reprlib
from collections.abc import Callable, Collection
from datetime import date
from typing import NamedTuple

from overfly.model.errors import InputError

MAX_NAME_CHARS = 256
_SUGGESTED_CHARS, _COMPARED = 40, 24
_UNBOUNDED = 1e300
"""Short of infinity, which no field takes."""


def shown(value: object) -> str:
    """A value as a message may quote it: short, whatever was sent."""
    if value is None or isinstance(value, bool):
        return {None: "null", True: "true", False: "false"}[value]
    return _shortened(value)


def _shortened(value: object) -> str:
    if isinstance(value, date):
        return value.isoformat()
    return "a huge number" if isinstance(value, int) and value.bit_length() > 64 else reprlib.repr(value)


class Wording(NamedTuple):
    """How a format's complaints are put. All but `show` are templates."""

    show: Callable[[object], str]
    name: str
    not_an_object: str
    unknown: str
    wrong: str


JSON = Wording(
    shown,
    name="{!r}",
    not_an_object="must be a JSON object in braces, not {}",
    unknown="there is no field {} here",
    wrong="`{field}` must be {wanted}, not {value}",
)
TABLE = Wording(
    _shortened,
    name="`{}`",
    not_an_object="must be a table of keys and values, not {}",
    unknown="unknown key {}",
    wrong="`{field}` is {value}; make it {wanted}",
)


def suggestion(word: object, choices: Collection[str], wording: Wording = JSON) -> str:
    if close := _closest(word, choices):
        return f"did you mean {wording.name.format(close[0])}?"
    return f"use one of: {', '.join(list(choices)[:12])}{', ...' if len(choices) > 12 else ''}"


def _closest(word: object, choices: Collection[str]) -> list[str]:
    """The choice that is most like the word, if any is. difflib can take cubic time, so it gets few and short ones."""
    if not isinstance(word, str) or len(word) > _SUGGESTED_CHARS:
        return []
    letters = set(word)
    short = (choice for choice in choices if len(choice) <= 2 * _SUGGESTED_CHARS)
    likely = heapq.nsmallest(
        _COMPARED,
        short,
        key=lambda choice: len(letters.symmetric_difference(choice)) + abs(len(choice) - len(word)),
    )
    return difflib.get_close_matches(word, likely, n=1)


def is_name(value: object) -> bool:
    """Whether it can be a key or an id: text that survives a URL, a log line and a terminal."""
    return isinstance(value, str) and 0 < len(value) <= MAX_NAME_CHARS and value.isprintable()


class Fields:
    """The fields of one object. A null is taken for a field that was left out."""

    def __init__(self, raw: object, place: str, wording: Wording = JSON) -> None:
        self.place, self._wording = place, wording
        if not isinstance(raw, dict):
            raise self.error(wording.not_an_object.format(wording.show(raw)))
        self._raw: dict[str, object] = raw

    def error(self, complaint: str) -> InputError:
        return InputError(f"{self.place}: {complaint}")

    def wrong(self, field: str, wanted: str) -> InputError:
        if not self.has(field):
            return self.error(f"`{field}` is missing; give {wanted}")
        value = self._wording.show(self._raw[field])
        return self.error(self._wording.wrong.format(field=field, wanted=wanted, value=value))

    def allow(self, names: Collection[str]) -> None:
        """A misspelt field would otherwise fall back to its default without a word."""
        for name in self._raw:
            if name not in names:
                unknown = self._wording.unknown.format(self._wording.name.format(name[: MAX_NAME_CHARS // 4]))
                raise self.error(f"{unknown}; {suggestion(name, names, self._wording)}")

    def catch_typos(self, names: Collection[str]) -> None:
        """Like `allow`, for objects that may carry other people's fields besides ours."""
        self.allow([*names, *(n for n in self._raw if not difflib.get_close_matches(n, names, cutoff=0.7))])

    def given(self) -> list[str]:
        return list(self._raw)

    def raw(self, field: str) -> object:
        if field not in self._raw:
            raise self.error(f"`{field}` is missing; add it")
        return self._raw[field]

    def has(self, field: str) -> bool:
        return self._raw.get(field) is not None

    def is_empty(self, field: str) -> bool:
        return self._raw.get(field) in (None, [], ())

    def text(self, field: str) -> str:
        value = self._raw.get(field)
        if not isinstance(value, str) or not value:
            raise self.wrong(field, "some text in quotes")
        return value

    def name(self, field: str) -> str:
        value = self._raw.get(field)
        if not is_name(value):
            raise self.wrong(field, f"printable text of 1 to {MAX_NAME_CHARS} characters")
        return str(value)

    def choice(self, field: str, choices: Collection[str], default: str | None = None) -> str:
        value = self._raw.get(field)
        if value is None and default is not None:
            return default
        if not isinstance(value, str) or value not in choices:
            found = "is missing" if value is None else f"{shown(value)} is unknown"
            raise self.error(f"`{field}` {found}; {suggestion(value, choices)}")
        return value

    def number(
        self, field: str, least: float = 0, most: float = _UNBOUNDED, default: float | None = None
    ) -> float:
        value = self._raw.get(field)
        if value is None and default is not None:
            return default
        # NaN fails the comparison, and `type` keeps out true and false, which are ints to `isinstance`.
        if not ((type(value) is int or type(value) is float) and least <= value <= most):
            end = f"to {most:,.13g}" if most < _UNBOUNDED else "up"
            raise self.wrong(field, f"a number from {least:,.13g} {end}")
        return value + 0.0  # One spelling for 0, 0.0 and -0.0.

    def positive(self, field: str, most: float = _UNBOUNDED, default: float | None = None) -> float:
        value = self._raw.get(field)
        if value is None and default is not None:
            return default
        if not ((type(value) is int or type(value) is float) and 0 < value <= most):
            end = f" and at most {most:,.13g}" if most < _UNBOUNDED else ""
            raise self.wrong(field, f"a number above 0{end}")
        return float(value)

    def whole(self, field: str, least: int, most: int) -> int:
        value = self._raw.get(field)
        if type(value) is not int or not least <= value <= most:
            raise self.wrong(field, f"a whole number from {least:,} to {most:,}")
        return value

    def flag(self, field: str) -> bool:
        value = self._raw.get(field, False)
        if not isinstance(value, bool):
            raise self.wrong(field, "true or false")
        return value

    def items(self, field: str, what: str, most: int) -> list[object]:
        value = self._raw.get(field)
        if not isinstance(value, list | tuple) or not value:
            raise self.wrong(field, f"a list of one or more {what}")
        if len(value) > most:
            raise self.error(f"`{field}` has {len(value)} {what}; the most is {most}")
        return list(value)

    def table(self, field: str, names: Collection[str] | None = None) -> "Fields":
        """An object within this one. With `names`, it may have no other field."""
        if not self.has(field):
            raise self.wrong(field, f"a table [{field}]" + (f" with {', '.join(names)}" if names else ""))
        table = Fields(self._raw[field], f"{self.place}, [{field}]", self._wording)
        table.allow(names or table.given())
        return table

    def tables(self, field: str, names: Collection[str], most: int) -> list["Fields"]:
        tables = []
        for number, raw in enumerate(self.items(field, f"tables with {', '.join(names)}", most), 1):
            called = f" ({raw['name']})" if isinstance(raw, dict) and "name" in raw else ""
            tables.append(Fields(raw, f"{self.place}, {field} {number}{called}", self._wording))
            tables[-1].allow(names)
        return tables
