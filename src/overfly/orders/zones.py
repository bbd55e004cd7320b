"""A standing order's time zone: an IANA name such as `Europe/Athens`, or else a fixed offset such as `+02:00`."""

from datetime import datetime, tzinfo
from zoneinfo import ZoneInfo

from overfly.model.errors import InputError

UTC_OFFSET = "+00:00"


def offset_of(time: datetime) -> str:
    """Return the zone of an order that names none, which is the offset in which its start is written."""
    return time.timetz().replace(microsecond=0).isoformat()[len("00:00:00") :]


def is_offset(zone: str) -> bool:
    return zone.startswith(("+", "-"))


def zone_of(zone: str) -> tzinfo:
    try:
        if is_offset(zone) and (fixed := datetime.strptime(zone, "%z").tzinfo):
            return fixed
        if zone != "localtime":  # That is each host's own.
            return ZoneInfo(zone)
    except (KeyError, ValueError, OSError):
        pass
    raise InputError(f"zone: there is no time zone {zone[:64]!r}; give an IANA name, such as Europe/Athens")
