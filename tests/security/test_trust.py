"""Strangers, impostors and eavesdroppers at the radio and between stations."""

import asyncio
import shutil
import ssl
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
import uvloop

from overfly.aio.frames import frame
from overfly.dtn.wire.bundles import node_id
from overfly.dtn.wire.tcpcl import Session
from overfly.model.errors import InputError
from overfly.model.messaging.bundles import CustodySignal
from overfly.runtime.layout import LOOPBACK, Deployment, Folders, Layout, lay_out_locally
from overfly.runtime.node.terrestrial import Terrestrial
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from overfly.security.trust import issue_credentials, read_control_bundle_key, read_maker_keys
from tests.dtn.samples import FLEET, A, B, C, control_bundle, data_bundle
from tests.fleets import small
from tests.runtime.radio.bench import Bench, Listener, on_bench


def issued(folder: Path) -> Path:
    issue_credentials(FLEET, dict.fromkeys((A, B, C), LOOPBACK), folder, b"secret")
    return folder


def posing(folder: Path, node: str, as_node: str) -> Path:
    """Credentials in which one node's stand in for another's."""
    copy = Path(shutil.copytree(folder, folder.with_name(f"{node}-as-{as_node}")))
    for part in ("pem", "key"):
        shutil.copy(folder / f"{node}.{part}", copy / f"{as_node}.{part}")
    return copy


BAD_RECORD = {"TLS: DECRYPTION_FAILED_OR_BAD_RECORD_MAC"}, {"TLS: RECORD_LAYER_FAILURE"}
"""What OpenSSL calls a record that was altered or replayed. Its later versions use the second name."""


def rejections(core: Listener) -> set[object]:
    return {line["why"] for line in core.failures if line["event"] == "rejected"}


@on_bench((10, 100))
async def test_a_contact_is_in_tls_after_its_headers(bench: Bench) -> None:
    a, b = await bench.pair(issued(bench.folder / "keys"))
    await bench.run_to(11)
    a.radio.transmit(B, data_bundle())
    b.radio.transmit(A, CustodySignal((1,)))
    await bench.run_to(110)
    assert a.transcript == b.transcript == [(10, "up"), (102, "down")]
    assert [bundle for _, bundle in a.received + b.received] == [CustodySignal((1,)), data_bundle()]
    for name in (A, B):
        sent = b"".join(data for sender, data in bench.tap.passed if sender == name)
        assert sent.startswith(b"dtn!\x04\x01\x16\x03") and b"dtn://" not in sent
    assert a.failures == b.failures == []


async def never_up(bench: Bench, a: Listener, b: Listener) -> None:
    await bench.run_to(40)
    assert "up" not in [what for _, what in a.transcript + b.transcript]


@on_bench((10, 100))
async def test_a_caller_without_tls_is_rejected(bench: Bench) -> None:
    a, b = await bench.node(A), await bench.node(B, None, issued(bench.folder / "keys"))
    await never_up(bench, a, b)
    assert rejections(b) == {"contact header: no TLS is offered"}


@on_bench((10, 100))
async def test_a_caller_from_another_authority_is_rejected(bench: Bench) -> None:
    ours, theirs = issued(bench.folder / "ours"), issued(bench.folder / "theirs")
    shutil.copy(ours / "ca.pem", theirs)
    a, b = await bench.node(A, None, theirs), await bench.node(B, None, ours)
    await never_up(bench, a, b)
    assert rejections(b) == {"TLS: CERTIFICATE_VERIFY_FAILED"}


@on_bench((10, 100))
async def test_a_member_cannot_call_as_another(bench: Bench) -> None:
    keys = issued(bench.folder / "keys")
    a, b = await bench.node(A, None, posing(keys, C, A)), await bench.node(B, None, keys)
    await never_up(bench, a, b)
    assert rejections(b) == {f"SESS_INIT: {C} calls itself 'dtn://{A}/'"}


@on_bench((10, 100))
async def test_a_member_cannot_answer_as_another(bench: Bench) -> None:
    keys = issued(bench.folder / "keys")
    a, _ = await bench.node(A, None, keys), await bench.node(B, None, posing(keys, C, B))
    await bench.run_to(40)
    assert "up" not in [what for _, what in a.transcript]
    assert rejections(a) == {f"SESS_INIT: {C} calls itself 'dtn://{B}/'"}


