"""The errors that are raised when a peer sends invalid or unauthenticated data."""


class WireError(Exception):
    """A peer sent malformed data. The error message names the field or block at fault."""


class Untrusted(WireError):
    """A peer failed to authenticate, or sent data in another node's name."""
