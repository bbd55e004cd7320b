"""The errors that are raised when a peer sends invalid or unauthenticated data."""


class WireError(Exception):
    """A peer sent malformed data. The error message names the field or block at fault."""


class Untrusted(WireError):
    """A peer failed to authenticate, or sent data in another node's name."""


class Unroutable(WireError):
    """A data bundle names a node that is not known here. It may just have joined, so the peer is not to blame."""

    def __init__(self, message: str, sequence: int) -> None:
        super().__init__(message)
        self.sequence = sequence
