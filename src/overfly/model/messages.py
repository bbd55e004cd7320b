"""The telecommands and the telemetry that ground control and a satellite exchange.

Both sides send whole states, never changes. A command is everything that one job needs from one satellite, and a
report is everything that the satellite has of that job. So a control bundle may be lost, repeated or overtaken, and
the next one makes up for it.
"""

from msgspec import Struct, msgpack

from overfly.model.plan import Output, Task, Transfer

ON_TIME_S = 10
"""A task that starts this late, or a piece that is ready this late, is still on plan."""

EXPIRY_S = 6 * 3600
"""This long after a job's deadline, nothing in orbit is needed."""


class Command(Struct, frozen=True, array_like=True):
    job: str
    revision: int
    tasks: tuple[Task, ...]
    transfers: tuple[Transfer, ...]
    readers: dict[str, tuple[str, ...]]
    """For the step of each task and of each of its inputs, all the job's steps that read it."""
    product: str
    expires_s: float
    blamed: dict[str, float]
    """The nodes that the job's repairs were about, and when. Their copies from before then may be gone."""


class Holding(Struct, frozen=True, array_like=True):
    output: Output
    pieces: tuple[int, ...]


class Telecommand(Struct, frozen=True, array_like=True):
    """A message from ground control. An empty one asks for telemetry, as a sign of life."""

    command: Command | None = None
    ended: tuple[str, ...] = ()
    spare: tuple[Holding, ...] = ()
    """Leave a copy of these pieces with any neighbour."""
    unneeded: tuple[Output, ...] = ()
    """Free these outputs, although their job goes on."""


DetourKey = tuple[Output, int, str, float]
"""Names one journey of one piece, however often it is rerouted."""


class Detour(Struct, frozen=True, array_like=True):
    """A report that a holder has rerouted a piece."""

    output: Output
    piece: int
    destination: str
    issued_s: float
    """When the transfer that the piece belongs to was planned."""
    at_s: float
    arrival_s: float | None
    """The new arrival time, or None if the holder has found no route and keeps the piece."""
    about: tuple[str, ...]
    """Every peer that the piece has missed, since an earlier report may be overtaken. The holder comes last."""
    leaves_s: float = 0.0
    """When the holder will have passed it on."""

    @property
    def key(self) -> DetourKey:
        return self.output, self.piece, self.destination, self.issued_s


class Run(Struct, frozen=True, array_like=True):
    """An execution that is under way, or is over."""

    output: Output
    end_s: float


class StepError(Struct, frozen=True, array_like=True):
    """A plug-in's failure. A plug-in is a function of its inputs, so it would fail again."""

    output: Output
    why: str


class Report(Struct, frozen=True, array_like=True):
    """A satellite's state of one job."""

    job: str
    revision: int
    """The revision of the command that the satellite has, or 0 if it has none."""
    on_plan: bool
    """False if something is overdue, dropped, lost or detoured here."""
    held: tuple[Holding, ...]
    runs: tuple[Run, ...]
    saved: tuple[Output, ...]
    dropped: tuple[Output, ...]
    """Attempts that this satellite will never run."""
    detours: tuple[Detour, ...]
    errors: tuple[StepError, ...]


class MissedContact(Struct, frozen=True, array_like=True):
    """A contact with `peer` carried nothing. Either end may be to blame."""

    peer: str
    at_s: float
    cut_until_s: float = 0
    """The end of the contact, if it had been up. It stays down until then, even if both its ends are well."""


class Telemetry(Struct, frozen=True, array_like=True, omit_defaults=True):
    """A message from a satellite to ground control."""

    node: str
    boot_s: float
    """When the satellite last started. This names its incarnation, and needs no disk."""
    at_s: float
    reports: tuple[Report, ...]
    missed_contacts: tuple[MissedContact, ...]
    damaged_s: float | None = None
    """When it last found damage on its disk, if that is recent. All telemetry repeats it, since any may be lost."""
    crowded: bool = False
    """Whether its store's contents and its coming outputs add up to more than plans may reserve."""


encode = msgpack.Encoder().encode
decode_telecommand = msgpack.Decoder(Telecommand).decode
decode_telemetry = msgpack.Decoder(Telemetry).decode
