"""A launcher ends well only for a signal, and says which."""

import asyncio
import signal

import pytest

from overfly.runtime.launch.local import until_signalled


def test_a_launcher_names_the_signal_that_stops_it(capsys: pytest.CaptureFixture[str]) -> None:
    async def serve() -> None:
        signal.raise_signal(signal.SIGTERM)
        await asyncio.Event().wait()

    assert not until_signalled(serve())
    assert "SIGTERM" in capsys.readouterr().err


def test_work_that_is_cancelled_without_a_signal_is_a_crash() -> None:
    async def serve() -> None:
        (answer := asyncio.get_running_loop().create_future()).cancel()
        await answer

    with pytest.raises(asyncio.CancelledError):
        until_signalled(serve())
