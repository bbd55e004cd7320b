import pytest

from tests.swarm.seeds import play
from tests.swarm.staging import staging


@pytest.mark.parametrize("seed", range(6))
def test_every_promise_holds_while_pieces_are_written_beside_the_loop(seed: int) -> None:
    with staging(seed) as took_s:
        assert play(seed).problems[:3] == []
    assert took_s
