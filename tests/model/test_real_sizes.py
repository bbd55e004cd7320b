"""Which chains of plug-ins a fleet takes."""

import pytest
from msgspec.structs import replace

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import OpCost
from overfly.model.jobs.job_format import parse_job
from overfly.model.messaging.real_sizes import output_bytes, step_bytes
from tests.fleets import small
from tests.simulation.stage import job


@pytest.mark.parametrize("size_mb", [20, 2000, 50_000])
@pytest.mark.parametrize("size_limit", [None, 2, 4])
def test_a_chain_of_plug_ins_is_refused_just_if_it_could_outgrow_what_a_node_reads(
    size_limit: float | None, size_mb: float
) -> None:
    ops = small().ops | {"grow": OpCost(50, 1, size_limit=size_limit)}
    fleet = replace(small(), ops=ops, settings=replace(small().settings, byte_scale=1000))
    steps, read_bytes = [("s0", "capture")], output_bytes(fleet.settings, size_mb)
    while read_bytes <= step_bytes(fleet, size_mb):
        steps.append((f"s{len(steps)}", "grow", steps[-1][0]))
        assert len(parse_job(job("a", *steps, size_mb=size_mb), fleet).steps) == len(steps) + 1
        read_bytes *= size_limit or 1.25
    with pytest.raises(InputError, match=r"step 'last': .* `size_limit`"):
        parse_job(job("a", *steps, ("last", "orthorectify", steps[-1][0]), size_mb=size_mb), fleet)
