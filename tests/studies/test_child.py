import pickle
import time
from pathlib import Path

import pytest

from overfly.studies import child
from overfly.studies.child import Call, Failure, call_in_child
from overfly.studies.version import code_version


def test_a_call_that_never_ends_fails_and_is_not_tried_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(child, "LONGEST_H", 1 / 3600, raising=False)
    call, polls = Call((), code_version(), pickle.dumps((time.sleep, 1e6))), iter(range(100))
    answer = pickle.loads(call_in_child(call, str(tmp_path), abandoned=lambda: next(polls) > 10))
    assert isinstance(answer, Failure) and "had not ended" in answer.reason and not answer.is_retryable
