"""Where the other control sites reach a site's member."""

from msgspec import Struct


class MemberAddress(Struct, frozen=True):
    name: str
    host: str
    peer_port: int
    gate_port: int
