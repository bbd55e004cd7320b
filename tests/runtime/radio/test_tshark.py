"""Wireshark's dissectors as a second opinion on the bytes that two radios really exchange."""

import shutil
import struct
import subprocess
from pathlib import Path

import pytest

from overfly.model.messaging.bundles import CustodySignal, DataBundle
from tests.dtn.samples import A, B, control_bundle, data_bundle
from tests.runtime.radio.bench import Bench, on_bench

PORTS = {A: 50000, B: 4556}
SYN, ACK = 0x02, 0x10
RAW_IP = 101
GOOD = "1"


def write_pcap(path: Path, passed: list[tuple[str, bytes]]) -> None:
    """Dress the bytes as one TCP connection, so that no privilege to capture is needed."""
    packets = [(A, SYN, b""), (B, SYN | ACK, b""), (A, ACK, b""), *((who, ACK, data) for who, data in passed)]
    sent = {A: 0, B: 0}
    with path.open("wb") as file:
        file.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, RAW_IP))
        for second, (sender, flags, data) in enumerate(packets):
            peer, home = A if sender == B else B, bytes([127, 0, 0, 1])
            ip = struct.pack("!BBHIBBH4s4s", 0x45, 0, 40 + len(data), 0, 64, 6, 0, home, home)
            numbers = (PORTS[sender], PORTS[peer], sent[sender], sent[peer])
            packet = ip + struct.pack("!HHIIBBHI", *numbers, 0x50, flags, 65535, 0) + data
            file.write(struct.pack("<IIII", second, 0, len(packet), len(packet)) + packet)
            sent[sender] += len(data) + bool(flags & SYN)


def dissect(path: Path, *fields: str) -> list[list[str]]:
    """Every value of each field, in order."""
    command = ["tshark", "-2", "-r", str(path), "-T", "fields", "-E", "aggregator=|"]
    command += [f"-e{field}" for field in fields]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    columns = zip(*(line.split("\t") for line in lines), strict=True)
    return [[value for cell in column if cell for value in cell.split("|")] for column in columns]


@pytest.mark.skipif(shutil.which("tshark") is None, reason="tshark is not installed")
@on_bench((10, 100))
async def test_tshark_dissects_a_contact_as_tcpclv4_and_bpv7_with_good_crcs(bench: Bench) -> None:
    a, b = await bench.pair()
    b.react = lambda got: b.radio.transmit(
        A, CustodySignal((got.sequence,)) if isinstance(got, DataBundle) else got
    )
    await bench.run_to(20)
    for bundle in (control_bundle(), data_bundle(1), data_bundle(2, data=bytes(300_000))):
        a.radio.transmit(B, bundle)
    await bench.run_to(45)
    while len(a.received) < 3:
        await bench.settle()
    await bench.run_to(110)
    write_pcap(capture := bench.folder / "contact.pcap", bench.tap.passed)

    versions, nodes, sources, blocks, records, crcs, malformed, remarks = dissect(
        capture,
        "tcpcl.contact_hdr.version",
        "tcpcl.v4.sess_init.nodeid_data",
        "bpv7.primary.src_uri",
        "bpv7.canonical.type_code",
        "bpv7.admin_rec.type_code",
        "bpv7.crc_status",
        "_ws.malformed",
        "_ws.expert.message",
    )
    assert versions == ["4", "4"]
    assert nodes == ["dtn://a-001/", "dtn://b-002/"]
    assert sources == nodes * 3
    assert blocks == ["193", "1"] * 2 + ["13", "192", "1", "1"] * 2
    assert records == ["13", "13"]
    assert crcs == [GOOD] * (len(sources) + len(blocks))
    assert malformed == []
    # Wireshark may have no dissector for what is inside types 13, 192 and 193, or for the proofs in SESS_INIT.
    # It has nothing else to say.
    unknown = {"Unknown type code", "Session Extension type is unknown"}
    assert {remark for remark in remarks if "SYN" not in remark} <= unknown
