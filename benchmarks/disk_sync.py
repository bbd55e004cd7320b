"""How long a node waits for its disk while a whole fleet of them syncs.

python -m benchmarks.disk_sync FOLDER [--nodes 494] [--rate 3000] [--seconds 8]
"""

import argparse
import multiprocessing
import random
import tempfile
import time
from pathlib import Path

import numpy as np

from overfly.runtime.node.disk import SqliteDisk


def node(folder: Path, rate: float, start_s: float, end_s: float) -> list[float]:
    """Takes in a piece and lets an older one go, at random times."""
    disk, piece, waits_ms = SqliteDisk(folder), random.randbytes(2500), list[float]()
    time.sleep(max(0, start_s - time.monotonic()))
    while (gap_s := random.expovariate(rate)) < end_s - time.monotonic():
        time.sleep(gap_s)
        began_s = time.perf_counter()
        disk.put("pieces", str(len(waits_ms)), bytes(200), piece)
        disk.delete("pieces", str(len(waits_ms) - 20))
        disk.sync()
        waits_ms.append((time.perf_counter() - began_s) * 1000)
    time.sleep(max(0, end_s - time.monotonic()))
    return waits_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="on the disk to measure")
    parser.add_argument("--nodes", type=int, default=494)
    parser.add_argument("--rate", type=float, default=3000, help="syncs a second, all nodes together")
    parser.add_argument("--seconds", type=float, default=8)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.folder) as root, multiprocessing.Pool(args.nodes) as pool:
        start_s = time.monotonic() + 3
        span = (args.rate / args.nodes, start_s, start_s + args.seconds)
        nodes = pool.starmap(node, [(Path(root, str(i)), *span) for i in range(args.nodes)], chunksize=1)
    waits_ms = np.concatenate(nodes)
    figures = ", ".join(f"p{p:g} {np.percentile(waits_ms, p):.2f}" for p in (50, 99, 99.9, 100))
    print(f"{len(waits_ms) / args.seconds:.0f} syncs a second; ms: {figures}")


if __name__ == "__main__":
    main()
