"""Reads and writes contact plans in ION's ionrc(5) format, as `ionadmin` commands about contacts and ranges.

A time is a date, or `+seconds` after the reference time, which `@` sets. Rates are in bytes a second. A contact
goes one way. A range from a lower node number to a higher also holds the other way, unless that has its own.
A contact takes the light time of its start. Registrations and hypothetical contacts carry nothing,
and nor do contacts with no length or no rate.

In a combined file for `ionstart`, the sections of other programs are passed over.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import NamedTuple

from overfly.interchange.schedule import OneWay, Schedule
from overfly.model.errors import InputError

_DATE = "%Y/%m/%d-%H:%M:%S"
_BYTES_PER_MEGABIT = 125_000
_PER_ALLOCATOR = 2**32
_NAME = re.compile(r"# node (\d{1,20}) is (.+)")
_SECTION = re.compile(r"##\s*(begin|end)\s+(\w+)")
_OTHER_COMMANDS = frozenset("1?^behilmnqrstvx")
_FORMS = {
    ("a", "contact"): "a contact START STOP FROM TO BYTES_PER_S [CONFIDENCE]",
    ("c", "contact"): "c contact START FROM TO BYTES_PER_S [CONFIDENCE]",
    ("d", "contact"): "d contact START FROM TO",
    ("a", "range"): "a range START STOP FROM TO LIGHT_SECONDS",
    ("d", "range"): "d range START FROM TO",
}


def write(schedule: Schedule) -> Iterator[str]:
    yield "# A contact plan from Overfly. Load it into a running node with `ionadmin FILE`.\n"
    for name, number in schedule.numbers.items():
        yield f"# node {number} is {name}\n"
    if schedule.epoch:
        yield f"@ {schedule.epoch.astimezone(UTC):{_DATE}}\n"
    for contact in schedule.contacts:
        source, to = schedule.numbers[contact.source], schedule.numbers[contact.to]
        when_and_who = f"+{contact.start_s:.0f} +{contact.end_s:.0f} {source} {to}"
        yield f"a contact {when_and_who} {int(contact.mbps * _BYTES_PER_MEGABIT)}\n"
        if source < to:
            yield f"a range {when_and_who} {contact.light_s:.0f}\n"


def read(text: str, place: str, epoch: datetime | None) -> Schedule:
    """Parse an ionrc file. `epoch` is the moment at which `ionadmin` would have been run."""
    admin, names, section = _Admin(epoch), {}, "ionadmin"
    for number, line in enumerate(text.splitlines(), 1):
        if named := _NAME.match(line):
            names[int(named[1])] = named[2].strip()
        elif marked := _SECTION.match(line):
            section = marked[2] if marked[1] == "begin" else "ionadmin"
        elif section == "ionadmin" and (words := line.partition("#")[0].split()):
            try:
                admin.apply(words)
            except ValueError as error:
                raise InputError(f"{place}, line {number}: {error}") from None
    return admin.schedule(names)


class _Range(NamedTuple):
    start_s: float
    end_s: float
    light_s: float


class _Admin:
    """Interprets the commands of an ionrc file as `ionadmin` would."""

    def __init__(self, epoch: datetime | None) -> None:
        self._epoch, self._reference_s = epoch, 0.0
        self._dotted: dict[int, str] = {}
        self._undated = False
        """Whether a relative time has been read while no date was known for it to count from."""
        self._contacts: defaultdict[tuple[int, int], dict[float, OneWay]] = defaultdict(dict)
        self._ranges: defaultdict[tuple[int, int], dict[float, _Range]] = defaultdict(dict)

    def apply(self, words: list[str]) -> None:
        match words:
            case ["@", time]:
                self._reference_s = 0.0 if time == "0" else self._time_s(time)
            case ["a" | "d", "contact", "-1" | "0", *_] | ["a", "contact", _, "0", *_]:
                pass
            case ["a", "contact", start, stop, source, to, rate, *confidence] if len(confidence) < 2:
                span_s = self._time_s(start), self._time_s(stop)
                contact = OneWay(source, to, *span_s, _mbps(rate))
                between = self._contacts[_pair(source, to)]
                if contact.mbps and not contact.is_empty:
                    between[contact.start_s] = contact.checked()
                self._dotted |= {_number(node): node for node in (source, to) if "." in node}
            case ["c", "contact", start, source, to, rate, *confidence] if len(confidence) < 2:
                contacts, start_s = self._contacts[_pair(source, to)], self._time_s(start)
                if start_s not in contacts:
                    raise ValueError(f"no contact from {source} to {to} starts at {start}; add it first")
                contacts[start_s] = contacts[start_s]._replace(mbps=_mbps(rate)).checked()
            case ["a", "range", start, stop, source, to, light]:
                added = _Range(self._time_s(start), self._time_s(stop), _amount(light, "the light time"))
                if added.start_s > added.end_s:
                    raise ValueError("a range must start before it ends")
                if added.start_s < added.end_s:
                    self._ranges[_pair(source, to)][added.start_s] = added
            case ["d", "contact" | "range" as kind, start, source, to]:
                known = (self._contacts if kind == "contact" else self._ranges)[_pair(source, to)]
                if start == "*":
                    known.clear()
                else:
                    known.pop(self._time_s(start), None)
            case [verb, noun, *_] if (verb, noun) in _FORMS:
                raise ValueError(f"this command has the form `{_FORMS[verb, noun]}`")
            case [verb, *_] if verb not in _OTHER_COMMANDS:
                raise ValueError(f"`{' '.join(words[:2])}` is no command of ionadmin; see ionrc(5)")

    def schedule(self, names: dict[int, str]) -> Schedule:
        contacts, unranged = [], 0
        names = self._dotted | names
        for (source, to), between in self._contacts.items():
            ranges = [*self._ranges[source, to].values()]
            if source > to:
                ranges += self._ranges[to, source].values()
            ends = names.get(source, str(source)), names.get(to, str(to))
            for contact in between.values():
                during = (r for r in ranges if r.start_s < contact.end_s and r.end_s > contact.start_s)
                first = min(during, key=lambda r: max(r.start_s, contact.start_s), default=None)
                unranged += first is None and source != to
                contacts.append(OneWay(*ends, *contact[2:5], first.light_s if first else 0.0))
        warning = (
            f"{unranged:,} contact(s) have no range. ION would not use them; here their light time is 0."
        )
        numbers = {name: number for number, name in names.items()}
        return Schedule(contacts, numbers, self._epoch, [warning] if unranged else [])

    def _time_s(self, word: str) -> float:
        if word.startswith("+"):
            self._undated = self._epoch is None
            return self._reference_s + _amount(word[1:], "a relative time")
        try:
            date = datetime.strptime(word, _DATE).replace(tzinfo=UTC)
        except ValueError:
            raise ValueError(f"{word!r} is not a time; write +SECONDS or yyyy/mm/dd-hh:mm:ss") from None
        if self._undated:
            raise ValueError("a date follows relative times that have none; give theirs with --epoch")
        self._epoch = self._epoch or date
        return (date - self._epoch).total_seconds()


def _pair(source: str, to: str) -> tuple[int, int]:
    return _number(source), _number(to)


def _number(node: str) -> int:
    """A node may have an allocator, as in 977.5, which is the upper half of its number (RFC 9758)."""
    if node.isdecimal():
        return int(node)
    allocator, _, own = node.partition(".")
    if not (allocator.isdecimal() and own.isdecimal() and max(int(allocator), int(own)) < _PER_ALLOCATOR):
        raise ValueError(f"nodes must be whole numbers, or two such as 977.5, not {node!r}")
    return int(allocator) * _PER_ALLOCATOR + int(own)


def _mbps(bytes_per_s: str) -> float:
    return _amount(bytes_per_s, "the rate") / _BYTES_PER_MEGABIT


def _amount(word: str, what: str) -> float:
    if not word.replace(".", "", 1).isdecimal():
        raise ValueError(f"{what} must be a number, 0 or more, not {word!r}")
    return float(word)
