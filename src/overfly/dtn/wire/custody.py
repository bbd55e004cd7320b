"""The wire format of custody transfer, after CCSDS 734.6-O-1 and draft-flentge-dtn-bpv7-custody-transfer.

A data bundle asks for custody with an extension block. The answer is administrative record 13, which maps a
disposition to runs of sequence numbers: `[13, {1: [[sequence id, first, length], ...], -1: [...]}]`.
In place of a length, ION writes a list of counts, of numbers that are in the run and out of it by turns.
"""

from itertools import accumulate, chain, pairwise
from typing import Final, Literal

import cbor2
from msgspec import Struct

from overfly.dtn.wire.blocks import Endpoint, Unsigned, read
from overfly.dtn.wire.errors import WireError
from overfly.model.messaging.bundles import CustodySignal

SEQUENCE_ID: Final = 1
"""The only sequence id in use, because a node numbers all its data bundles in a single sequence."""
MAX_ANSWERS = 100_000
"""The most data bundles that one custody signal may answer.

A range of sequence numbers takes only a few bytes to send, so without a limit a peer could exhaust this node's
memory.
"""

_RECORD_TYPE = 13
_ACCEPTED: Final = 1
_REFUSED: Final = -1
_AGAIN: Final = -2


class CustodyRequest(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    sequence: Unsigned
    sequence_id: Unsigned
    custodian: Endpoint


class _Run(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    sequence_id: Literal[1]
    first: Unsigned
    length: Unsigned | list[Unsigned]

    def ranges(self) -> list[range]:
        if isinstance(self.length, int):
            return [range(self.first, self.first + self.length)]
        return [range(*edges) for edges in pairwise(accumulate(self.length, initial=self.first))][::2]


class SignalRecord(Struct, array_like=True, forbid_unknown_fields=True):
    type: Literal[13]
    dispositions: dict[Literal[1, -1, -2], list[_Run]]


def write_request(sequence: int, custodian: Endpoint) -> bytes:
    """Return the data of the block that is read as a `CustodyRequest`."""
    return cbor2.dumps((sequence, SEQUENCE_ID, custodian))


def write_signal(signal: CustodySignal) -> bytes:
    answers = (_ACCEPTED, signal.accepted), (_REFUSED, signal.refused), (_AGAIN, signal.again)
    return cbor2.dumps((_RECORD_TYPE, {code: _runs(numbers) for code, numbers in answers if numbers}))


def read_signal(data: bytes) -> CustodySignal:
    numbers: dict[int, list[int]] = {_ACCEPTED: [], _REFUSED: [], _AGAIN: []}
    left = MAX_ANSWERS
    for code, runs in read(data, SignalRecord, "custody signal").dispositions.items():
        for answered in chain.from_iterable(map(_Run.ranges, runs)):
            if (left := left - (answered.stop - answered.start)) < 0:
                raise WireError(f"custody signal: answers more than {MAX_ANSWERS} data bundles")
            numbers[code] += answered
    return CustodySignal(*map(tuple, numbers.values()))


def _runs(numbers: tuple[int, ...]) -> list[list[int]]:
    """Return the fields of each `_Run` of these numbers."""
    runs: list[list[int]] = []
    for number in numbers:
        if runs and runs[-1][1] + runs[-1][2] == number:
            runs[-1][2] += 1
        else:
            runs.append([SEQUENCE_ID, number, 1])
    return runs
