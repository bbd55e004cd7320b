"""Times as people read and write them: dates on the fleet's clock, and durations such as `6h`.

Each is written in a form that the command line's options take, so it can be copied from a message into a command.
"""

from datetime import UTC, datetime, timedelta

UNITS_S = {"d": 86_400, "h": 3600, "m": 60, "s": 1}


def date_at(epoch: datetime, time_s: float) -> datetime:
    return epoch.astimezone(UTC) + timedelta(seconds=time_s)


def date_text(date: datetime) -> str:
    return f"{date.astimezone(UTC):%Y-%m-%dT%H:%M:%SZ}"


def mission_text(epoch: datetime, time_s: float) -> str:
    """Return a mission time as a date."""
    return date_text(date_at(epoch, time_s))


def duration_text(seconds: float) -> str:
    """Return a duration such as `1h30m`. One of a minute or more is rounded to whole seconds."""
    if seconds < 60:
        return f"{seconds:.3g}s"
    text, left_s = "", round(seconds)
    for unit, unit_s in UNITS_S.items():
        count, left_s = divmod(left_s, unit_s)
        text += f"{count}{unit}" if count else ""
    return text
