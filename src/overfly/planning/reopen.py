"""Takes back what a plan has booked but no satellite will have begun by the time a new order could reach it.

What is left is what cannot be helped. Planning from there can find a way that did not exist, or was not known,
when the plan was made: a satellite has come back, say, or a detour has arrived early.
"""

from overfly.model.fleet import GROUND
from overfly.model.plan import Copy, Output, Progress, Shipment
from overfly.planning.situation import Situation


def reopen(situation: Situation, progress: Progress) -> Progress:
    def is_in_time(node: str, start_s: float) -> bool:
        index = situation.fleet.index[node]
        return bool(situation.usable[index] and situation.ordered_s[index] <= start_s)

    def resting_place(shipment: Shipment) -> str:
        return GROUND if situation.fleet.is_station(shipment.destination) else shipment.destination

    recalled: set[Output] = set()
    for task in progress.plan.tasks:
        can_wait = is_in_time(task.node, task.start_s) or recalled.intersection(task.inputs)
        if can_wait and task.output.step not in progress.begun:
            recalled.add(task.output)
    kept = []
    unsent: set[tuple[Output, str, int]] = set()
    for shipment in progress.shipments:
        if shipment.output in recalled or is_in_time(shipment.source, shipment.route[0].start_s):
            unsent.update((shipment.output, resting_place(shipment), piece) for piece in shipment.pieces)
        else:
            kept.append(shipment)
    unsent -= {(s.output, resting_place(s), piece) for s in kept for piece in s.pieces}
    copies = []
    for copy in progress.copies:
        is_there = copy.ready_s <= situation.now_s
        pieces = tuple(p for p in copy.pieces if is_there or (copy.output, copy.node, p) not in unsent)
        if pieces and (is_there or copy.output not in recalled):
            copies.append(Copy(copy.output, pieces, copy.node, copy.ready_s))
    steps = progress.sound.intersection(output.step for output in recalled)
    return Progress(
        progress.plan,
        progress.sound - steps,
        progress.waiting | steps,
        tuple(kept),
        tuple(copies),
        progress.begun,
        progress.leftovers,
    )
