"""Has every step return far more real bytes than its plan expects, so that its output is cut into fragments."""

import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from unittest.mock import patch

from overfly.imaging.imager import Imager

_FRAGMENT_BYTES = 4000
"""A radio takes four times as much. Real radios take far more, which would only make a seed slow."""
_MARK = b"what follows is growth"


@contextmanager
def grown(fragments: int) -> Iterator[None]:
    """Grow each planned piece to fill about so many fragments. The next step takes the growth off again."""
    compute = Imager.compute

    def grow(imager: Imager, op: str, inputs: Sequence[bytes], size_mb: float, **options: object) -> bytes:
        shrunk = [bytes(data).partition(_MARK)[0] for data in inputs]
        growth_bytes = math.ceil(size_mb / imager._settings.piece_mb) * (fragments - 1) * _FRAGMENT_BYTES
        return compute(imager, op, shrunk, size_mb, **options) + _MARK + bytes(growth_bytes)

    with (
        patch.object(Imager, "compute", grow),
        patch("overfly.model.messaging.real_sizes.bundle_bytes", lambda _: 4 * _FRAGMENT_BYTES),
    ):
        yield
