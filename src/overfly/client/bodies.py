"""Encodes what a caller gives as a request's body. That may hold the numbers, arrays and times of NumPy and pandas."""

import json
from datetime import datetime

import msgspec

from overfly.model.errors import InputError


def body_of(fields: object) -> bytes:
    return msgspec.json.encode(fields, enc_hook=_plain)


def body_of_job(job: object) -> bytes:
    """A number that is not finite stays as it is, so that the site names its field. `body_of` would send null."""
    return json.dumps(job, default=_plain).encode()


def _plain(value: object) -> object:
    if isinstance(value, datetime):
        return value.isoformat()
    if hasattr(value, "tolist"):
        return value.tolist()
    raise InputError(f"a {type(value).__name__} cannot be sent; give numbers, text, times, lists or dicts")