async def overhear_a_signal(bench: Bench) -> tuple[Listener, bytes]:
    a, b = await bench.pair(issued(bench.folder / "keys"))
    await bench.run_to(11)
    before = len(bench.tap.passed)
    b.radio.transmit(A, CustodySignal((1,)))
    await bench.run_to(12)
    return a, b"".join(data for sender, data in bench.tap.passed[before:] if sender == B)


@on_bench((10, 100))
async def test_a_replayed_custody_signal_is_rejected(bench: Bench) -> None:
    a, signal = await overhear_a_signal(bench)
    bench.tap.towards[A].write(signal)
    await bench.run_to(13)
    assert [bundle for _, bundle in a.received] == [CustodySignal((1,))]
    assert rejections(a) in BAD_RECORD


@on_bench((10, 100))
async def test_a_forged_custody_signal_is_rejected(bench: Bench) -> None:
    a, signal = await overhear_a_signal(bench)
    bench.tap.towards[A].write(signal[:-20] + bytes([signal[-20] ^ 3]) + signal[-19:])
    await bench.run_to(13)
    assert len(a.received) == 1 and a.transcript[-1][1] == "broken"
    assert rejections(a) in BAD_RECORD


@on_bench((10, 100), (200, 300))
async def test_a_recorded_contact_cannot_be_played_in_the_next(bench: Bench) -> None:
    a, b = await bench.pair(issued(bench.folder / "keys"))
    await bench.run_to(11)
    a.radio.transmit(B, control_bundle())
    await bench.run_to(150)
    a.radio.close()
    await bench.run_to(201)
    _, writer = await asyncio.open_connection(*bench.addresses[B])
    writer.write(b"".join(data for sender, data in bench.tap.passed if sender == A))
    await bench.run_to(210)
    writer.close()
    assert len(b.received) == 1 and len(rejections(b)) == 1


@on_bench((10, 100))
async def test_on_loopback_a_stranger_cannot_call_in_a_peers_name(bench: Bench) -> None:
    b = await bench.node(B)
    await bench.run_to(11)
    stranger = Session(node_id(A), 1 << 20, active=True)
    reader, writer = await asyncio.open_connection(*bench.addresses[B])
    writer.write(stranger.data_to_send())
    stranger.receive_data(await reader.readexactly(6))
    stranger.next_event()
    writer.write(stranger.data_to_send())
    await bench.run_to(20)
    writer.close()
    assert b.transcript == []
    assert rejections(b) == {f"SESS_INIT: 'dtn://{A}/' calls without a valid proof"}


@on_bench((10, 100))
async def test_on_loopback_another_fleet_is_not_heard(bench: Bench) -> None:
    a, b = await bench.node(A, key=b"another fleet's"), await bench.node(B)
    await never_up(bench, a, b)
    assert rejections(b) == {f"SESS_INIT: 'dtn://{A}/' calls without a valid proof"}


