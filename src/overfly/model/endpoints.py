"""The format of `endpoints.json`, which gives clients the URLs of a fleet's API and a token for it."""

from msgspec import Struct

ENDPOINTS = "endpoints.json"


class Endpoints(Struct, frozen=True, omit_defaults=True):
    urls: list[str]
    token: str
    ca: str | None = None
    """With https: the certificate to trust. A relative path starts at this file's folder."""
