"""One run of the swarm over all its families of seeds."""

from random import Random

from tests.swarm import seeds

FAMILY_SIZE = 1_000_000
MILLIONS = {0: 12, 1: 1, 2: 6, 3: 1, 4: 2}
"""The weights of five millions that are divided as the first five are. Overloads cost most, so they are rare."""
FIVE_MILLIONS = (
    0,
    seeds.FIRST_VARIED,
    *seeds.GROUND_SEEDS[:: 5 * FAMILY_SIZE],
    *seeds.FLIGHT_SEEDS[:: 5 * FAMILY_SIZE],
)
WEIGHTS = {
    **{first + n * FAMILY_SIZE: weight for first in FIVE_MILLIONS for n, weight in MILLIONS.items()},
    **dict.fromkeys(seeds.HARD_SEEDS[::FAMILY_SIZE], 2),
    seeds.WEATHER_SEEDS[0]: 10,
    seeds.ORBIT_SEEDS[0]: 4,
    seeds.ROSTER_SEEDS[0]: 4,
    seeds.EXCHANGE_SEEDS[0]: 4,
}
"""How often each family is played, by its first seed."""
ADDITIONS = {
    seeds.FIRST_GROWN: 0.1,
    seeds.FIRST_SHARING: 0.15,
    seeds.FIRST_SHARDED: 0.25,
    seeds.FIRST_LAGGING: 0.1,
    seeds.FIRST_REMOVING: 0.1,
    seeds.FIRST_DENYING: 0.1,
    seeds.FIRST_UNEVEN: 0.1,
    seeds.FIRST_PREVIEWING: 0.2,
    seeds.FIRST_READING: 0.3,
    seeds.FIRST_POOLING: 0.3,
    seeds.FIRST_THRONGING: 0.05,
    seeds.FIRST_ANNOUNCING: 0.2,
}
"""What can be added to any seed, and the share of seeds that get it."""


def of_any_family(number: int) -> int:
    """Return the seed with this number in a family that is drawn for it, with additions that are drawn too."""
    rng = Random(f"{number} family")
    (first,) = rng.choices(list(WEIGHTS), list(WEIGHTS.values()))
    added = sum(addition for addition, share in ADDITIONS.items() if rng.random() < share)
    return first + added + number % FAMILY_SIZE
