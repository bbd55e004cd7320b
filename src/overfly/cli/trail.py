"""The command with which an operator finds out who changed what."""

import math
from itertools import islice
from typing import Annotated, cast

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson
from overfly.cli.output import printable, show
from overfly.model.trail import MAX_PER_PAGE, TOPIC_OF, Action, TrailEntry, TrailQuery


def trail(
    address: FleetAddress,
    action: Annotated[
        list[str] | None, typer.Option(help=f"Only this action: {', '.join(TOPIC_OF)}. Repeat it.")
    ] = None,
    by: Annotated[str | None, typer.Option(help="Only what was done with the token of this name.")] = None,
    subject: Annotated[str | None, typer.Option(help="Only about this token's holder, job or node.")] = None,
    since: Annotated[float | None, typer.Option(help="Only from this mission time on, in seconds.")] = None,
    until: Annotated[float | None, typer.Option(help="Only before this mission time, in seconds.")] = None,
    limit: Annotated[int, typer.Option(min=1, max=10**6, help="The most entries to list.")] = 50,
    as_json: AsJson = False,
) -> None:
    """Search the audit trail of who changed what, newest first."""
    query = TrailQuery(
        cast(tuple[Action, ...], tuple(action or ())),
        by,
        subject,
        -math.inf if since is None else since,
        math.inf if until is None else until,
        limit=min(limit, MAX_PER_PAGE),
    )
    with address.connect() as client:
        entries = list(islice(client.trail(query), limit))
    show(entries, "\n".join(map(_line, entries)) or "No entry matches.", as_json)


def _line(entry: TrailEntry) -> str:
    # An analyst chooses a job's key, and must not be able to forge a line with it.
    subject = repr(entry.subject) if entry.subject else ""
    words = ": ".join(filter(None, (subject, printable(entry.detail))))
    return f"{entry.at_s:10.0f} s  {entry.by:18} {entry.action:18} {words}".rstrip()
