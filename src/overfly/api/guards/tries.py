"""Reads what is known of the client's try that a submission is: see `network/first_try.py`."""

import math

from fastapi import HTTPException, Request
from starlette.datastructures import Headers

from overfly.ground.network.first_try import ThisTry
from overfly.model.calls.confirming import WAITED

TURNED_AWAY_KEY = "turned_away_wall_s"
"""The ASGI scope key of the field of `ThisTry` that has this name."""
QUEUED_KEY = "queued_s"
"""The ASGI scope key of the mission time that a job has waited in its batch."""
HAS_CREDIT_KEY = "has_credit"
"""The ASGI scope key that says that a try has got its credit."""
TOKENS_REVISION_KEY = "tokens_revision"
"""The ASGI scope key of the revision of the tokens by which a job's sender is presumed."""
GRANT = "overfly-grant"
"""The header in which the site hands the API process the leader's `Grant`. No client sees it."""
LEFT = "left"
"""The ASGI scope key of a future that is resolved once the client has hung up."""


def waited_wall_s(headers: Headers) -> float | None:
    """Return the wait that a request states, if any. It is NaN if that is no number of seconds."""
    try:
        wall_s = float(headers[WAITED])
    except KeyError:
        return None
    except ValueError:
        return math.nan
    return wall_s if 0 <= wall_s < math.inf else math.nan


def try_of(request: Request) -> ThisTry:
    if math.isnan((wall_s := waited_wall_s(request.headers)) or 0):
        raise HTTPException(422, f"{WAITED}: give the seconds since the first try, such as 0 or 2.5")
    scope = request.scope
    return ThisTry(
        wall_s,
        scope.get(LEFT),
        scope.get(QUEUED_KEY, 0),
        scope.get(TURNED_AWAY_KEY, {}),
        scope.get(HAS_CREDIT_KEY, False),
        scope.get(TOKENS_REVISION_KEY, 0),
    )
