"""Options that several commands share."""

import math
from pathlib import Path
from typing import Annotated

import typer


def positive(value: float) -> float:
    if not 0 < value < math.inf:
        raise typer.BadParameter("give a number above 0")
    return value


FleetFile = Annotated[Path, typer.Option("--fleet", help="The fleet file, such as examples/kestrel.toml.")]
Speed = Annotated[float, typer.Option(callback=positive, help="Mission seconds per second of wall time.")]
Seed = Annotated[int, typer.Option(help="The random seed. The same seed gives the same result.")]
AsJson = Annotated[bool, typer.Option("--json", help="Print the result as JSON, for scripts.")]
