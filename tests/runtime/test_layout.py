import socket
from contextlib import ExitStack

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
            socket.create_server(layouts[0].addresses("api")["oregon"]).close()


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
