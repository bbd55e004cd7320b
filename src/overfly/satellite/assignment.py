"""A satellite's state for one job. It is in memory only, because ground control resends commands after a restart."""

import math
from collections.abc import Iterable, Set
from dataclasses import dataclass, field

from overfly.model.events.jobs import Ordered
from overfly.model.identity import FIRST_ERA
from overfly.model.jobs.job import unneeded_steps
from overfly.model.jobs.plan import Output, Task, Transfer
from overfly.model.messaging.messages import Command, Detour, DetourKey, Holding, Report, StepError

UNDER_WAY_S = 1200
"""A piece may still be on a detour this long after it was due, with relays that count on its origin's copy."""


@dataclass(slots=True)
class Assignment:
    reported_s: float
    """When this satellite last reported on the job to ground control or, before any report, first heard of it."""
    commanded_s: float = -math.inf
    """When the latest command first arrived."""
    has_reported: bool = False
    reminders: int = 0
    """How often the job has been reported for being overdue under its latest command."""
    _reminded_s: float = -math.inf
    command: Command | None = None
    issued_s: float = -math.inf
    """When the latest task of any of its commands was issued."""
    begins_s: float = -math.inf
    """The first slot of any task or transfer in the command. Until then, the job is only waiting."""
    made: dict[Output, float] = field(default_factory=dict)
    """The outputs that were made here, and when."""
    starts_s: dict[Output, float] = field(default_factory=dict)
    """When the processing steps among them began."""
    oversize_mb: dict[str, float] = field(default_factory=dict)
    """As in `Report.oversize_mb`."""
    cut_short_s: dict[str, float] = field(default_factory=dict)
    """As in `Report.cut_short_s`."""
    saved: set[Output] = field(default_factory=set)
    dropped: set[Output] = field(default_factory=set)
    """The attempts that this satellite will never run."""
    launched: set[Transfer] = field(default_factory=set)
    """The transfers that have been handed to custody."""
    released: set[tuple[Output, int]] = field(default_factory=set)
    """The pieces that have been deleted on ground control's order, by output and number."""
    to_send: dict[Output, list[Transfer]] = field(default_factory=dict)
    """The transfers that are waiting for their pieces, by output."""
    send_by_s: float = math.inf
    """The start of the earliest slot of any waiting transfer."""
    detours: dict[DetourKey, Detour] = field(default_factory=dict)
    errors: list[StepError] = field(default_factory=list)
    set_back: bool = False
    """Whether any of the job's work on this satellite has ever deviated from the plan."""
    held_up_s: float = -math.inf
    """When a command last came, or a piece or a step's output that was late for a cause.

    A slot that began before then was missed for a cause, and not merely by the jitter of a host.
    """
    cloudy: dict[Output, float] = field(default_factory=dict)
    """The captures that the mask has found too cloudy here, and their cloud in per cent."""
    since_s: float = field(init=False)
    """When this satellite first heard of the job."""

    def __post_init__(self) -> None:
        self.since_s = self.reported_s

    @property
    def tasks(self) -> tuple[Task, ...]:
        return self.command.tasks if self.command else ()

    @property
    def is_off_plan(self) -> bool:
        """Whether this satellite knows that the job has deviated from its plan, here or at another node."""
        return self.set_back or (self.command is not None and self.command.is_repaired)

    def event_for(self, command: Command) -> Ordered:
        """Return the event that logs `command`. It says what is new, if that replaces another."""
        if (old := self.command) is None:
            return Ordered(command.job, command.revision)
        return Ordered(
            command.job,
            command.revision,
            tasks=sorted({task.output.step for task in set(command.tasks).difference(old.tasks)}),
            transfers=sorted({t.output.step for t in set(command.transfers).difference(old.transfers)}),
        )

    def follow(self, command: Command) -> None:
        self.command, self.reminders = command, 0
        self.issued_s = max([self.issued_s, *(task.issued_s for task in command.tasks)])
        slots_s = [task.start_s for task in command.tasks] + [t.route[0].start_s for t in command.transfers]
        self.begins_s = min(slots_s, default=-math.inf)
        self._fail_again()

    def take_turn_to_remind(self, now_s: float, gap_s: float) -> bool:
        """Return whether to report the job as overdue now. From the third time on, each waits `gap_s` longer."""
        is_due = self.reminders < 2 or now_s >= self._reminded_s + (self.reminders - 0.5) * gap_s
        if is_due:
            self.reminders, self._reminded_s = self.reminders + 1, now_s
        return is_due

    def _fail_again(self) -> None:
        """Fail each new attempt at a step that has failed here, without running it. Its plan had no word of that."""
        why = {error.output.step: error.why for error in self.errors if not error.may_pass}
        for task in self.to_run() if why else ():
            if (step := task.output.step) in why:
                self.errors.append(StepError(task.output, why[step]))
                self.dropped.add(task.output)

    def to_run(self) -> list[Task]:
        return [
            task for task in self.tasks if task.output not in self.made and task.output not in self.dropped
        ]

    def uses(self, output: Output, piece: int) -> bool:
        """Return whether a task that is still to run reads this piece, or a waiting transfer sends it."""
        is_sent = any(piece in transfer.pieces for transfer in self.to_send.get(output, ()))
        return is_sent or any(output in task.inputs for task in self.to_run())

    def has_never_left(self, output: Output) -> bool:
        """Return whether `output` was made here and no transfer of it has begun, so that it has had no other holder."""
        return output in self.made and all(transfer.output != output for transfer in self.launched)

    def under_way(self, now_s: float) -> list[Transfer]:
        """Return the transfers from here whose relays may still count on this satellite's copy."""
        return [transfer for transfer in self.launched if transfer.arrival_s > now_s - UNDER_WAY_S]

    def backing(self, now_s: float) -> tuple[Holding, ...]:
        """Return the pieces of those of them that a repair has left out, and which ground control may not know of."""
        planned = self.command.transfers if self.command else ()
        return _holdings((t.output, i) for t in self.under_way(now_s) if t not in planned for i in t.pieces)

    def handed_over(self) -> tuple[Holding, ...]:
        """As in `Report.handed_over`."""
        planned = self.command.transfers if self.command and self.released else ()
        sent = ((t.output, i) for t in planned if t in self.launched for i in t.pieces)
        return _holdings(self.released.intersection(sent))

    def report(self, job: str, now_s: float) -> Report:
        """Return what this alone tells of the job. The store and the units have the rest."""
        command = self.command
        return Report(
            job,
            revision=command.revision if command else 0,
            on_plan=not (self.set_back or self.dropped),
            held=(),
            runs=(),
            saved=tuple(sorted(self.saved)),
            dropped=tuple(sorted(self.dropped)),
            detours=tuple(self.detours.values()),
            errors=tuple(self.errors),
            cloudy=tuple(self.cloudy.items()),
            oversize_mb=self.oversize_mb.copy(),
            cut_short_s=self.cut_short_s.copy(),
            backing=self.backing(now_s),
            handed_over=self.handed_over(),
            seal=command.seal if command else b"",
            era=command.era if command else FIRST_ERA,
        )

    def expect(self, transfers: Iterable[Transfer]) -> None:
        """Make `transfers` the ones that wait to be sent, leaving out any that were already handed to custody."""
        self.to_send = {}
        for transfer in transfers:
            if transfer not in self.launched:
                self.to_send.setdefault(transfer.output, []).append(transfer)
        self._find_first_slot()

    def launch(self, output: Output, pieces: Set[int]) -> list[Transfer]:
        """Mark as launched, and return, each waiting transfer of `output` that needs only the pieces in `pieces`."""
        ready: list[Transfer] = []
        waiting: list[Transfer] = []
        for transfer in self.to_send.pop(output):
            (ready if pieces >= set(transfer.pieces) else waiting).append(transfer)
        if waiting:
            self.to_send[output] = waiting
        if ready:
            self.launched.update(ready)
            self._find_first_slot()
        return ready

    def _find_first_slot(self) -> None:
        slots_s = (transfer.route[0].start_s for waiting in self.to_send.values() for transfer in waiting)
        self.send_by_s = min(slots_s, default=math.inf)

    def unneeded(self) -> list[Output]:
        """Return the outputs of this satellite's tasks that are no longer needed and that no transfer sends."""
        return self._unneeded(task.output for task in reversed(self.tasks))

    def unneeded_inputs(self) -> list[Output]:
        """Return the inputs of this satellite's tasks that are no longer needed and that no transfer sends."""
        return self._unneeded(dict.fromkeys(source for task in self.tasks for source in task.inputs))

    def _unneeded(self, outputs: Iterable[Output]) -> list[Output]:
        if self.command is None:
            return []
        saved = {task.output.step for task in self.tasks if task.output in self.saved}
        steps, sent = unneeded_steps(self.command.readers, saved), {t.output for t in self.command.transfers}
        return [output for output in outputs if output.step in steps and output not in sent]

    def is_used_up(self, output: Output, ending: Task | None) -> bool:
        """Return whether no transfer sends `output`, and every step that reads it has already run on this satellite.

        `ending` is a task that is just finishing, and counts as having run.
        """
        if self.command is None or any(transfer.output == output for transfer in self.command.transfers):
            return False
        ran = {task.output.step for task in self.tasks if task.output in self.made or task == ending}
        readers = self.command.readers.get(output.step)
        return readers is not None and ran >= set(readers)


def _holdings(pieces: Iterable[tuple[Output, int]]) -> tuple[Holding, ...]:
    numbers = dict[Output, set[int]]()
    for output, number in pieces:
        numbers.setdefault(output, set()).add(number)
    return tuple(Holding(output, tuple(sorted(numbers[output]))) for output in sorted(numbers))
