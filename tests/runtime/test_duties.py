"""A background task that fails must end its process, which is then started again."""

import asyncio
from contextlib import ExitStack
from unittest.mock import Mock

import pytest
import uvloop

from overfly.aio.duties import start_duty
from overfly.ground.term import Term
from overfly.model.errors import Unavailable
from overfly.runtime.launch.local import until_signalled
from overfly.runtime.layout import lay_out_locally
from overfly.runtime.node.ports import crash_on_loop_errors
from overfly.runtime.node.terrestrial import Terrestrial
from tests.fleets import small


async def fail(error: Exception) -> None:
    raise error


def broken_network(held: ExitStack, error: Exception) -> Terrestrial:
    def answer(_: str, listener: Mock, *__: object) -> object:
        listener.close()
        return fail(error)

    identity = Mock(answer=answer, call=lambda *_: fail(error))
    return Terrestrial(
        "oregon", lay_out_locally(small(), held).addresses("terrestrial"), lambda a, b: False, identity
    )


@pytest.mark.parametrize(
    ("duty", "error"), [("listener", KeyError()), ("listener", ConnectionResetError()), ("line", KeyError())]
)
def test_a_station_crashes_if_its_listener_or_its_line_to_a_peer_fails(duty: str, error: Exception) -> None:
    async def scenario(network: Terrestrial) -> None:
        crash_on_loop_errors(crash := Mock())
        if duty == "listener":
            network.start(Mock())
        else:
            network.tell("svalbard", b"hello")
        for _ in range(10):
            await asyncio.sleep(0)
        crash.assert_called_once_with(error)

    with ExitStack() as held:
        uvloop.run(scenario(broken_network(held, error)))


def test_a_host_ends_with_the_error_of_a_duty() -> None:
    async def serve() -> None:
        start_duty(fail(KeyError("the clock")))
        for _ in range(100):
            await asyncio.sleep(0)

    with pytest.raises(KeyError, match="the clock"):
        until_signalled(serve())


def test_a_term_ends_if_a_standing_duty_fails_but_not_for_one_errand() -> None:
    term = Term(0)
    term.spawn(lambda: fail(Unavailable()))
    assert term.is_open
    term.keep(lambda: fail(Unavailable()))
    assert not term.is_open
