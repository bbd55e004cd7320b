"""The choices behind the standing contact plan. `journal/contact-plan.md` has what each is worth."""

from msgspec import Struct


class Tuning(Struct, frozen=True):
    longest_s: float = 600
    """No contact is longer, unless the hardware's shortest is."""
    neighbours: int = 14
    """Each minute, a satellite considers crosslinks to this many of its nearest."""
    extra_cost_s: float = 300
    """Counted against a crosslink besides its time and repointing. More makes for fewer, longer ones."""
    dense_extra_cost_s: float = 30
    """The same in a large fleet. Short crosslinks pay only where there is always another good peer to turn to."""
    repeat_discount: float = 0.6
    """What a further crosslink in one encounter is worth. Below 1, close companions also talk to others."""
    pass_s: float = 120
    """A satellite's turn at an antenna. It keeps the antenna longer if no other wants it."""
    shortest_pass_s: float = 60
    slots: float = 0
    power: float = 0.5
    q: float = 1
    tau: float = 900
    mb: float = 500
    hop: float = 10
    beta: float = 0
    rounds: float = 2
    stagger: float = 1
    disc: float = 1
    back: float = 0
    iters: float = 1
    marks: float = 480
    nb: float = 14
    ground: float = 0
    avg: float = 1
    floor: float = 0
    inner: float = 1
    bp: float = 0
    heat: float = 8
    rein: float = 1
    layers: float = 2
    long: float = 0
    spread: float = 1
    prune: float = 0.0001
    mid: float = 0
    fill: float = 1
    gpower: float = 1
    pback: int = 0
    pen: int = 0
