"""Reads what is known of the client's try that a submission is: see `network/first_try.py`."""

import math

from fastapi import HTTPException, Request

from overfly.ground.network.first_try import ThisTry
from overfly.model.confirming import WAITED

CROWDED_KEY = "crowded_wall_s"
TURNED_AWAY_KEY = "turned_away"
"""The ASGI scope keys of the fields of `ThisTry` that have these names."""
QUEUED_KEY = "queued_s"
"""The ASGI scope key of the mission time that a job has waited in its batch."""
LEFT = "left"
"""The ASGI scope key of a future that is resolved once the client has hung up."""


def try_of(request: Request) -> ThisTry:
    said, waited_wall_s = request.headers.get(WAITED), None
    if said is not None:
        try:
            waited_wall_s = float(said)
        except ValueError:
            waited_wall_s = math.nan
        if not 0 <= waited_wall_s < math.inf:
            raise HTTPException(422, f"{WAITED}: give the seconds since the first try, such as 0 or 2.5")
    scope = request.scope
    return ThisTry(
        waited_wall_s,
        scope.get(CROWDED_KEY, 0),
        scope.get(LEFT),
        scope.get(QUEUED_KEY, 0),
        scope.get(TURNED_AWAY_KEY, ()),
    )
