"""Member labels. A label names one etcd member, its folder, and the socket that leads to it."""

import hashlib
import secrets

INWARD = "inward"
"""Used in place of a label, for the socket on which etcd listens for its peers."""
CLIENT = "client"
"""Used in place of a label, for the socket on which etcd takes its own site's calls."""
LOG_KEY = b"log"
"""etcd holds only this key. Each of its revisions is one commit."""


def site_tag(site: str) -> str:
    """Return the prefix of a site's labels. The site's own name may not fit in a URL or a socket's path."""
    return hashlib.sha256(site.encode()).hexdigest()[:8]


def founder_label(site: str) -> str:
    return f"{site_tag(site)}-first"


def fresh_label(site: str) -> str:
    return f"{site_tag(site)}-{secrets.token_hex(6)}"


def socket_name(label: str) -> str:
    return f"{label}:0"  # etcd insists on a port, even here.


def peer_url(label: str) -> str:
    return f"unix://{socket_name(label)}"


def label_of(url: str) -> str:
    return url.removeprefix("unix://").removesuffix(":0")
