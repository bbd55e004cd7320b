"""Sessions, which stand in for a token over plain HTTP. `api/sessions.py` is the site's half.

Nothing shows such a client who listens at its URL, and anybody can take the port once `overfly up` has ended. So the
client sends its token only until it has a *session*, which is worth nothing after that *run* of the fleet.

A session is a *ticket*, which is the token in a form that only the fleet can read, and a signature of the run's name
with the token. A later run refuses it and tells its own name, from which only the token's holder can make the next.
"""

import hmac

SESSION = "Overfly-Session"
"""A request with a token asks for a session by this header. The answer has the session in it."""
RUN = "Overfly-Run"
"""The header in which a 401 for an outdated session names the present run."""
PREFIX = "session."


def session_of(ticket: str, token: str, run: str) -> str:
    return (
        f"{PREFIX}{ticket}.{hmac.digest(token.encode(), f'{PREFIX}{ticket}.{run}'.encode(), 'sha256').hex()}"
    )


def ticket_in(session: str) -> str:
    return session.removeprefix(PREFIX).partition(".")[0]
