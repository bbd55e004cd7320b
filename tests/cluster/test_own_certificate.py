"""A cluster serves its API under the operator's certificate, to the commands and to GDAL."""

from pathlib import Path

import pytest
import rasterio

from overfly.client import Client, NoAnswer
from overfly.runtime.cluster.credentials import HostBundle
from tests.certificates import PublicAuthority
from tests.cluster.fleets import eventually
from tests.cluster.hosts import NAMES, command, hosts_in
from tests.cluster.test_desk import terms
from tests.cluster.test_hosts import SPEED


def test_gdal_trusts_a_link_and_a_renewal_needs_no_restart(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    authority = PublicAuthority(tmp_path)
    options = "--api-cert", authority.files.chain, "--api-key", authority.files.key
    with hosts_in(tmp_path) as hosts:
        hosts.init(SPEED)
        addresses = [host.address for host in HostBundle.open(hosts.bundles).cluster.hosts]
        assert "give both" in command(*hosts.arguments("h0"), *options[:2], fails=True)
        authority.issue(*addresses, days=(-2, -1))
        assert "renew it" in command(*hosts.arguments("h0"), *options, fails=True)

        authority.issue("imagery.example.net")
        hosts.start(*NAMES, options=options)
        hosts.await_ready()  # By the sites' addresses, which still have the fleet's certificate.
        with hosts.client() as client:
            client.order("mosaic", {"type": "Point", "coordinates": [23.6, 37.9]}, terms("port"))

        def is_untrusted() -> bool:
            with Client.from_folder(hosts.bundles, retry_for_s=0) as client:
                try:
                    client.status("port")
                except NoAnswer as error:
                    return "authority of the site's own certificate" in str(error)
            return False

        authority.issue(*addresses)
        monkeypatch.setenv("SSL_CERT_FILE", str(authority.root))
        eventually(is_untrusted)
        monkeypatch.setenv("OVERFLY_API_CA", str(authority.root))
        monkeypatch.setenv("CURL_CA_BUNDLE", str(authority.root))
        with hosts.client() as client:
            assert client.wait("port").status == "delivered"
            url = client.link("port").url
        patience = {"GDAL_HTTP_MAX_RETRY": 100, "GDAL_HTTP_RETRY_DELAY": 0.2}
        with rasterio.Env(GDAL_CURL_CA_BUNDLE=str(authority.root), **patience), rasterio.open(url) as image:
            assert image.count == 4
