"""What credentials cost: `python -m benchmarks.tls`. Times are of the processor, on one core."""

import tempfile
import time
from pathlib import Path

from overfly.dtn.wire.bundles import node_id
from overfly.model.fleet_file import load_fleet
from overfly.runtime.layout import LOOPBACK
from overfly.runtime.radio.proofs import Proofs
from overfly.runtime.radio.tls import Tls
from overfly.runtime.security.identity import Identity
from overfly.runtime.security.rejections import Rejections
from overfly.runtime.security.trust import issue_credentials

CONTACTS = 1000


def main(folder: Path) -> None:
    fleet = load_fleet(Path("examples/kestrel-x10.toml"))
    began_s = time.process_time()
    issue_credentials(fleet, dict.fromkeys(fleet.names, LOOPBACK), folder)
    print(f"credentials for {len(fleet.names)} nodes: {time.process_time() - began_s:.1f} s")

    caller, called = (Identity(folder, name, Rejections(print)) for name in fleet.names[:2])
    began_s, sent_bytes = time.process_time(), 0
    for _ in range(CONTACTS):
        ends, flight = (Tls(caller, active=True), Tls(called, active=False)), b""
        for end in (*ends, *ends):
            end.unwrap(flight)
            flight = end.wrap(b"")
            sent_bytes += len(flight)
        assert ends[1].peer == fleet.names[0]
    took_ms = 1000 * (time.process_time() - began_s) / CONTACTS
    print(f"a handshake, at both ends together: {took_ms:.2f} ms and {sent_bytes // CONTACTS} bytes")

    ids = [node_id(name) for name in fleet.names[:2]]
    calling, answering = (Proofs(bytes(32), own) for own in ids)
    began_s = time.process_time()
    for _ in range(100 * CONTACTS):
        call = calling.call(ids[1])
        calling.check_answer(ids[1], call, answering.answer(ids[0], call))
    took_us = 1e6 * (time.process_time() - began_s) / (100 * CONTACTS)
    print(f"the proofs that take its place on loopback: {took_us:.0f} µs")

    for size_bytes, count in ((2500, 20_000), (4_000_000, 50)):
        began_s = time.process_time()
        for _ in range(count):
            assert len(ends[1].unwrap(ends[0].wrap(bytes(size_bytes)))) == size_bytes
        print(
            f"{size_bytes} bytes, at both ends together: {1e6 * (time.process_time() - began_s) / count:.0f} µs"
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
