"""A real HDTN carries every bundle of a simulated job. Put `hdtn-one-process` on the PATH to run this."""

import shutil
from pathlib import Path

import cbor2
import pytest

from overfly.dtn.wire.blocks import unframe
from overfly.dtn.wire.bundles import Codec
from overfly.model.messaging.bundles import Bundle, ControlBundle, CustodySignal, DataBundle
from overfly.simulation.exchange import Frame
from tests.dtn.wire import hdtn
from tests.simulation.stage import Stage, chain
from tests.swarm.removing import with_settings

PREVIOUS_NODE = 6


@pytest.mark.skipif(not shutil.which(hdtn.PROGRAM), reason="HDTN is not installed")
def test_a_job_is_delivered_with_hdtn_in_every_contact(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with with_settings("first_ipn = 100\ncustody_block = 220"):
        stage = Stage(tmp_path / "run", chain())
    fleet = stage.world.fleet
    codecs = {name: Codec(fleet, name) for name in fleet.names}
    frame_of = Frame.of
    relayed: list[Bundle] = []

    def through_hdtn(sender: str, receiver: str, bundle: Bundle) -> Frame:
        sent = bundle.loaded() if isinstance(bundle, DataBundle) else bundle
        callers[sender].send(codecs[sender].encode(sent, receiver, stage.now_s))
        data = callers[receiver].receive()
        marks = [cbor2.loads(block.data) for block in unframe(data)[1] if block.type == PREVIOUS_NODE]
        assert marks == [[2, [hdtn.NUMBER, 0]]]
        relayed.append(codecs[receiver].decode(data))
        assert relayed[-1] == sent
        return frame_of(sender, receiver, relayed[-1])

    with hdtn.running(tmp_path, {name: fleet.ipn_number(name) for name in fleet.names}) as callers:
        monkeypatch.setattr(Frame, "of", through_hdtn)
        assert stage.keeps_every_promise().figures["delivered"] == 1
    assert {type(bundle) for bundle in relayed} == {DataBundle, ControlBundle, CustodySignal}
