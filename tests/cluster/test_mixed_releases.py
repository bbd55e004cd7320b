"""Hosts whose releases cannot serve together refuse each other, say so, and lose nothing."""

from pathlib import Path

import pytest

from overfly.client import Client, NoAnswer
from overfly.model.codec import OTHER_PROTOCOL
from overfly.runtime.cluster.credentials import HostBundle
from tests.cluster.fleets import events, eventually
from tests.cluster.hosts import NAMES, command, hosts_in
from tests.cluster.releases import EARLIER_COMMITS, earlier_source
from tests.migrations.make_examples import job


@pytest.mark.parametrize("commit", EARLIER_COMMITS)
def test_a_host_that_is_upgraded_alone_stays_out_until_the_others_follow(tmp_path: Path, commit: str) -> None:
    if (earlier := earlier_source(commit)) is None:
        pytest.skip("this checkout lacks the git history of earlier releases")
    with hosts_in(tmp_path) as hosts:
        hosts.init(100, source=earlier)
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
