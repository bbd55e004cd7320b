"""The guard times that a plan leaves: those of the fleet file, or longer ones on hosts that run late.

A host's delays are in wall time, so a fast clock makes them outgrow any fixed guard. A piece that is seconds late then
misses a contact, and the repair breaks in the same way. One host slows its clock instead, but a cluster cannot. So each
guard grows with the *lag* that a cluster's satellites have measured, and is back at its setting once that has passed.
"""

from typing import NamedTuple

from overfly.model.fleets.fleet import Fleet


class Guards(NamedTuple):
    """Each is as the setting of that name."""

    open_s: float
    close_s: float
    hop_s: float
    step_s: float
    access_s: float
    command_s: float


def guards_for(fleet: Fleet, lag_s: float) -> Guards:
    settings, shares = fleet.settings, fleet.policy.lag
    return Guards(
        max(settings.open_guard_s, shares.opening * lag_s),
        max(settings.close_guard_s, shares.closing * lag_s),
        max(settings.hop_guard_s, shares.hop * lag_s),
        max(settings.step_guard_s, shares.step * lag_s),
        max(settings.access_guard_s, shares.opening * lag_s),
        settings.command_guard_s + shares.opening * lag_s,
    )


def fits_every_contact(fleet: Fleet, lag_s: float) -> bool:
    """Return whether a piece crosses even the poorest contact within the guards for `lag_s`."""
    guards = guards_for(fleet, lag_s)
    return guards.open_s + guards.close_s <= fleet.margin_s
