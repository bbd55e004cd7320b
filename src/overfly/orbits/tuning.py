"""The parameters of the standing contact plan. `journal/contact-plan.md` has the measured effect of each."""

from msgspec import Struct


class Tuning(Struct, frozen=True):
    longest_s: float = 600
    """No contact is longer, unless the hardware's shortest is."""
    neighbours: int = 14
    """A satellite considers crosslinks to this many of its nearest."""
    extra_cost_s: float = 300
    """A fixed cost for each crosslink, besides its time and repointing. A higher one gives fewer, longer links."""
    repeat_discount: float = 0.6
    """The relative value of each further crosslink in one encounter. Below 1, close pairs also link with others."""
    dense_peers: float = 10
    """A fleet is dense if a satellite has this many others in range. Slots then replace the two settings above."""
    slot_s: float = 120
    """How long a slot's crosslink lasts, if the hardware allows. A longer one is slower, as the pair drifts apart."""
    sweeps: int = 4
    """How many sweeps are made over the slots, alternately forward and backward."""
    fading_slots: float = 3
    """Freshness decays to 1/e in this many slots."""
    tile_pieces: float = 4
    """Information is taken to cross a link as slowly as this many pieces do."""
    pass_s: float = 120
    """A satellite's turn at an antenna. It keeps the antenna longer if no other wants it."""
    shortest_pass_s: float = 60
    relay_s: float = 50
    """In a dense fleet, a satellite's last pass counts as being this much before that of any that it links with."""
