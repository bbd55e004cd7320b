"""Runs a station's `StandIn` on a thread, with connections of its own, which are opened only when it first speaks."""

import asyncio
import threading
import time

from overfly.aio.duties import until_a_duty_fails
from overfly.ground.network.stand_in import StandIn
from overfly.model.timeouts import BEAT_WALL_S
from overfly.runtime.node.terrestrial import Terrestrial


def start_stand_in(
    stand_in: StandIn, network: Terrestrial, ended: threading.Event | None = None
) -> threading.Thread:
    """Nothing else may use `network`. The thread lasts as long as the process, or until `ended` is set.

    It also ends if any of its duties fails, and its owner must notice that.
    """

    async def speak() -> None:
        while not (ended and ended.is_set()):
            await asyncio.sleep(BEAT_WALL_S)
            for station, beat in stand_in.look().items():
                network.tell(station, beat)

    stand_in.wall_s = time.monotonic
    thread = threading.Thread(
        target=asyncio.run, args=[until_a_duty_fails(speak())], name="stand-in", daemon=True
    )
    thread.start()
    return thread
