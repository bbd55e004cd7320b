"""The address at which the other control sites reach a site's etcd member and its status exchange."""

from msgspec import Struct


class MemberAddress(Struct, frozen=True):
    name: str
    host: str
    peer_port: int
    status_port: int
