import pytest


@pytest.fixture
def no_rides(monkeypatch: pytest.MonkeyPatch) -> None:
    """Jobs for the same tiles take an exposure each, as if their tiles were a little apart, and so fill the cameras."""
    for module in ("options", "queue"):
        monkeypatch.setattr(f"overfly.planning.candidates.{module}.find_rides", lambda *_: [])
