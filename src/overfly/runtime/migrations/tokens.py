"""Brings the records of the tokens up to date. The first site to read them commits the result.

Up to format 5, the head of the tokens was itself a table of them all. A later release left it so until a token changed.
"""

from collections.abc import Mapping

from overfly.model import codec
from overfly.model.calls.principal import TOKENS, Principal
from overfly.security.token_table import Token, TokenTable

_decode_head = codec.decoder(int | dict[bytes, Principal])


def token_upgrade(records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return what to put into the records so that each token has a slot. That is nothing if they are up to date."""
    if TOKENS in records and isinstance(table := _decode_head(records[TOKENS]), dict):
        return TokenTable().records_for(added=(Token(*pair) for pair in table.items()))
    return {}
