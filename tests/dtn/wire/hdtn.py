"""Runs NASA's HDTN on this machine, with one TCPCL session from each node of a fleet."""

import json
import socket
import subprocess
import time
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from overfly.dtn.wire.tcpcl import Received, Session, State

PROGRAM = "hdtn-one-process"
NUMBER = 10
PATIENCE_WALL_S = 120


class Caller:
    """Overfly's own session, under the `ipn:` name that HDTN insists on. HDTN sends bundles back on it."""

    def __init__(self, line: socket.socket, number: int) -> None:
        self._line, self._session = line, Session(f"ipn:{number}.0", 1 << 24, active=True)
        self._received: deque[bytes] = deque()
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._flush()
        while self._session.state is not State.OPEN:
            self._read()

    def send(self, bundle: bytes) -> None:
        self._session.send_bundle(bundle)
        self._flush()

    def receive(self) -> bytes:
        while not self._received:
            self._read()
        return self._received.popleft()

    def _read(self) -> None:
        data = self._line.recv(1 << 20)
        assert data, "HDTN hung up"
        self._session.receive_data(data)
        self._received += [e.bundle for e in iter(self._session.next_event, None) if isinstance(e, Received)]
        self._flush()

    def _flush(self) -> None:
        for data in iter(self._session.data_to_send, b""):
            self._line.sendall(data)


@contextmanager
def running(folder: Path, numbers: dict[str, int]) -> Iterator[dict[str, Caller]]:
    with ExitStack() as held:
        ports = [
            held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(3)
        ]
    (folder / "plan.json").write_text('{"contacts": []}')
    command = [PROGRAM, "--hdtn-config-file=hdtn.json", f"--contact-plan-file={folder / 'plan.json'}"]
    with ExitStack() as stack:
        idle = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        (folder / "hdtn.json").write_text(json.dumps(configuration(idle.getsockname()[1], *ports), indent=1))
        log = stack.enter_context((folder / "hdtn.log").open("w"))
        process = stack.enter_context(subprocess.Popen(command, cwd=folder, stdout=log, stderr=log))
        stack.callback(process.kill)
        yield {
            name: Caller(stack.enter_context(connect(process, ports[0])), number)
            for name, number in numbers.items()
        }


def connect(process: subprocess.Popen[bytes], port: int) -> socket.socket:
    deadline = time.monotonic() + PATIENCE_WALL_S
    while True:
        try:
            return socket.create_connection(("127.0.0.1", port), PATIENCE_WALL_S)
        except ConnectionRefusedError:
            assert process.poll() is None and time.monotonic() < deadline, "HDTN did not start: see hdtn.log"
            time.sleep(0.05)


def configuration(idle_port: int, port: int, router_port: int, telemetry_port: int) -> dict[str, object]:
    """HDTN has no defaults, so most of these matter only in that they are there."""
    induct = {
        "name": "fleet",
        "convergenceLayer": "tcpcl_v4",
        "boundPort": port,
        "numRxCircularBufferElements": 50,
        "numRxCircularBufferBytesPerElement": 16384,
        "keepAliveIntervalSeconds": 0,
        "tcpclV4MyMaxRxSegmentSizeBytes": 65536,
        "tlsIsRequired": False,
        "certificatePemFile": "",
        "privateKeyPemFile": "",
        "diffieHellmanParametersPemFile": "",
    }
    outduct = {  # It carries nothing, but HDTN does not start without one.
        "name": "idle",
        "convergenceLayer": "stcp",
        "nextHopNodeId": NUMBER + 1,
        "remoteHostname": "127.0.0.1",
        "remotePort": idle_port,
        "maxNumberOfBundlesInPipeline": 5,
        "maxSumOfBundleBytesInPipeline": 1 << 26,
        "keepAliveIntervalSeconds": 60,
    }
    return {
        "hdtnConfigName": "relay",
        "userInterfaceOn": False,
        "mySchemeName": "ipn",
        "myNodeId": NUMBER,
        "myBpEchoServiceId": 2047,
        "myCustodialSsp": "none",
        "myCustodialServiceId": 0,
        "myRouterServiceId": 100,
        "isAcsAware": False,
        "acsMaxFillsPerAcsPacket": 100,
        "acsSendPeriodMilliseconds": 1000,
        "retransmitBundleAfterNoCustodySignalMilliseconds": 10_000,
        "maxBundleSizeBytes": 1 << 24,
        "maxIngressBundleWaitOnEgressMilliseconds": 2000,
        "bufferRxToStorageOnLinkUpSaturation": False,
        "maxLtpReceiveUdpPacketSizeBytes": 65536,
        "neighborDepletedStorageDelaySeconds": 0,
        "fragmentBundlesLargerThanBytes": 0,
        "enforceBundlePriority": False,
        "zmqBoundRouterPubSubPortPath": router_port,
        "zmqBoundTelemApiPortPath": telemetry_port,
        "inductsConfig": {"inductConfigName": "in", "inductVector": [induct]},
        "outductsConfig": {"outductConfigName": "out", "outductVector": [outduct]},
        "storageConfig": {
            "storageImplementation": "asio_single_threaded",
            "tryToRestoreFromDisk": False,
            "autoDeleteFilesOnExit": True,
            "totalStorageCapacityBytes": 1 << 26,
            "storageDeletionPolicy": "never",
            "storageDiskConfigVector": [{"name": "disk", "storeFilePath": "store.bin"}],
        },
    }
