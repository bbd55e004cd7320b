"""Reads a step's inputs from the store over many turns of the node's loop, while the step's time runs."""

import io
from collections.abc import Callable, Sequence

from overfly.dtn.store import Store
from overfly.model.errors import OverflyError
from overfly.model.jobs.plan import Output
from overfly.model.large_data import Pace


class InputLost(OverflyError):
    """A piece was missing or damaged when its turn came, or the step had been given up."""


def stored_bytes(store: Store, output: Output) -> int:
    label = store.label(output)
    return max(label.output_bytes if label else 0, store.received_bytes(output))


async def read_in_turns(
    store: Store, sources: Sequence[Output], pace: Pace, is_wanted: Callable[[], bool]
) -> Sequence[bytes]:
    inputs = []
    for source in sources:
        if (label := store.label(source)) is None:
            raise InputLost
        data, piece_bytes = io.BytesIO(), stored_bytes(store, source) / label.count
        for index in range(label.count):
            await pace.allow(piece_bytes)
            held = store.pieces(source).get(index)
            if not is_wanted() or held is None or (piece := store.read(held)) is None:
                raise InputLost
            data.write(piece)
        inputs.append(data.getvalue())
    return inputs
