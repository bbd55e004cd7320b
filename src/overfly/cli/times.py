"""Reads and writes times as people do: as dates on the fleet's clock, and as durations such as `6h`."""

import math
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta
from typing import TYPE_CHECKING, Any

import typer

from overfly.model.errors import InputError

if TYPE_CHECKING:
    from overfly.client import Client

_UNITS_S = {"d": 86_400, "h": 3600, "m": 60, "min": 60, "s": 1}


def seconds_in(text: str | float) -> float:
    """Return the seconds in a duration such as `6h`. A plain number is seconds."""
    number = str(text).rstrip("dhmins")
    with suppress(ValueError, KeyError):
        if 0 <= (seconds := float(number) * _UNITS_S[str(text).removeprefix(number) or "s"]) < math.inf:
            return seconds
    raise typer.BadParameter("give a duration such as 90s, 45m, 6h or 2d")


def duration(about: str, *names: str, **more: Any) -> Any:
    return typer.Option(*names, parser=seconds_in, metavar="DURATION", help=about, **more)


def time_in(text: str, option: str) -> datetime:
    """Return the time that an option gives. One without a zone is in UTC."""
    try:
        time = datetime.fromisoformat(text)
    except ValueError:
        raise InputError(f"{option} must be a time such as 2027-01-05T06:00Z") from None
    return time.replace(tzinfo=time.tzinfo or UTC)


def end_in(text: str, option: str) -> datetime:
    """Return the time at which an option's span ends. A date without a time takes in that whole day."""
    with suppress(ValueError):
        return datetime.combine(date.fromisoformat(text), datetime.max.time(), UTC)
    return time_in(text, option)


def date_text(time: datetime) -> str:
    return f"{time.astimezone(UTC):%Y-%m-%d %H:%M} UTC"


def mission_s_in(text: str, option: str, client: "Client") -> float:
    """Return the mission time that an option gives, as a date or as plain seconds."""
    with suppress(ValueError):
        return float(text)
    return (time_in(text, option) - client.epoch).total_seconds()


def start_in(start: str, client: "Client") -> float:
    """Return the mission time that an operator's --from gives. With a plus, it counts from now."""
    if start.startswith("+"):
        return seconds_in(start[1:]) + math.ceil(client.outages().now_s)
    if not math.isfinite(from_s := mission_s_in(start, "--from", client)):
        raise InputError(f"--from: {start!r} is not a time; give a date, or +10m for ten minutes from now")
    return from_s


def mission_text(time_s: float, client: "Client") -> str:
    """Return a mission time as a date, in the form that options take."""
    return f"{client.epoch.astimezone(UTC) + timedelta(seconds=time_s):%Y-%m-%dT%H:%M:%SZ}"
