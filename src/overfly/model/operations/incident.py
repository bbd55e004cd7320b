"""Incidents: what ground control makes of the many failures that one fault causes."""

from typing import Literal

from msgspec import Struct

from overfly.model.codec import Extensible

MAX_LISTED = 500
"""The most incidents in one answer."""

HOST_OUTAGE = "host_outage"

State = Literal["open", "over", "restarted", "withdrawn"]
"""An outage is `open` while its node is down. It ends as `restarted` if the node has started anew, and else as `over`.

Other incidents are `over` from the start. One is `withdrawn` if it turns out to be mistaken, or a part of another.
"""


class Failure(Extensible, frozen=True):
    """Something that one node noticed go wrong. It is the evidence for an incident."""

    kind: str
    about: tuple[str, ...]
    """The nodes that may be at fault."""
    witness: str
    noticed_s: float
    """When the node `witness` noticed the failure."""
    heard_s: float
    """When ground control heard of the failure."""


class Incident(Struct, frozen=True):
    """One fault, as far as ground control can tell it from others."""

    id: str
    kind: str
    """`outage` of a node, `host_outage`, `lost_contact`, an `unexplained` setback, or an alarm such as `damaged`."""
    about: tuple[str, ...]
    state: State
    since_s: float
    until_s: float | None
    """When it ended, or None while it is open."""
    failures: dict[str, int]
    """How many failures of each kind it has caused."""
    evidence: tuple[Failure, ...]
    """The first few failures of each kind."""
    job_count: int
    jobs: tuple[str, ...]
    """The keys of the first jobs that it set back, of `job_count` in all."""
    host: str = ""
    """The host of a `host_outage`. That is about all of its nodes, and stands for their outages."""


class Incidents(Struct, frozen=True):
    """The leader's answer to a request for incidents."""

    now_s: float
    since_s: float
    """When this leader's term began. Of earlier incidents it knows only the outages that were still open."""
    incidents: tuple[Incident, ...]
    """Those that are open come first, and the newest first."""
    without_contacts: tuple[str, ...] = ()
    """As in `Overview`. The open outage of such a station is only of its contacts."""
