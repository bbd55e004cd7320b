"""For how long the check lets the readers of a job keep it under way."""

import math
from collections import defaultdict
from types import SimpleNamespace

import pytest

from overfly.audit.context import Audit


@pytest.mark.parametrize(
    ("reader_ended_s", "last_ended_s", "wanted_s"),
    [(math.inf, math.inf, 9000), (math.inf, 200, 5000), (700, math.inf, 700), (50, math.inf, 100)],
)
def test_a_reader_wants_its_source_only_until_it_has_ended(
    reader_ended_s: float, last_ended_s: float, wanted_s: float
) -> None:
    source = SimpleNamespace(key="source", due_s=100)
    reader = SimpleNamespace(key="reader", due_s=5000, ended_s=reader_ended_s)
    last = SimpleNamespace(key="last", due_s=9000, ended_s=last_ended_s)
    audit = SimpleNamespace(_readers=defaultdict(list, source=[reader], reader=[last]))
    assert Audit.wanted_until_s(audit, source) == wanted_s
