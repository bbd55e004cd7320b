"""A fault file may name a satellite by its title."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.model.errors import InputError
from overfly.workloads.faults import read_faults
from tests.fleets import small


def test_a_fault_strikes_the_only_satellite_with_a_title_unless_that_is_a_nodes_name(tmp_path: Path) -> None:
    names, path = small().names, tmp_path / "faults.jsonl"
    titles = dict(zip(names, ("FLOCK 4X-1", "DEBRIS", "DEBRIS", names[0]), strict=False))
    satellites = tuple(replace(one, title=titles.get(one.name, "")) for one in small().satellites)

    def struck(node: str) -> str | None:
        path.write_text(json.dumps({"at": 60, "kind": "reboot", "for_s": 60, "node": node}))
        return read_faults(path, replace(small(), satellites=satellites))[0].node

    assert struck("FLOCK 4X-1") == struck(names[0]) == names[0]
    with pytest.raises(InputError, match="DEBRIS"):
        struck("DEBRIS")
