"""How a client says since when it has waited, and confirms that it still is.

`api/guards/confirmations.py` is the site's half.

The client offers that in a header. A site that is about to make the change answers with a question, and the client
sends the same request again with all the questions that this try has been asked.
"""

from collections.abc import Sequence

HEADER = "Overfly-Confirm"
QUESTION = 428
"""The code of an answer that is only a question. The question is in its `HEADER`."""
MAX_QUESTIONS = 20
"""A try that has been asked so many questions counts as answered with 503."""
WAITED = "Overfly-Waited"
"""The header in which a client that submits a job says how many seconds of wall time ago it first tried."""


def confirming(questions: Sequence[str] = ()) -> dict[str, str]:
    """Return the header with which a client offers to confirm, and confirms that it has heard these `questions`."""
    return {HEADER: " ".join(("ask", *questions))}
