"""In a fleet without `[ground]`, no plan knows how slow the network between the stations is."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest

from overfly.ground.network.messages import Forward, decode
from tests.simulation.own_fleet import OwnFleet
from tests.simulation.stage import SUBMITTED_S, chain
from tests.swarm.fleets import text_of

SHORT_BYTES = 2000
BYTES_PER_S = 500


@pytest.mark.parametrize("is_first_lost", [False, True])
def test_a_product_that_is_still_on_its_way_is_not_sent_over_and_over(
    tmp_path: Path, is_first_lost: bool
) -> None:
    fleet = text_of("five-sites").replace("byte_scale = 1_000_000", "byte_scale = 1000")
    stage = OwnFleet(tmp_path, fleet, SUBMITTED_S, chain())
    stage.until("booked")
    sent_bytes, piece_bytes, free_s = Counter[str](), dict[int, int](), dict[str, float]()

    def tell(send: Callable[[str, bytes], None], sender: str, station: str, message: bytes) -> None:
        if len(message) <= SHORT_BYTES or sender == station:
            return send(station, message)
        if isinstance(forward := decode(message), Forward) and forward.piece.index not in piece_bytes:
            piece_bytes[forward.piece.index] = len(message)
            if is_first_lost:
                return None
        sent_bytes[station] += len(message)
        free_s[sender] = max(free_s.get(sender, 0), stage.now_s) + len(message) / BYTES_PER_S
        return stage.world.machines[sender].at(free_s[sender], partial(send, station, message))

    for station in stage.world.fleet.stations:
        machine = stage.world.machines[station.name]
        machine.tell = partial(tell, machine.tell, station.name)
    stage.until("delivered")
    # A piece may be pushed, and meanwhile fetched from its station and from the other site.
    assert max(sent_bytes.values()) < 4 * sum(piece_bytes.values())
