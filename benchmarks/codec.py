"""What a bundle costs on its way through the codec and a TCPCL session: `python -m benchmarks.codec`."""

import timeit
from collections.abc import Callable

from overfly.dtn.wire.bundles import Codec, overhead_bytes
from overfly.dtn.wire.tcpcl import Session, State
from overfly.model.bundles import Bundle, CustodySignal, DataBundle
from tests.dtn.samples import FLEET, A, B, control_bundle, data_bundle


def best_us(work: Callable[[], object]) -> float:
    timer = timeit.Timer(work)
    number, _ = timer.autorange()
    return min(timer.repeat(3, number)) / number * 1e6


def exchange(*ends: Session) -> None:
    for speaker, hearer in (ends, ends[::-1]):
        while data := speaker.data_to_send():
            hearer.receive_data(data)
            while hearer.next_event() is not None:
                if hearer.state is State.ASKED:
                    hearer.admit()


def measure(name: str, bundle: Bundle) -> None:
    sender, receiver = Codec(FLEET, A), Codec(FLEET, B)
    ends = Session(A, 10**8, active=True), Session(B, 10**8, active=False)
    while ends[0].state is not State.OPEN:
        exchange(*ends)
    data = sender.encode(bundle, B, 60)
    overhead = len(data) - (len(bundle.data) if isinstance(bundle, DataBundle) else 0)

    def transfer() -> None:
        ends[0].send_bundle(data)
        exchange(*ends)

    costs_us = map(best_us, (lambda: sender.encode(bundle, B, 60), lambda: receiver.decode(data), transfer))
    print(f"{name:16}{overhead:10}{overhead_bytes(bundle):10}", *(f"{cost:10.1f}" for cost in costs_us))


if __name__ == "__main__":
    print(f"{'':16}{'overhead':>10}{'estimate':>10} {'encode µs':>10} {'decode µs':>10} {'TCPCL µs':>10}")
    measure("custody signal", CustodySignal((70_000,)))
    measure("letter", control_bundle())
    measure("data bundle, 2.4 kB", data_bundle())
    measure("data bundle, 8 MB", data_bundle(data=bytes(8_000_000)))
