import socket
from contextlib import ExitStack

import pytest

from overfly.runtime.layout import Layout, lay_out_locally
from tests.fleets import small


def ports(layout: Layout) -> list[int]:
    return [port for own in layout.ports.values() for port in own.values()]


def test_fleets_side_by_side_share_no_port_and_nodes_can_listen_on_theirs() -> None:
    with ExitStack() as held:
        layouts = [lay_out_locally(small(), held) for _ in range(8)]
        taken = [port for layout in layouts for port in ports(layout)]
        assert len(set(taken)) == len(taken)
        for _ in range(2):
            socket.create_server(layouts[0].addresses("radio")["oregon"]).close()
            socket.create_server(layouts[0].addresses("api")["oregon"], reuse_port=True).close()


@pytest.mark.parametrize("host", ["127.0.0.1", "0.0.0.0"])
def test_no_stranger_can_take_an_api_port_before_or_after_its_site_has_used_it(host: str) -> None:
    layout = None
    for _ in range(2):
        with ExitStack() as held:
            earlier, layout = layout, lay_out_locally(small(), held, layout)
            address = layout.addresses("api")["oregon"]
            assert earlier is None or earlier.urls() == layout.urls()
            for _ in range(2):
                with socket.socket() as stranger, pytest.raises(OSError, match="in use"):
                    stranger.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
                    stranger.bind((host, address[1]))
                with (
                    socket.create_server(address, reuse_port=True) as site,
                    socket.create_connection(address),
                ):
                    site.accept()[0].close()
                with pytest.raises(ConnectionRefusedError):
                    socket.create_connection(address)


def test_a_port_that_was_taken_meanwhile_is_replaced() -> None:
    with ExitStack() as held:
        earlier = lay_out_locally(small(), held)
        held.close()
        with socket.create_server(earlier.addresses("api")["oregon"]):
            later = lay_out_locally(small(), held, earlier)
    assert later.urls()["oregon"] != earlier.urls()["oregon"]
    assert later.urls()["svalbard"] == earlier.urls()["svalbard"]


def test_a_fleet_that_starts_again_takes_no_port_that_another_has_reserved_and_not_yet_used() -> None:
    with ExitStack() as held:
        starting = lay_out_locally(small(), held)
        assert not set(ports(starting)) & set(ports(lay_out_locally(small(), held, earlier=starting)))
