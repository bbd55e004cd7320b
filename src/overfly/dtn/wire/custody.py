"""The wire format of custody transfer, after CCSDS 734.6-O-1 and draft-flentge-dtn-bpv7-custody-transfer.

A data bundle asks for custody with an extension block. The answer is administrative record 13, which maps a
disposition to runs of sequence numbers: `[13, {1: [[sequence id, first, length], ...], -1: [...]}]`.
"""

from typing import Final, Literal

from msgspec import Struct

from overfly.dtn.wire.blocks import Endpoint, Unsigned, read, write
from overfly.dtn.wire.errors import WireError
from overfly.model.bundles import CustodySignal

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
    length: Unsigned


class SignalRecord(Struct, array_like=True, forbid_unknown_fields=True):
    type: Literal[13]
    dispositions: dict[Literal[1, -1, -2], list[_Run]]


def write_signal(signal: CustodySignal) -> bytes:
    answers = {_ACCEPTED: signal.accepted, _REFUSED: signal.refused, _AGAIN: signal.again}
    return write((_RECORD_TYPE, {code: _runs(numbers) for code, numbers in answers.items() if numbers}))


def read_signal(data: bytes) -> CustodySignal:
    dispositions = read(data, SignalRecord, "custody signal").dispositions
    if sum(run.length for runs in dispositions.values() for run in runs) > MAX_ANSWERS:
        raise WireError(f"custody signal: answers more than {MAX_ANSWERS} data bundles")
    return CustodySignal(*(_numbers(dispositions.get(code, [])) for code in (_ACCEPTED, _REFUSED, _AGAIN)))


def _runs(numbers: tuple[int, ...]) -> list[_Run]:
    runs: list[_Run] = []
    for number in numbers:
        if runs and number == runs[-1].first + runs[-1].length:
            runs[-1].length += 1
        else:
            runs.append(_Run(SEQUENCE_ID, number, 1))
    return runs


def _numbers(runs: list[_Run]) -> tuple[int, ...]:
    return tuple(number for run in runs for number in range(run.first, run.first + run.length))
