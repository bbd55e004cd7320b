"""The choices behind the standing contact plan. `journal/contact-plan.md` has what each is worth."""

from msgspec import Struct


class Tuning(Struct, frozen=True):
    longest_s: float = 600
    """No contact is longer, unless the hardware's shortest is."""
    neighbours: int = 14
    """A satellite considers crosslinks to this many of its nearest."""
    extra_cost_s: float = 300
    """Counted against a crosslink besides its time and repointing. More makes for fewer, longer ones."""
    repeat_discount: float = 0.6
    """What a further crosslink in one encounter is worth. Below 1, close companions also talk to others."""
    dense_peers: float = 10
    """A fleet is dense if a satellite has this many others in reach. Slots then replace the two above."""
    slot_s: float = 120
    """How long a slot's crosslink lasts, if the hardware allows. Longer is slower: the pair drifts apart."""
    sweeps: int = 4
    """Over the slots, back and forth."""
    fading_slots: float = 3
    """In this many slots, news fades to a third or so."""
    tile_pieces: float = 4
    """News crosses a link as slowly as this many pieces."""
    pass_s: float = 120
    """A satellite's turn at an antenna. It keeps the antenna longer if no other wants it."""
    shortest_pass_s: float = 60
    relay_s: float = 50
    """In a dense fleet, a satellite counts as heard this much earlier than any that it is linked with."""
