"""A control site's HTTP API: one module, with one router, for each area."""

from overfly.api.app import make_api, make_front
from overfly.api.relay import answer_relayed, relay_to
from overfly.api.server import serve

__all__ = ["answer_relayed", "make_api", "make_front", "relay_to", "serve"]
