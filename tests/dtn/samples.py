"""A tiny fleet and bundles to send within it."""

from datetime import UTC, datetime

from overfly.model.fleets.fleet import (
    GROUND,
    Crosslink,
    Elements,
    Fleet,
    GroundLink,
    Hardware,
    Settings,
    Station,
)
from overfly.model.jobs.plan import Hop, Output
from overfly.model.messaging.bundles import ControlBundle, DataBundle, Piece, SourceRoute

EPOCH = datetime(2027, 1, 4, tzinfo=UTC)
A, B, C, STATION = "a-001", "b-002", "c-003", "troll"
FLEET = Fleet(
    "tiny",
    EPOCH,
    tuple(Elements(name, EPOCH, 53, 0, 0, 15) for name in (A, B, C)),
    (Station(STATION, -72, 2, 2, control=True), Station("são tomé", 0, 6, 1), Station("dubai", 25, 55, 1)),
    Hardware(128_000, 40, 15),
    Crosslink(2, 3000, 80, 670, 200, 10, 120, 600, 10),
    GroundLink(10, 400, 2, 30),
    {},
    Settings(control_share=0.02),
)


def data_bundle(
    sequence: int = 1,
    size_mb: float = 98,
    slot: tuple[float, float] = (0, 1000),
    data: bytes = b"pixels" * 400,
    detours: int = 0,
) -> DataBundle:
    """At 80 Mbps, less the control share, the default is ten seconds on the air."""
    lineage = {"cap": 1, "mask": 1, "ortho": 2}
    piece = Piece(Output("port-17", "ortho", 2), 1, 4, size_mb * 4, lineage, 0xDEADBEEF, 32400.0)
    route = (Hop(B, 0.0, *map(float, slot)), Hop(STATION, 1200.0, 1210.5, 1215.5))
    return DataBundle(piece, SourceRoute(A, GROUND, route, 1300.0, 3.25, detours), data, sequence)


def control_bundle(body: bytes = b"report" * 30) -> ControlBundle:
    return ControlBundle(
        A, GROUND, 7200.0, body, (Hop(B, 0.0, 5.0, 5.0), Hop(STATION, 1200.0, 1205.0, 1205.0)), (C,)
    )
