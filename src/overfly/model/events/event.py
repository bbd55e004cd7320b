"""What all events have in common: a name, a level, and the way in which one becomes a line of the log."""

import re
from collections.abc import Callable, Iterator, Mapping
from typing import Any, ClassVar, Literal

from msgspec import UNSET, Struct
from msgspec.structs import astuple

Level = Literal["info", "warning", "error"]


def _in_snake_case(name: str) -> str:
    return re.sub(r"(?<!^)(?=[A-Z])", "_", name).lower()


class Event(Struct, tag_field="event", tag=_in_snake_case, gc=False):
    """Its name in the log is that of its class. A field that is `UNSET` is left out."""

    level: ClassVar[Level | None] = None
    """Its level in the operator's log, or None if it is only in the record."""

    @classmethod
    def tag(cls) -> str:
        """Return the event's name, or a failure's kind."""
        return str(cls.__struct_config__.tag)

    def line(self) -> tuple[str, dict[str, Any]]:
        """Return the event's name and its fields."""
        pairs = zip(self.__struct_encode_fields__, astuple(self), strict=True)
        return self.tag(), {name: value for name, value in pairs if value is not UNSET}


class PassedOn(Event):
    """The line of an event that another process has made, which may be of a later release."""

    name: str
    fields: Mapping[str, Any]

    def line(self) -> tuple[str, dict[str, Any]]:
        return self.name, dict(self.fields)


Log = Callable[[Event], None]


def ignore(_: Event) -> None:
    """Stands in for the log of a process that has none."""


def kinds_of(base: type[Event]) -> Iterator[type[Event]]:
    """Yield the types below `base` that are logged, which are those that have no subclass."""
    for kind in base.__subclasses__():
        yield from kinds_of(kind) if kind.__subclasses__() else (kind,)
