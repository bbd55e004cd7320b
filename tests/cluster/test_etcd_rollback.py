"""One member is behind, the leader is killed, the third is rolled back: plain etcd forgets, and we do not."""

import base64
import shutil
import subprocess
import time
from pathlib import Path

import httpx

from overfly.runtime.etcd.binary import find_etcd
from tests.cluster.etcd_sites import Sites, free_addresses, wait_until


class PlainEtcd:
    """Three members that restart on their own disks, as etcd's manual has it."""

    def __init__(self, root: Path) -> None:
        self.root, members = root, free_addresses(3)
        self.peers = {member.name: f"http://{member.host}:{member.peer_port}" for member in members}
        self.clients = {member.name: f"http://{member.host}:{member.status_port}" for member in members}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, names: str) -> None:
        cluster = ",".join(f"{name}={peer}" for name, peer in self.peers.items())
        for name in names:
            client, peer = self.clients[name], self.peers[name]
            flags = f"--name={name} --data-dir={name} --initial-cluster={cluster}"
            flags += f" --listen-client-urls={client} --advertise-client-urls={client}"
            flags += f" --listen-peer-urls={peer} --initial-advertise-peer-urls={peer}"
            command = [find_etcd(), *flags.split()]
            self.processes[name] = subprocess.Popen(command, cwd=self.root, stderr=subprocess.DEVNULL)
        for name in names:
            wait_until(lambda name=name: self.call(name, "range", "any"), f"member {name}")

    def kill(self, names: str) -> None:
        for name in names:
            self.processes[name].kill()
            self.processes.pop(name).wait()

    def call(self, name: str, verb: str, key: str) -> dict[str, object] | None:
        url, body = (
            f"{self.clients[name]}/v3/kv/{verb}",
            {"key": base64.b64encode(key.encode()).decode()},
        )
        try:
            return dict(httpx.post(url, json=body, trust_env=False, verify=False).raise_for_status().json())
        except httpx.HTTPError:
            return None


def test_plain_etcd_silently_loses_acknowledged_writes(tmp_path: Path) -> None:
    etcd, keys = PlainEtcd(tmp_path), [f"job-{i}" for i in range(50)]
    try:
        etcd.start("abc")
        etcd.kill("bc")
        shutil.copytree(tmp_path / "b", tmp_path / "b.old")
        etcd.start("b")
        for key in keys:
            wait_until(lambda key=key: etcd.call("a", "put", key), "an acknowledgement")
        assert "kvs" in (etcd.call("b", "range", keys[-1]) or {})
        etcd.kill("ab")
        shutil.rmtree(tmp_path / "b")
        (tmp_path / "b.old").rename(tmp_path / "b")
        etcd.start("bc")
        answers = [etcd.call("c", "range", key) for key in keys]
        assert all(answer is not None and "kvs" not in answer for answer in answers)
    finally:
        etcd.kill("".join(etcd.processes))
        for name in "abc":
            shutil.rmtree(tmp_path / name, ignore_errors=True)


def test_our_sites_wait_for_the_only_good_copy(tmp_path: Path) -> None:
    with Sites(tmp_path, 3) as sites:
        sites.wait_for_writes("abc")
        sites.back_up("b")
        sites.isolate("c")
        sites.wait_for_writes("ab", 25)
        sites.kill("ab")
        sites.roll_back("b")
        sites.isolate("")
        struck_s = time.monotonic()
        sites.start("b")
        wait_until(lambda: sites.events("b", "etcd_idle"), "b to come back")
        time.sleep(4)  # Several election timeouts.
        assert not [call for call in sites.events("bc", "wrote", "read") if call["sent"] > struck_s]
        sites.start("a")
        sites.check()


def test_an_old_disk_that_returns_after_an_accepted_loss_undoes_no_later_write(tmp_path: Path) -> None:
    with Sites(tmp_path, 3) as sites:
        for _ in range(2):  # Each restart of all sites begins a generation.
            sites.wait_for_writes("abc")
            sites.kill("abc")
            sites.start("abc")
        sites.wait_for_writes("abc")
        sites.back_up("a")
        sites.kill("abc")
        sites.erase("abc")
        struck_s = time.monotonic()
        sites.start("abc")
        sites.wait_for_loss(struck_s)
        sites.accept_loss()
        sites.kill("abc")
        later = {write["key"] for write in sites.events("abc", "wrote", since_s=struck_s)}
        sites.roll_back("a")
        sites.start("abc")
        sites.wait_for_writes("abc")
        assert later <= sites.records("b").keys()
