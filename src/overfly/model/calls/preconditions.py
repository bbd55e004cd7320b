"""Preconditions on operators' changes (`ETag` and `If-Match`, RFC 9110), which hold through any proxy.

- Each thing that operators change, such as the tokens or the outages, has a version, which a read gives as its `ETag`.
- A change that names a version is made only if that is still the latest when the change is committed.
- Every change that is answered makes a new version, even one that found nothing to do. So once a client has had an
  answer, none of the tries that it gave up before can take effect.
"""

import hashlib

from overfly.model.errors import Outdated
from overfly.model.ports import Entry

ADMISSION_VERSION, OUTAGES_VERSION, ORBITS_VERSION = "version/admission", "version/outages", "version/orbits"
DENIALS_VERSION, FORECAST_VERSION = "version/denials", "version/forecast"
"""The keys of the records that each change of that kind writes. For the tokens, their head serves."""

Precondition = tuple[str, ...] | None
"""The versions on which a change may be made, or None if it may be made on any."""


def version_of(entry: Entry | None) -> str:
    """Return the `ETag` for the entry of the records that every change of one kind writes."""
    written = b"%d %b" % (entry.revision, entry.value) if entry else b""
    return f'"{hashlib.sha256(written).hexdigest()[:16]}"'


def require(precondition: Precondition, version: str) -> None:
    """Raise `Outdated` unless a change with this precondition may be made on `version`."""
    if precondition is not None and version not in precondition:
        raise Outdated(
            "If-Match: this is not the latest ETag, so nothing was changed; read it again, and send it with its quotes"
        )
