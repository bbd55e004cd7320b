"""Member labels. A label names one etcd member, its folder, and the socket that leads to it.

A label is a *stem* and a number. A site keeps its stem from one member to the next for as long as nothing has happened
that should end an operator's consent to a loss: see rule 9 in `rules.py`.
"""

import hashlib
import secrets
from collections.abc import Iterable

INWARD = "inward"
"""Used in place of a label, for the socket on which etcd listens for its peers."""
CLIENT = "client"
"""Used in place of a label, for the socket on which etcd takes its own site's calls."""
LOG_KEY = b"log"
"""The only key that is stored in etcd. Each revision of its value is one commit to the job records."""


def site_tag(site: str) -> str:
    """Return a short hash of a site's name, with which the labels of its etcd members begin.

    The name itself might not fit in a URL or a socket's path.
    """
    return hashlib.sha256(site.encode()).hexdigest()[:8]


def founder_label(site: str) -> str:
    return f"{site_tag(site)}-first"


def fresh_label(site: str) -> str:
    return f"{site_tag(site)}-{secrets.token_hex(5)}-1"


def next_label(label: str) -> str:
    """Return a new label with the stem of one that `fresh_label` or this function has made."""
    stem, number = label.rsplit("-", 1)
    return f"{stem}-{int(number) + 1}"


def stems_of(labels: Iterable[str]) -> frozenset[str]:
    return frozenset(label.rsplit("-", 1)[0] for label in labels)


def socket_name(label: str) -> str:
    return f"{label}:0"  # etcd requires a port number even for a Unix socket.


def peer_url(label: str) -> str:
    return f"unix://{socket_name(label)}"


def label_of(url: str) -> str:
    return url.removeprefix("unix://").removesuffix(":0")
