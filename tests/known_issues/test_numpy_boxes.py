"""The client hands a box to its JSON encoder as it is, and that takes only Python's own numbers."""

import json
from collections.abc import Callable
from contextlib import suppress

import httpx
import numpy as np
import pytest

from overfly.client import Client, InputError
from tests.known_issues.marks import known_issue_with_control, promised

BOX = [23.5, 37.75, 23.75, 38.0]
CALLS = {
    "order": ("area", lambda client, box: client.place_order("mosaic", box)),
    "search": ("bbox", lambda client, box: list(client.search(box))),
}


@known_issue_with_control("a box of NumPy's numbers raises `TypeError`")
@pytest.mark.parametrize(("field", "call"), CALLS.values(), ids=CALLS)
def test_a_box_of_numpys_numbers_is_sent(
    monkeypatch: pytest.MonkeyPatch, field: str, call: Callable[..., object], is_triggered: bool
) -> None:
    """GeoPandas gives such a box as `tuple(frame.total_bounds)`."""

    def site(_: object, request: httpx.Request) -> httpx.Response:
        sent.append(json.loads(request.content)[field])
        return httpx.Response(422, json={"reason": "this site takes nothing"})

    sent, crash = list[object](), None
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", site)
    with Client(["http://127.0.0.1:1"], "secret") as client, suppress(InputError):
        try:
            call(client, tuple(np.array(BOX) if is_triggered else BOX))
        except TypeError as error:
            if "numpy" not in str(error):
                raise
            crash = error
    with promised():
        assert crash is None
    assert sent == [BOX]
