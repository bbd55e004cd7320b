"""Dask on this machine, and a real scheduler and workers on loopback, set up as docs/studies.md says."""

import json
import os
import socket
import ssl
import subprocess
import sys
import time
from collections import Counter
from contextlib import closing, suppress

import dask.config
import httpx
import psutil
import pytest
from distributed import Security

from overfly.model.errors import InputError, NoAnswer, OverflyError
from overfly.studies import run_study
from overfly.studies.pool import TRIES, Pool
from tests.fleets import EXAMPLES, SMALL
from tests.studies.calls import misbehave, wait_at_gate

TOP = EXAMPLES.parent


def until(condition):
    deadline_s = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline_s
        time.sleep(0.05)


def has_ended(pid):
    with suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    return True


def began(folder):
    """Return the number, process and worker of each call that has begun."""
    return [tuple(map(int, path.name.split(".")[:3])) for path in folder.glob("*.began")]


def write_key(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    security = Security.temporary()
    path.write_text(security.tls_client_key + security.tls_client_cert)


class Cluster:
    """Its processes start in a folder that has only the key and the tests, and so none of a study's files."""

    def __init__(self, folder):
        self._folder, self._processes = folder, []
        write_key(folder / "out/dask.pem")
        (folder / "tests").symlink_to(TOP / "tests")
        file = folder / "scheduler.json"
        self.scheduler = self._start("scheduler", "--port", "0", "--scheduler-file", file)
        until(lambda: file.exists() and file.read_text().endswith("}"))
        self.address = json.loads(file.read_text())["address"]

    def add_worker(self):
        return self._start(
            "worker", self.address, "--nthreads", "1", "--no-nanny", "--local-directory", self._folder
        )

    def close(self):
        for process in self._processes:
            process.kill()
            process.wait()

    def _start(self, *arguments):
        loopback = ("--host", "127.0.0.1", "--no-dashboard", "--dashboard-address", "127.0.0.1:0")
        command = [sys.executable, "-m", "dask", *map(str, arguments), *loopback]
        environment = os.environ | {"DASK_CONFIG": str(TOP / "deploy/dask.yaml")}
        self._processes.append(subprocess.Popen(command, cwd=self._folder, env=environment))
        return self._processes[-1]


@pytest.fixture
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    key = str(folder / "out/dask.pem")
    settings = {"distributed.comm.tls.ca-file": key, "distributed.comm.tls.client.cert": key}
    with closing(Cluster(folder)) as cluster, dask.config.set(settings):
        yield cluster


def test_a_killed_worker_costs_only_the_call_that_it_was_making(cluster, tmp_path):
    victim, _ = cluster.add_worker(), cluster.add_worker()
    pool, lost, answers = Pool(wait_at_gate, cluster.address), [], {}
    for number in range(6):
        pool.add(number, (tmp_path, number))

    def each_tick():
        calls = began(tmp_path)
        if len(calls) == 2:  # Each worker finishes one call.
            for number, _, _ in calls:
                (tmp_path / f"{number}.open").touch()
        elif len(calls) == 4 and not lost:
            lost.extend(call for call in calls if call[2] == victim.pid and call[0] not in answers)
            victim.kill()
            for number in range(6):
                (tmp_path / f"{number}.open").touch()

    for number, answer in pool.results(each_tick):
        answers[number] = answer
    [(lost_number, _, _)] = lost
    assert answers == {number: number**2 for number in range(6)}
    assert Counter(call[0] for call in began(tmp_path)) == Counter([*range(6), lost_number])


def test_no_call_outlives_its_caller_or_its_worker_and_a_lost_scheduler_is_an_error(cluster, tmp_path):
    worker = cluster.add_worker()

    def call_until_it_begins(number, then):
        pool = Pool(wait_at_gate, cluster.address)
        pool.add(number, (tmp_path, number))
        list(pool.results(lambda: len(began(tmp_path)) > number and then()))

    def interrupt():
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        call_until_it_begins(0, interrupt)
    until(lambda: has_ended(began(tmp_path)[0][1]))
    with pytest.raises(NoAnswer, match="scheduler was lost"):
        call_until_it_begins(1, lambda: (worker.kill(), cluster.scheduler.kill()))
    until(lambda: all(has_ended(process) for _, process, _ in began(tmp_path)))


def test_a_cluster_gives_the_same_results_and_turns_away_other_code_and_keys(cluster, tmp_path, monkeypatch):
    cluster.add_worker()
    monkeypatch.chdir(tmp_path)
    (tmp_path / "only-here.toml").write_text(SMALL.read_text())
    settings = {"fleet": "only-here.toml", "jobs_per_day": 240, "hours": 1, "seeds": 1, "quick": True}
    there, here = (
        run_study(out="a", scheduler=cluster.address, **settings),
        run_study(out="b", cores=1, **settings),
    )
    assert there.equals(here)

    pool = Pool(misbehave, cluster.address)
    pool.code["numpy"] = "1.0"
    pool.add("call", (tmp_path, "behaves"))
    with pytest.raises(OverflyError, match="differs in numpy"):
        list(pool.results())
    assert not list(tmp_path.glob("behaves.*"))

    def greeting(key):
        context = ssl.create_default_context()
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if key:
            context.load_cert_chain(key)
        address = ("127.0.0.1", int(cluster.address.rpartition(":")[2]))
        with (
            suppress(ssl.SSLError, ConnectionError),
            context.wrap_socket(socket.create_connection(address)) as tls,
        ):
            return tls.recv(1)

    write_key(tmp_path / "other.pem")
    assert greeting(dask.config.get("distributed.comm.tls.client.cert"))
    assert not greeting(None)
    assert not greeting(tmp_path / "other.pem")


def test_on_this_machine_no_port_takes_anything(tmp_path):
    def listening():
        return {c.laddr for c in psutil.Process().net_connections() if c.status == psutil.CONN_LISTEN}

    def each_tick():
        for address in listening() - before:
            assert address.ip == "127.0.0.1"
            assert httpx.get(f"http://127.0.0.1:{address.port}/health", trust_env=False).status_code == 404
        (tmp_path / "3.open").touch()

    pool, before = Pool(wait_at_gate, cores=1), listening()
    pool.add("call", (tmp_path, 3))
    assert list(pool.results(each_tick)) == [("call", 9)]


def test_a_call_that_dies_is_tried_again_and_one_that_raises_is_not(tmp_path):
    pool = Pool(misbehave, cores=2)
    for how in ("dies once", "always dies", "raises"):
        pool.add(how, (tmp_path, how))
    answers = dict(pool.results())
    assert answers["dies once"] == "done"
    assert "signal 9" in answers["always dies"].reason
    assert "ValueError: a bug" in answers["raises"].reason
    assert Counter(path.stem for path in tmp_path.iterdir()) == {
        "dies once": 2,
        "always dies": TRIES,
        "raises": 1,
    }


@pytest.mark.parametrize(
    ("address", "said"), [("somewhere", "tls://HOST:PORT"), ("tls://127.0.0.1:1", "DASK_CONFIG")]
)
def test_a_wrong_address_is_bad_input(address, said, tmp_path):
    with pytest.raises(InputError, match=said):
        run_study(fleet=SMALL, scheduler=address, out=tmp_path)
