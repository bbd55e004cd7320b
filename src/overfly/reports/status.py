"""Puts the fleet's status into words."""

from collections.abc import Mapping, Sequence
from datetime import datetime

from overfly.model.inputs.times import duration_text, mission_text
from overfly.model.operations.status import FleetStatus, HostStatus
from overfly.model.operations.use import Use


def render(status: FleetStatus, epoch: datetime) -> list[str]:
    """Return the lines of the status. They have clients' words in them."""
    lead = f"{status.leader} leads" if status.leader else f"{status.site} hears no leader"
    lines = [f"The fleet's time is {mission_text(epoch, status.now_s)}, and {lead}.", ""]
    lines += _table(
        ("HOST", "RELEASE", "NODES", "DOWN", "LAST WORD"),
        *(
            (it.name, it.release or "?", str(len(it.nodes)), _down(it), _last_word(it, status.now_s))
            for it in status.hosts
        ),
    )
    lines += _table(
        ("SITE", "HOST", "READY"),
        *((it.name, it.host, f"NO: {it.not_ready}" if it.not_ready else "yes") for it in status.sites),
    )
    for trouble in sorted({it.store_trouble for it in status.sites if it.store_trouble}):
        lines += [f"OBJECT STORE: {trouble}", ""]
    if status.use:
        rows = (
            (kind, f"{use.mean:.0%}", f"{use.busiest:.0%}", f"{use.bound:.0%}")
            for kind, use in status.use.items()
        )
        lines += _table(("LAST HOUR", "USED", "BUSIEST TENTH", "TIME BINDING"), *rows)[:-1]
        lines += [verdict(status.use, status.binds), ""]
    if status.refusals:
        lines += _table(
            ("REFUSED IN THE LAST DAY", "JOBS", "THE LATEST REASON"),
            *((it.cause.replace("_", " "), f"{it.count:,}", it.reason) for it in status.refusals),
        )[:-1]
    else:
        lines.append("No job was refused in the last day.")
    return [*lines, unread(status.unread_sites)] if status.unread_sites else lines


def verdict(use: Mapping[str, Use], binds: str | None) -> str:
    if binds is None:
        return "No resource binds."
    return f"The {binds} bind most: for {use[binds].bound:.0%} of the time."


def unread(sites: Sequence[str]) -> str:
    return f"No answer came from {', '.join(sites)}, so the figures lack any time that it led."


def _down(host: HostStatus) -> str:
    return "?" if host.down is None else str(len(host.down))


def _last_word(host: HostStatus, now_s: float) -> str:
    if host.heard_s is None:
        return "SILENT: never heard" if host.is_silent else "none yet"
    return f"SILENT for {duration_text(round(now_s - host.heard_s))}" if host.is_silent else "just now"


def _table(*rows: Sequence[str]) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return [*("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows), ""]
