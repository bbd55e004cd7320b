"""The client takes the numbers, arrays and times of NumPy and pandas."""

import json
from collections.abc import Callable
from typing import Any

import httpx
import numpy as np
import pandas as pd
import pytest

from overfly.client import Client, InputError, Terms

BOX = [23.5, 37.75, 23.75, 38.0]
CALLS = {
    "order": ("area", lambda client, box: client.place_order("mosaic", box)),
    "opportunities": ("area", lambda client, box: client.opportunities(box)),
    "search": ("bbox", lambda client, box: list(client.search(box))),
}
Sent = Callable[[Callable[[Client], object]], dict[str, Any]]


@pytest.fixture
def sent(monkeypatch: pytest.MonkeyPatch) -> Sent:
    """Return the body that a call sends."""

    def site(_: object, request: httpx.Request) -> httpx.Response:
        return httpx.Response(422, json={"reason": request.content.decode()})

    def body_of(call: Callable[[Client], object]) -> dict[str, Any]:
        with Client(["http://127.0.0.1:1"], "secret") as client, pytest.raises(InputError) as refusal:
            call(client)
        return json.loads(str(refusal.value))

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", site)
    return body_of


@pytest.mark.parametrize("box", [tuple(BOX), tuple(np.array(BOX)), np.array(BOX, np.float32)])
@pytest.mark.parametrize(("field", "call"), CALLS.values(), ids=CALLS)
def test_a_box_of_numpys_numbers_is_sent(
    sent: Sent, field: str, call: Callable[..., object], box: object
) -> None:
    """GeoPandas gives such a box as `frame.total_bounds`."""
    assert sent(lambda client: call(client, box))[field] == BOX


def test_terms_and_jobs_may_have_such_values_too(sent: Sent) -> None:
    opens, closes = pd.date_range("2027-01-04", periods=2, tz="UTC")
    terms = Terms(deadline_s=np.int64(7200), window=(opens, closes))
    order = sent(lambda client: client.place_order("mosaic", BOX, terms, width_km=np.float32(2)))
    assert (order["deadline_s"], order["width_km"], order["window"][0]) == (7200, 2, opens.isoformat())
    assert sent(lambda client: client.submit({"deadline_s": np.int32(9)})) == {"deadline_s": 9}


def test_what_cannot_be_sent_is_named() -> None:
    with (
        Client(["http://127.0.0.1:1"], "secret") as client,
        pytest.raises(InputError, match="a range cannot"),
    ):
        client.place_order("mosaic", range(4))
