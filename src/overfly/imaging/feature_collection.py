"""Writes and reads a product of detections: a GeoJSON FeatureCollection, with its provenance as a foreign member.

The provenance is on the first line and each feature on a line of its own, so that the start of a large product can be
read without the rest.
"""

from typing import Any

import msgspec

from overfly.imaging.provenance import Provenance, provenance_of
from overfly.imaging.raster import Detections

START, _FEATURES = b'{"type":"FeatureCollection","overfly:provenance":', b',"features":['


def write_collection(detections: Detections, lineage: bytes) -> bytes:
    head = START + msgspec.json.encode(provenance_of(detections, lineage)) + _FEATURES
    return b"\n".join([head, b",\n".join(map(msgspec.json.encode, detections.features)), b"]}\n"])


def read_provenance(head: bytes) -> Provenance:
    line = head[: head.index(b"\n")]
    return msgspec.json.decode(line.removeprefix(START).removesuffix(_FEATURES), type=Provenance)


def read_features(head: bytes) -> list[dict[str, Any]]:
    """Return the features that lie whole within `head`, the start of a product."""
    lines = head.split(b"\n")[1:-1]
    return [msgspec.json.decode(line.removesuffix(b",")) for line in lines if line.startswith(b"{")]
