"""Checks that a satellite hears of a job only through contacts, and only after the job's plan is committed.

Likewise, word of a contact that is not in the standing plan must reach each satellite in it through earlier contacts.
Only a hail needs none.

The check is lenient: it assumes that a command crosses an open contact instantly, and may wait at any node.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from overfly.audit.context import Audit
from overfly.audit.events import Booked, Ordered
from overfly.audit.job_log import JobLog
from overfly.audit.outages import KILLS, NO_CONTACT
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule

_OPEN, _ASK, _CLOSE = range(3)


class Issued(NamedTuple):
    """A job's first command at one satellite, and the earliest time at which it can have left the ground."""

    command: Ordered
    at_s: float


def first_commands(audit: Audit, log: JobLog) -> Iterator[Issued]:
    """Yield the job's commands for `check_commands`, and flag those that came before any plan."""
    first = {command.node: command for command in reversed(log.all(Ordered))}
    for command in first.values():
        issued_s = _issued_s(audit, log, command)
        if issued_s is None:
            audit.flag(Rule.ORDER, f"{_named(command)}, before any `booked`")
        elif command.node not in audit.stations:
            yield Issued(command, issued_s)


def check_commands(audit: Audit, commands: Sequence[Issued]) -> None:
    departures_s = _latest_departures_s(audit, [(command.node, command.t) for command, _ in commands])
    for (command, issued_s), latest_s in zip(commands, departures_s, strict=True):
        if latest_s < issued_s - SKEW_S:
            audit.flag(
                Rule.ORDER,
                f"{_named(command)} and booked at {issued_s:.1f} s, but no chain of contacts brings it a command "
                f"that left the ground after {latest_s:.1f} s",
            )


def check_added_contacts(audit: Audit) -> None:
    """A satellite that joins is launched with word of what ground control had decided when it committed that."""
    commits_s = {event.version: event.t for event in sorted(audit.record.commits, key=lambda event: -event.t)}
    launches_s = {
        node: commits_s[version.number]
        for version in audit.record.versions
        if version.nodes and version.number in commits_s
        for node in version.nodes.joining
    }
    ends = [
        (contact, node, contact.added_s)
        for contact in audit.record.contacts
        if contact.added_s is not None and not contact.is_hail
        for node in (contact.a, contact.b)
        if node not in audit.stations and contact.added_s > launches_s.get(node, -math.inf)
    ]
    # Ask just before the contact counts as open, so that it cannot carry the word of itself.
    arrivals = [(node, contact.start_s - SKEW_S - 0.001) for contact, node, _ in ends]
    for (contact, node, added_s), latest_s in zip(ends, _latest_departures_s(audit, arrivals), strict=True):
        if latest_s < added_s - SKEW_S:
            audit.flag(
                Rule.CONTACT,
                f"{contact} was added at {added_s:.1f} s, but no chain of earlier contacts brings {node} word that "
                f"left the ground after {latest_s:.1f} s",
            )


def _named(command: Ordered) -> str:
    return f"job {command.job}: ordered on {command.node} at {command.t:.1f} s"


def _issued_s(audit: Audit, log: JobLog, command: Ordered) -> float | None:
    """Return the earliest time at which this command can have left the ground."""
    if any(
        audit.outages.during(site, log.submitted_s, command.t, KILLS | {"pause"})
        for site in audit.fleet.sites
    ):
        return log.submitted_s  # A site can be struck between committing a plan and logging it.
    earlier = [booked for booked in log.all(Booked) if booked.t <= command.t + SKEW_S]
    naming = [booked for booked in earlier if command.node in booked.nodes]
    return (naming or earlier)[0].t if earlier else None


def _latest_departures_s(audit: Audit, arrivals: Sequence[tuple[str, float]]) -> list[float]:
    """Return, for each satellite and time in `arrivals`, the latest time at which a command can have left the ground
    and still reached that satellite by then.

    One sweep through time handles all the commands. It tracks, for each satellite, the latest departure from the
    ground that can have reached it. Satellites that are connected by open contacts share that time. A connected group
    only grows until a contact closes, so the time needs to be propagated only just before a contact closes, and when
    a command arrives.
    """
    contacts = audit.record.contacts
    moments = [(time_s, _ASK, i) for i, (_, time_s) in enumerate(arrivals)]
    last_s = max(moments)[0] if moments else -math.inf
    for i, c in enumerate(contacts):
        if c.start_s - SKEW_S > last_s:
            break
        if not any(audit.outages.throughout(node, c.start_s, c.end_s, NO_CONTACT) for node in (c.a, c.b)):
            moments += [(c.start_s - SKEW_S, _OPEN, i), (c.end_s + SKEW_S, _CLOSE, i)]

    peers: defaultdict[str, list[str]] = defaultdict(list)
    departures_s: defaultdict[str, float] = defaultdict(lambda: -math.inf)

    def share(satellite: str, now_s: float) -> float:
        if departures_s[satellite] < now_s:
            group, latest_s = [satellite], -math.inf
            seen = {satellite}
            for member in group:
                latest_s = max(latest_s, departures_s[member])
                for peer in peers[member]:
                    if peer in audit.stations:
                        latest_s = now_s
                    elif peer not in seen:
                        seen.add(peer)
                        group.append(peer)
            departures_s.update(dict.fromkeys(group, latest_s))
        return departures_s[satellite]

    answers = [0.0] * len(arrivals)
    for now_s, what, i in sorted(moments):
        if what == _ASK:
            answers[i] = share(arrivals[i][0], now_s)
            continue
        a, b = contacts[i].a, contacts[i].b
        if what == _OPEN:
            peers[a].append(b)
            peers[b].append(a)
        else:
            share(a, now_s)
            peers[a].remove(b)
            peers[b].remove(a)
    return answers
