"""Shards as real processes: one that is killed or frozen is replaced, and all outlive their sequencer."""

import signal
from contextlib import suppress
from operator import itemgetter
from pathlib import Path

import psutil

from tests.cluster.fleets import events, eventually, survivors, three_site_fleet
from tests.cluster.test_up import up
from tests.fleets import JOB


def test_jobs_outlast_shards_that_are_killed_and_frozen(tmp_path: Path) -> None:
    data, keys = tmp_path / "data", []
    with up(three_site_fleet(tmp_path, "[policy.shards]", "count = 2"), data) as fleet:
        for blow, how in ((signal.SIGKILL, "died"), (signal.SIGSTOP, "frozen")):
            # A loaded host may change its leader at any time, and that ends its shards too.
            while how not in [event["how"] for event in events(data, "shard_lost")]:
                for _ in range(3):
                    keys.append(f"job-{3 * len(keys)}")
                    assert fleet.ask("POST", "", JOB | {"key": keys[-1]}).status_code in (200, 201)
                struck = eventually(lambda: fleet.named("overfly shard"))[0]
                with suppress(psutil.NoSuchProcess):
                    struck.send_signal(blow)
                eventually(lambda struck=struck: not survivors([struck]))
        for key in keys:
            assert fleet.product(key).startswith(b"II")
        assert not [e for e in events(data, "failure") if e["kind"] in ("crash", "internal_error")]
        eventually(lambda: len(fleet.named("overfly shard")) == 2)
        lines = [
            line
            for url in fleet.urls
            for line in fleet.http.get(f"{url}/metrics", timeout=None).text.splitlines()
        ]
        for name in ("overfly_shard_cpu_seconds_total", "overfly_shards_lost_total"):
            assert sum(float(line.split()[1]) for line in lines if line.startswith(name)) > 0


def test_shards_outlive_their_sequencer(tmp_path: Path) -> None:
    data, keys = tmp_path / "data", []
    with up(three_site_fleet(tmp_path, "[policy.shards]", "count = 2"), data) as fleet:
        while not any(event["kept"] for event in events(data, "shard_resumed")):
            for _ in range(4):
                keys.append(f"job-{len(keys)}")
                assert fleet.ask("POST", "", JOB | {"key": keys[-1]}).status_code in (200, 201)
            eventually(lambda: keys[-1] in [event["job"] for event in events(data, "ordered")])
            latest = max(events(data, "elected"), key=itemgetter("term"))
            with suppress(psutil.NoSuchProcess):
                eventually(lambda latest=latest: fleet.named(latest["node"]))[0].kill()
            eventually(lambda latest=latest: any(e["term"] > latest["term"] for e in events(data, "elected")))
        for key in keys:
            assert fleet.product(key).startswith(b"II")
        assert not [e for e in events(data, "failure") if e["kind"] in ("crash", "internal_error")]
