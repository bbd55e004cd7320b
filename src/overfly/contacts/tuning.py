"""The parameters for scheduling crosslinks and passes. `journal/contact-plan.md` has the measured effect of each."""

from msgspec import Struct


class Tuning(Struct, frozen=True):
    longest_s: float = 600
    """The maximum length of a contact, unless the hardware's minimum length is greater."""
    neighbours: int = 14
    """How many of its nearest neighbours each satellite considers for a crosslink."""
    extra_cost_s: float = 300
    """A fixed cost for each crosslink, besides its time and repointing. A higher one gives fewer, longer links."""
    repeat_discount: float = 0.6
    """The multiplier on a crosslink's score for each that the same two satellites already have while they stay close.

    Below 1, it makes close pairs link with other satellites too.
    """
    dense_peers: float = 10
    """A fleet is dense if a typical satellite has this many others in range.

    Its crosslinks are then scheduled in fixed slots, and `extra_cost_s` and `repeat_discount` do not apply.
    """
    slot_s: float = 120
    """How long a crosslink lasts in a dense fleet, if the hardware allows.

    A longer one has a lower rate, because the rate is set by the greatest distance between the two satellites.
    """
    sweeps: int = 4
    """How many times a dense fleet's crosslink slots are reassigned, alternately forward and backward in time."""
    fading_slots: float = 3
    """In a dense fleet's crosslink scoring, the value of information decays to 1/e in this many slots: see `slots.py`.
    """
    tile_pieces: float = 4
    """A dense fleet's crosslink scoring assumes that a tile is this many pieces, to estimate its time on a link."""
    pass_s: float = 120
    """How long a satellite gets a station's antenna at a time. It keeps the antenna longer if no other needs it."""
    shortest_pass_s: float = 60
    crowded: float = 2
    """A dense fleet's station has bookable antennas if this many satellites for each antenna are usually in sight."""
    relay_s: float = 50
    """The assumed delay of relaying over one crosslink, when a dense fleet's antennas go to those who waited longest.

    A satellite counts as having had a pass this long before the last pass of any satellite that it links with.
    """
    work_share: float = 0.25
    """Where batteries limit the crosslinks, they leave energy for each processor to run this share of the time."""
