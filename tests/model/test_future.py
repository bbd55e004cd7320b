"""Coroutines that wait for the model's futures."""

import gc
import sys

import pytest

from overfly.model.future import Future, spawn


def test_a_coroutine_that_is_left_waiting_is_collected_in_silence(monkeypatch: pytest.MonkeyPatch) -> None:
    """After Ctrl-C, every analyst whose call had no answer yet is left so."""
    answers: list[Future[None]] = []
    ended, printed = [], []

    async def ask() -> None:
        answers.append(Future())
        await answers[-1]

    async def poll() -> None:
        try:
            while True:
                await ask()
        finally:
            ended.append(True)

    gc.collect()
    monkeypatch.setattr(sys, "unraisablehook", lambda said: printed.append(repr(said.exc_value)))
    spawn(poll())
    gc.collect(0)  # The next call is younger than the loop that makes it, and so is closed first.
    answers.pop().resolve(None)
    answers.clear()
    gc.collect()
    assert (printed, ended) == ([], [True])
