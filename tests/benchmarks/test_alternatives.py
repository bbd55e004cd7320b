"""Satellites 0 and 1 each have a link to 2, which has a short pass and, much later, another."""

import math

import numpy as np

from benchmarks.alternatives import cgr, raw_down
from benchmarks.alternatives.network import Network

GROUND = 3
NET = Network(
    first=np.array([0, 1, 2, 4, 4], np.int32),
    peer=np.array([2, 2, GROUND, GROUND], np.int32),
    opens_s=np.array([0.0, 0.0, 100.0, 5000.0]),
    closes_s=np.array([90.0, 90.0, 115.0, 5100.0]),
    mb_per_s=np.full(4, 10.0),
    next_pass=np.array([2, 2, 3, 4], np.int32),
    longest_s=100.0,
    ground=GROUND,
    hop_guard_s=0.0,
    hop_cost_s=0.0,
)


def test_booked_routes_never_give_the_same_link_time_twice():
    ledger = raw_down.empty_ledger(NET)

    def send(node):
        _, rows = raw_down.search(
            NET, ledger, np.array([node], np.int32), np.zeros(1), GROUND, 100.0, 9e3, 0.0
        )
        return raw_down.follow(NET, ledger, rows, 0.0, 100.0, True)

    assert [send(0), send(1), send(0)] == [110, 5010, 5020]


def test_a_cgr_sender_counts_only_its_own_traffic_on_later_contacts():
    queued_until_s, routed_s = np.zeros(4), np.zeros((3, 4), np.uint16)

    def send(node, now_s, limit_s=9e3):
        return cgr.enqueue(NET, queued_until_s, routed_s, cgr.NOBODY, node, GROUND, now_s, 100.0, limit_s)

    assert send(0, 0.0, limit_s=200.0) == send(1, 0.0, limit_s=200.0) == (2, 10)
    assert send(0, 0.0, limit_s=200.0) == (cgr.NOBODY, math.inf)
    assert [send(2, 10.0), send(2, 10.0)] == [(GROUND, 110), (GROUND, 5010)]
