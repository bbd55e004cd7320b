"""Hosts that are far apart, on one machine. It needs root, and the commands `ip` and `nsenter`.

Each host gets a network namespace without a name, which ends with this process. Its only device is a tun, and one
process carries packets between the tuns, late. This process moves into one more namespace, so no packet can leave.
"""

import asyncio
import ctypes
import fcntl
import os
import struct
import subprocess
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

import uvloop

from benchmarks.local_cluster import Place
from overfly.model.errors import InputError
from overfly.processes.forks import fork
from overfly.runtime.supervision import raise_priority

_NEW_NETWORK, _TUN_SET, _TUN_WITHOUT_HEADER = 0x40000000, 0x400454CA, 0x1001
_NET, _MTU, _IP_VERSION, _LAST_BYTE_OF_DESTINATION = "10.203.0", 1500, 4, 19
CLIENTS = "clients"


def lay_out(hosts: Sequence[str], round_trip_s: Callable[[str, str], float]) -> dict[str, Place]:
    """Return the place of each host. From now on, the calling thread and its children are at `CLIENTS`."""
    names, places, tuns = (*hosts, CLIENTS), {}, {}
    for number, name in enumerate(names, 1):
        if ctypes.CDLL(None).unshare(_NEW_NETWORK):
            raise InputError("no network namespace can be made; run this as root")
        namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        tuns[name] = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tuns[name], _TUN_SET, struct.pack("16sH", b"wan", _TUN_WITHOUT_HEADER))
        steps = f"link set lo up\naddr add {_NET}.{number}/24 dev wan\nlink set wan mtu {_MTU} txqueuelen 20000 up\n"
        subprocess.run(["ip", "-batch", "-"], input=steps, text=True, check=True)
        places[name] = Place(f"{_NET}.{number}", ("nsenter", f"--net=/proc/{os.getpid()}/fd/{namespace}"))
    routes = {
        tuns[source]: {number: (tuns[it], round_trip_s(source, it) / 2) for number, it in enumerate(names, 1)}
        for source in names
    }
    fork("overfly network", lambda: uvloop.run(_carry(routes)))
    return places


async def _carry(routes: dict[int, dict[int, tuple[int, float]]]) -> None:
    """Pass packets on for ever. Each tun has the tun and the delay for the last byte of each address."""
    raise_priority()
    for tun, own in routes.items():
        asyncio.get_running_loop().add_reader(tun, partial(_take, tun, own))
    await asyncio.Event().wait()


def _take(tun: int, routes: dict[int, tuple[int, float]]) -> None:
    packets: dict[int, list[bytes]] = {}
    with suppress(BlockingIOError):
        while packet := os.read(tun, _MTU):
            if packet[0] >> 4 == _IP_VERSION and packet[_LAST_BYTE_OF_DESTINATION] in routes:
                packets.setdefault(packet[_LAST_BYTE_OF_DESTINATION], []).append(packet)
    for destination, own in packets.items():
        other, delay_s = routes[destination]
        asyncio.get_running_loop().call_later(delay_s, _deliver, other, own)


def _deliver(tun: int, packets: list[bytes]) -> None:
    for packet in packets:
        os.write(tun, packet)
