"""Fills one site's index with made-up products, and times searches of it. Half of them lie at a few busy places.

It prints the processor time of the index alone. A search over HTTP also waits for reads of the records.
"""

import argparse
import random
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import shapely

from overfly.desk.catalogue.index import Index, Listing, Search

YEAR_S = 365 * 86_400


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--products", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=0)


def run(args: argparse.Namespace) -> bool:
    draw = random.Random(args.seed)
    busy = [(draw.uniform(-179, 179), draw.uniform(-60, 70)) for _ in range(20)]

    def place(side_deg: float) -> shapely.Polygon:
        anywhere = draw.uniform(-179, 179), draw.uniform(-60, 70)
        lon, lat = draw.choice([anywhere, busy[int(draw.paretovariate(1)) % len(busy)]])
        return shapely.box(lon, lat, lon + side_deg, lat + side_deg)

    def owner() -> str:
        return f"analyst {int(draw.paretovariate(0.5)) % 1000}"

    def listing(number: int) -> Listing:
        when = datetime.fromtimestamp(YEAR_S * number // args.products, UTC).isoformat()
        said = {"start_datetime": when, "end_datetime": when, "eo:cloud_cover": draw.uniform(0, 100)}
        item = {
            "id": str(number),
            "collection": "mosaic",
            "geometry": place(0.2).__geo_interface__,
            "properties": said,
        }
        return Listing(owner(), item)

    searches = {
        "everything": Search,
        "an owner": lambda: Search(frozenset([owner()])),
        "a place": lambda: Search(area=place(1)),
        "a place, nearly clear": lambda: Search(
            frozenset([owner()]), area=place(20), comparisons=[("eo:cloud_cover", "lt", 1)]
        ),
        "a week": lambda: Search(since=(since := draw.uniform(0, YEAR_S)), until=since + 7 * 86_400),
        "a line round the world": lambda: Search(
            area=shapely.LineString([(-179, draw.uniform(-60, -50)), (179, 70)])
        ),
    }
    with tempfile.TemporaryDirectory() as folder:
        index = Index(Path(folder), "benchmark")
        for first in range(0, args.products, 2000):
            index.update(
                {str(n): listing(n) for n in range(first, min(first + 2000, args.products))}, first + 1
            )
        began_s = time.process_time()
        index = Index(Path(folder), "benchmark")
        print(f"opening {args.products:,} products: {time.process_time() - began_s:.1f} s")
        for name, drawn in searches.items():
            took_ms = []
            for _ in range(200):
                began_s = time.process_time()
                index.search(drawn(), 100)
                took_ms.append(1000 * (time.process_time() - began_s))
            print(f"{name:24} p50 {np.median(took_ms):5.1f} ms   p99 {np.percentile(took_ms, 99):5.1f} ms")
    return True
