"""The `missing` ground of a mosaic that joins an order's parts: that of the parts which have no product.

A step keeps it as a parameter, and so it reaches the station that runs the step. A mosaic has no others.
"""

import msgspec

from overfly.model.inputs.parameters import Parameters
from overfly.model.jobs.job import MOSAIC, Outline

_NAME = "missing"


def as_parameters(missing: Outline) -> Parameters:
    return ((_NAME, msgspec.json.encode(missing).decode()),) if missing else ()


def missing_in(op: str, parameters: Parameters) -> Outline:
    text = dict(parameters).get(_NAME) if op == MOSAIC else None
    return msgspec.json.decode(text, type=Outline) if isinstance(text, str) else ()