@on_bench((10, 100))
async def test_on_loopback_a_stranger_gains_nothing_by_listening_for_a_node_that_is_down(
    bench: Bench,
) -> None:
    overheard = bytearray()

    async def pose_as_b(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        session, event = Session(node_id(B), 1 << 20, active=False), None
        while event is None:
            writer.write(session.data_to_send())
            overheard.extend(data := await reader.read(1000))
            session.receive_data(data)
            event = session.next_event()
        session.admit()
        writer.write(session.data_to_send())
        writer.close()

    with closing(await asyncio.start_server(pose_as_b, *bench.addresses[B])):
        a = await bench.node(A)
        await bench.run_to(9.5)
        a.radio.close()
    assert rejections(a) == {f"SESS_INIT: 'dtn://{B}/' answers without a valid proof"}

    await bench.settle()
    b = await bench.node(B)
    _, writer = await asyncio.open_connection(*bench.addresses[B])
    writer.write(overheard)
    await never_up(bench, a, b)
    writer.close()
    assert rejections(b) == {f"SESS_INIT: 'dtn://{A}/' calls with an old proof"}


@on_bench((10, 100))
async def test_silent_callers_at_a_radio_are_few_and_keep_no_peer_out(bench: Bench) -> None:
    b = await bench.node(B)
    silent = [await asyncio.open_connection(*bench.addresses[B]) for _ in range(300)]
    a = await bench.node(A)
    await bench.run_to(11)
    assert a.transcript == b.transcript == [(10, "up")]
    assert sum(not writer.is_closing() for _, writer in silent) <= 128
    for _, writer in silent:
        writer.close()


def test_only_stations_are_heard_between_stations_and_by_their_certified_names(tmp_path: Path) -> None:
    fleet, keys = small(), tmp_path / "keys"
    issue_credentials(fleet, dict.fromkeys(("oregon", "svalbard", "a-000"), LOOPBACK), keys, b"secret")
    issue_credentials(fleet, {"singapore": LOOPBACK}, keys, b"secret")  # Added later.

    async def scenario(held: ExitStack) -> None:
        addresses = lay_out_locally(fleet, held).addresses("terrestrial")
        heard, rejected = asyncio.Queue[tuple[str, bytes]](), asyncio.Queue[str]()
        reject = Rejections(lambda event: rejected.put_nowait(event.why))
        senders: list[str] = []

        def station(name: str, folder: Path) -> Terrestrial:
            def cut(sender: str, _: str) -> bool:
                senders.append(sender)
                return False

            return Terrestrial(name, addresses, cut, Identity(folder, name, reject))

        oregon = station("oregon", keys)
        oregon.start(lambda *said: heard.put_nowait(said))
        for said in (
            b"",
            b"\x16\x03\x01",
        ):  # One that hangs up before or within its handshake is not rejected.
            answer, leaver = await asyncio.open_connection(*addresses["oregon"])
            leaver.write(said)
            await asyncio.sleep(0.05)
            leaver.write_eof()
            await answer.read()
            leaver.close()
        _, stranger = await asyncio.open_connection(*addresses["oregon"])
        stranger.write(frame(b"svalbard") + frame(b"from a stranger"))
        assert (await rejected.get()).startswith("TLS: [SSL")
        stranger.close()

        satellites = posing(keys, "a-000", "svalbard")
        station("svalbard", satellites).tell("oregon", b"from a satellite")
        assert await rejected.get() == "a-000 has no business here"

        station("svalbard", posing(keys, "singapore", "svalbard")).tell("oregon", bytes(3_000_000))
        assert await heard.get() == ("singapore", bytes(3_000_000))
        assert senders[-1] == "singapore"

        station("svalbard", satellites).start(lambda *said: heard.put_nowait(said))
        oregon.tell("svalbard", b"not for a satellite")
        assert await rejected.get() == "a-000 answered for svalbard"
        assert heard.empty()

    with ExitStack() as held:
        uvloop.run(asyncio.wait_for(scenario(held), 60))


def test_a_node_has_no_secret_but_its_own(tmp_path: Path) -> None:
    fleet = small()
    issue_credentials(fleet, dict.fromkeys(fleet.names, LOOPBACK), tmp_path, b"secret")
    keys = {name: read_control_bundle_key(tmp_path / f"{name}.key") for name in fleet.names}
    assert len({keys[satellite.name] for satellite in fleet.satellites} - {keys["oregon"]}) == len(
        fleet.satellites
    )
    assert {path.stat().st_mode & 0o777 for path in tmp_path.glob("*.key")} == {0o600}
    (tmp_path / "ca.key").unlink()
    with pytest.raises(InputError, match=r"ca\.key: is missing"):
        issue_credentials(fleet, {"a-000": LOOPBACK}, tmp_path, b"secret")


@pytest.mark.parametrize("host", ["192.0.2.7", "0.0.0.0", "ground.example"])
def test_off_loopback_a_fleet_needs_tls(tmp_path: Path, host: str) -> None:
    given = (
        small(),
        Layout({"oregon": host}, {}),
        Folders(tmp_path, tmp_path, tmp_path),
        "token",
        tmp_path,
        1,
        tmp_path,
    )
    with pytest.raises(InputError, match="needs TLS"):
        Deployment(*given, loopback_key=b"key")
    Deployment(*given)


def test_a_key_file_without_keys_for_outputs_is_refused_with_its_remedy(tmp_path: Path) -> None:
    path = issued(tmp_path) / f"{A}.key"
    mine, others = read_maker_keys(path), read_maker_keys(tmp_path / f"{B}.key")
    assert mine.ground_key == others.ground_key and mine.seed != others.seed
    path.write_text(path.read_text().replace("MAKER KEYS", "OTHER KEYS"))
    with pytest.raises(InputError, match="overfly cluster update"):
        read_maker_keys(path)
    assert read_control_bundle_key(path)
    ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(tmp_path / f"{A}.pem", path)
