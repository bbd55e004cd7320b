"""Hosts whose releases cannot serve together refuse each other, say so, and lose nothing."""

from pathlib import Path

import pytest

from overfly.client import Client, NoAnswer
from overfly.model.codec import OTHER_PROTOCOL
from overfly.runtime.cluster.credentials import HostBundle
from overfly.workloads.generate import make_workload
from overfly.workloads.workload import Submission, write_workload
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, overfly
from tests.cluster.hosts import NAMES, command, hosts_in
from tests.cluster.releases import EARLIER_COMMITS, earlier_source
from tests.migrations.make_examples import job
from tests.swarm.jobs import Json

SPEED = 100


@pytest.mark.parametrize("commit", EARLIER_COMMITS)
def test_a_host_that_is_upgraded_alone_stays_out_until_the_others_follow(tmp_path: Path, commit: str) -> None:
    if (earlier := earlier_source(commit)) is None:
        pytest.skip("this checkout lacks the git history of earlier releases")
    with hosts_in(tmp_path) as hosts:
        hosts.init(SPEED, source=earlier)
        hosts.start(*NAMES, source=earlier)
        hosts.await_ready()
        client, bundle = hosts.client(), HostBundle.open(hosts.bundles)
        client.submit(job("before", 4))
        assert client.wait("before").status == "delivered"
        product = client.product("before")

        def refusing_services() -> set[str]:
            rejected = events(tmp_path / "h1" / "record", "rejected")
            return {event["service"] for event in rejected if OTHER_PROTOCOL in event["why"]}

        hosts.stop("h1")
        hosts.start("h1")
        eventually(lambda: refusing_services() >= {"terrestrial", "etcd status"})
        upgraded = bundle.cluster.layout(bundle.fleet).urls(tls=True)[bundle.fleet.sites[1]]
        with Client([upgraded], bundle.token, ca=bundle.credentials / "ca.pem", retry_for_s=0) as alone:
            for call in (alone.product, alone.delete_product):
                with pytest.raises(NoAnswer):
                    call("before")
        hosts.stop("h0", "h2")
        hosts.start("h0", "h2")
        hosts.await_ready()
        assert client.product("before") == product
        client.submit(job("after", 8))
        assert client.wait("after").status == "delivered"
        hosts.stop("h0")
        assert "reads only formats" in command(*hosts.arguments("h0"), fails=True, source=earlier)


def without_change(asked: Json) -> Json:
    """The two releases give other bytes for `change`, and for a product of one rectified tile.

    The check knows only those of this one.
    """
    steps = [step | {"op": "mosaic"} if step["op"] == "change" else step for step in asked["steps"]]
    return asked | {"steps": steps}


@pytest.mark.parametrize("commit", EARLIER_COMMITS[-2:])
def test_an_upgrade_under_load_keeps_every_promise(tmp_path: Path, commit: str) -> None:
    """The earlier release's client plays the workload, while first one host is upgraded and then the others."""
    if (earlier := earlier_source(commit)) is None:
        pytest.skip("this checkout lacks the git history of earlier releases")
    workload, played = tmp_path / "jobs.jsonl", tmp_path / "played"
    with hosts_in(tmp_path) as hosts:

        def upgrade(*names: str) -> None:
            for name in names:
                hosts.strike("reboot", name)
            hosts.start(*names)

        hosts.init(SPEED, source=earlier)
        hosts.start(*NAMES, source=earlier)
        hosts.await_ready()
        from_s = hosts.soon_s()
        jobs = make_workload(1, 60, 3, max_tiles=2, deadline_s=60_000)
        write_workload(workload, [Submission(from_s + line.at_s, without_change(line.job)) for line in jobs])
        with (
            overfly("play", hosts.bundles, "--workload", workload, "--out", played, source=earlier) as player,
            hosts.client() as client,
        ):
            eventually(lambda: any(it.status == "delivered" for it in client.jobs()), player)
            upgrade("h1")
            eventually(lambda: events(tmp_path / "h1" / "record", "rejected"))
            upgrade("h0", "h2")
            hosts.await_ready()
            assert player.wait(PATIENCE_WALL_S) == 0, player.communicate()[1]
            assert {it.status for it in client.jobs()} == {"delivered"}
        run = hosts.check_record(played)
    assert not {event["kind"] for event in events(run, "failure")} & {"damaged", "corrupt", "crash", "bug"}
