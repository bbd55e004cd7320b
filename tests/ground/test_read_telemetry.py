"""The notes of how far telemetry has been read take one key a write, and each next leader has them all."""

from random import Random
from unittest.mock import Mock

from overfly.ground.records.schema import READ_TELEMETRY
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.telemetry.read_telemetry import PAGES, ReadTelemetry
from overfly.ground.term import Term
from overfly.model.future import spawn
from overfly.model.messaging.messages import Telemetry
from overfly.model.ports import Entry


class Records:
    def __init__(self) -> None:
        self.entries: dict[str, Entry] = {}
        self.most_keys = 0

    async def commit(self, _: object, put: dict[str, bytes], __: object) -> int:
        notes = {key: Entry(key, value, 1) for key, value in put.items() if key.startswith(READ_TELEMETRY)}
        self.entries, self.most_keys = self.entries | notes, max(self.most_keys, len(notes))
        return 1

    async def scan(self, prefix: str, after: str, limit: int) -> list[Entry]:
        return [self.entries[key] for key in sorted(self.entries) if key.startswith(prefix) and key > after][
            :limit
        ]


def test_no_note_is_lost_as_the_ring_is_written_over_by_one_leader_after_another() -> None:
    chance, records, at_s = Random(0), Records(), 0.0
    latest: dict[tuple[str, float], float] = {}
    for writes in (3, PAGES - 1, 1, 3 * PAGES, 100, 0):
        writer = FencedWriter(records, 1)
        read = ReadTelemetry(Mock(records=records, now=float, speed=1), Term(0), writer)
        spawn(read.recover(records)).result()
        for (name, boot_s), read_s in latest.items():
            assert read.was_read_in_an_earlier_term(Telemetry(name, boot_s, read_s, (), ()))
            assert not read.was_read_in_an_earlier_term(Telemetry(name, boot_s, read_s + 0.5, (), ()))
        for _ in range(writes):
            for _ in range(chance.randint(1, 5)):
                # Most satellites are heard so seldom that the page which first had their note is long gone.
                start = f"s-{int(2000 ** chance.random())}", chance.choice((0.0, 1.0))
                latest[start] = at_s = at_s + 1
                read.note(Telemetry(*start, at_s, (), ()))
            spawn(writer.flush()).result()
    assert len(records.entries) == PAGES and records.most_keys == 1
