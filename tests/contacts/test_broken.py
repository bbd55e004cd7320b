"""Tables without their broken contacts, whose memory is used again."""

import numpy as np

from overfly.contacts.broken import without_contacts
from overfly.contacts.table import senders
from overfly.orbits.kernel import Floats
from tests.fleets import small_contacts


def test_each_table_lacks_just_its_own_contact_for_as_long_as_any_part_of_it_is_held() -> None:
    table = small_contacts().table(0, 3600)
    sender = senders(table)

    def cut(row: int) -> Floats:
        return without_contacts(table, [(sender[row], table.peer[row], table.end_s[row])]).end_s[:]

    def assert_lacks(ends_s: Floats, row: int) -> None:
        there, back = np.flatnonzero(ends_s != table.end_s)
        assert (there, sender[back], table.peer[back]) == (row, table.peer[row], sender[row])
        assert ends_s[there] == ends_s[back] == table.start_s[row]

    held, places = cut(0), set()
    for row in (1, 2, 3):
        assert_lacks(cut(row), row)
        places.add(cut(row).ctypes.data)
    assert_lacks(held, 0)
    assert len(places) == 1
