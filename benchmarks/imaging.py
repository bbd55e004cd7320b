"""Microseconds per step, for tiles of the reference day's size. Run: python -m benchmarks.imaging"""

import timeit
from collections.abc import Callable
from pathlib import Path

from overfly.imaging.imager import Imager, warm_up
from overfly.imaging.raster import Shot
from overfly.model.fleet_file import load_fleet


def measure(name: str, work: Callable[[], bytes]) -> bytes:
    best_s = min(timeit.repeat(work, number=100, repeat=10)) / 100
    print(f"{name:24}{best_s * 1e6:6.0f} us {len(work()):8,} bytes")
    return work()


def main() -> None:
    warm_up()
    imager = Imager(load_fleet(Path(__file__).parents[1] / "examples" / "kestrel.toml"))

    def step(op: str, inputs: list[bytes], size_mb: float, product: bool = False) -> Callable[[], bytes]:
        return lambda: imager.compute(op, inputs, size_mb, product=product)

    shots = [Shot("a-000", 9 + 0.18 * (i // 3), 16 + 0.182 * (i % 3), 60.0 * i, 25, 50) for i in range(6)]
    raw = measure("capture", lambda: imager.capture(shots[0], 3000, product=False))
    masked = measure("cloud_mask", step("cloud_mask", [raw], 1800))
    measure("orthorectify", step("orthorectify", [masked], 900))
    tiles = [imager.capture(shot, 900, product=False) for shot in shots]
    joined = measure("mosaic of 6", step("mosaic", tiles, 4860))
    measure("mosaic of 6, as product", step("mosaic", tiles, 4860, product=True))
    measure("change, as product", step("change", [joined], 243, product=True))


if __name__ == "__main__":
    main()
