"""Options that several commands share."""

import math
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any

import typer

from overfly.model.errors import InputError


def positive(value: float) -> float:
    if not 0 < value < math.inf:
        raise typer.BadParameter("give a number above 0")
    return value


_UNITS_S = {"d": 86_400, "h": 3600, "m": 60, "min": 60, "s": 1}


def seconds_in(text: str | float) -> float:
    """Return the seconds in a duration such as `6h`. A plain number is seconds."""
    number = str(text).rstrip("dhmins")
    with suppress(ValueError, KeyError):
        if 0 <= (seconds := float(number) * _UNITS_S[str(text).removeprefix(number) or "s"]) < math.inf:
            return seconds
    raise typer.BadParameter("give a duration such as 90s, 45m, 6h or 2d")


def duration(about: str, **more: Any) -> Any:
    return typer.Option(parser=seconds_in, metavar="DURATION", help=about, **more)


FleetFile = Annotated[Path, typer.Option("--fleet", help="The fleet file, such as examples/kestrel.toml.")]
Speed = Annotated[float, typer.Option(callback=positive, help="Mission seconds per second of wall time.")]
Seed = Annotated[int, typer.Option(help="The random seed. The same seed gives the same result.")]
AsJson = Annotated[bool, typer.Option("--json", help="Print the result as JSON, for scripts.")]


Start = Annotated[str, typer.Option("--from", help="A mission time in seconds, or +SECONDS from now.")]


def start_in(start: str) -> float:
    """Return the number in a `Start`. The caller adds the present time if it begins with a plus."""
    try:
        from_s = float(start)
    except ValueError:
        from_s = math.nan
    if not math.isfinite(from_s):
        raise InputError(
            f"--from: {start!r} is not a time; give mission seconds, or +600 for ten minutes from now"
        )
    return from_s


def _range(about: str) -> Any:
    return typer.Option(metavar="LOW HIGH", help=about, rich_help_panel="How the world varies")


StepTime = Annotated[
    tuple[float, float] | None, _range("Each processing step takes its time by such a factor.")
]
OutputSize = Annotated[
    tuple[float, float] | None, _range("Each processing step yields its size by such a factor.")
]
LinkRate = Annotated[tuple[float, float] | None, _range("Each contact carries such a share of its rate.")]


def given_ranges(step_time: StepTime, output_size: OutputSize, link_rate: LinkRate) -> dict[str, object]:
    """Return the ranges of variation that were given, by their names in a fault file."""
    ranges = {"step_time": step_time, "output_size": output_size, "link_rate": link_rate}
    return {name: list(bounds) for name, bounds in ranges.items() if bounds}
