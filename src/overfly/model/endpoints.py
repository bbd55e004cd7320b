"""The file that tells clients where a fleet is."""

from msgspec import Struct

ENDPOINTS = "endpoints.json"


class Endpoints(Struct, frozen=True, omit_defaults=True):
    urls: list[str]
    token: str
    ca: str | None = None
    """With https: the certificate to trust. A relative path starts at this file's folder."""
