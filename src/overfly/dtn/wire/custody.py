"""The wire format of custody transfer, after CCSDS 734.6-O-1 and draft-flentge-dtn-bpv7-custody-transfer.

A data bundle asks for custody with an extension block. The answer is administrative record 13, which maps a
disposition to runs of sequence numbers: `[13, {1: [[sequence id, first, length], ...], -1: [...]}]`.
In place of a length, ION writes a list of counts, of numbers that are in the run and out of it by turns.
"""

from itertools import accumulate, groupby, pairwise
from typing import Final, Literal

from msgspec import Struct

from overfly.dtn.wire.blocks import Endpoint, Unsigned, read, write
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
        counts = [self.length] if isinstance(self.length, int) else self.length
        return [range(*edges) for edges in pairwise(accumulate(counts, initial=self.first))][::2]


class SignalRecord(Struct, array_like=True, forbid_unknown_fields=True):
    type: Literal[13]
    dispositions: dict[Literal[1, -1, -2], list[_Run]]


def write_signal(signal: CustodySignal) -> bytes:
    answers = {_ACCEPTED: signal.accepted, _REFUSED: signal.refused, _AGAIN: signal.again}
    return write((_RECORD_TYPE, {code: _runs(numbers) for code, numbers in answers.items() if numbers}))


def read_signal(data: bytes) -> CustodySignal:
    dispositions = read(data, SignalRecord, "custody signal").dispositions
    if (
        sum(it.stop - it.start for runs in dispositions.values() for run in runs for it in run.ranges())
        > MAX_ANSWERS
    ):
        raise WireError(f"custody signal: answers more than {MAX_ANSWERS} data bundles")
    return CustodySignal(*(_numbers(dispositions.get(code, [])) for code in (_ACCEPTED, _REFUSED, _AGAIN)))


def _runs(numbers: tuple[int, ...]) -> list[_Run]:
    runs = (list(run) for _, run in groupby(enumerate(numbers), lambda pair: pair[1] - pair[0]))
    return [_Run(SEQUENCE_ID, run[0][1], len(run)) for run in runs]


def _numbers(runs: list[_Run]) -> tuple[int, ...]:
    return tuple(number for run in runs for numbers in run.ranges() for number in numbers)
