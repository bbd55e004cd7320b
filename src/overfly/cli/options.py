"""Options that several commands share."""

import math
from pathlib import Path
from typing import Annotated, Any

import typer


def positive(value: float) -> float:
    if not 0 < value < math.inf:
        raise typer.BadParameter("give a number above 0")
    return value


FleetFile = Annotated[Path, typer.Option("--fleet", help="The fleet file, such as examples/kestrel.toml.")]
Speed = Annotated[float, typer.Option(callback=positive, help="Mission seconds per second of wall time.")]
Seed = Annotated[int, typer.Option(help="The random seed. The same seed gives the same result.")]
AsJson = Annotated[bool, typer.Option("--json", help="Print the result as JSON, for scripts.")]


Start = Annotated[str, typer.Option("--from", help="A date, mission seconds, or a wait such as +1h.")]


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
