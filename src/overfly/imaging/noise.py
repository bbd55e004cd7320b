"""The random texture that the synthetic Earth is made of: integer noise that wraps around at its edges.

Looking noise up in a texture is much faster than computing it for each pixel. The texture is sampled at several
scales and angles at once, so it does not visibly repeat.
"""

from hashlib import shake_128

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.packed import mix, spread
from overfly.orbits.kernel import checked_kernel, inlined_kernel

SIDE = 256
HEIGHT, SLOPE, MOISTURE, BILLOW = range(4)
"""The texture's four bands. SLOPE is the gradient of HEIGHT toward the sun, and BILLOW shapes the clouds."""


def _knots(count: int, seed: int) -> NDArray[np.int64]:
    noise = shake_128(bytes([seed]) + count.to_bytes(2)).digest(2 * count * count)
    return np.frombuffer(noise, "<i2").astype(np.int64).reshape(count, count)


def _fractal(seed: int, keep_percent: int) -> NDArray[np.int64]:
    """Return a square of fractal noise, made by repeatedly doubling its resolution and adding fainter noise.

    Each round's noise has `keep_percent` of the strength of the round before.
    """
    field: NDArray[np.int64] = _knots(8, seed)
    strength = 1024
    while len(field) < SIDE:
        for _ in range(2):
            before, after = np.roll(field, 1, 0), np.roll(field, -1, 0)
            halves = np.stack([3 * field + before, 3 * field + after], axis=1) >> 2
            field = halves.reshape(2 * len(field), -1).T
        strength = strength * keep_percent // 100
        field = field + (_knots(len(field), seed) * strength >> (11 if len(field) == SIDE else 10))
    return field


def _to_bytes(field: NDArray[np.int64]) -> NDArray[np.uint8]:
    centred = field - field.sum() // field.size
    deviation = int(np.abs(centred).sum()) // field.size
    return np.asarray((128 + centred * 32 // deviation).clip(0, 255), np.uint8)


def _texture() -> NDArray[np.uint32]:
    height = _fractal(1, keep_percent=56)
    slope = np.roll(height, (-1, -1), (0, 1)) - np.roll(height, (1, 1), (0, 1))
    bands = [height, slope, _fractal(2, keep_percent=72), _fractal(3, keep_percent=62)]
    return np.stack([_to_bytes(b) for b in bands], axis=2).view(np.uint32).ravel()


# A constant, not an argument: only then can the compiler tell that no kernel writes to it, and vectorise.
_TEXTURE = _texture()


def levels_of(band: int) -> NDArray[np.int64]:
    """Return one `band` of the whole texture, from -128 to 127."""
    return (_TEXTURE >> 8 * band & 255).astype(np.int64) - 128


@inlined_kernel
def texel(x: int, y: int) -> int:
    """Return the noise texture's four bands at (x, y), packed in one integer, without interpolation.

    The coordinates are in 256ths of a texture pixel.
    """
    lanes: int = spread(_TEXTURE[y & 0xFF00 | x >> 8 & 0xFF])
    return lanes


@inlined_kernel
def sample(x: int, y: int) -> int:
    upper = mix(texel(x, y), texel(x + 256, y), x & 255)
    lower = mix(texel(x, y + 256), texel(x + 256, y + 256), x & 255)
    lanes: int = mix(upper, lower, y & 255)
    return lanes


@checked_kernel
def level(lanes: int, band: int) -> int:
    """Return one `band`, from -128 to 127, of a noise sample whose four bands are packed in `lanes`."""
    return (lanes >> 32 * (band & 1) + 8 * (band & 2) & 255) - 128


@checked_kernel
def scramble(x: int, y: int) -> int:
    """Hash two integers to 32 bits. Only the low 32 bits of each count."""
    bits = ((x & 0xFFFFFFFF) * 0x2C1B3C6D ^ (y & 0xFFFFFFFF) * 0x297A2D39) & 0xFFFFFFFF
    bits = (bits ^ bits >> 15) * 0x45D9F3B & 0xFFFFFFFF
    return bits ^ bits >> 16
