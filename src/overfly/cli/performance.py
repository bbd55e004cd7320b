"""The command with which an operator compares the fleet file's figures with what the fleet really does."""

from collections.abc import Sequence

from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson
from overfly.cli.output import show
from overfly.model.operations.performance import Comparison


def performance(address: FleetAddress, as_json: AsJson = False) -> None:
    """Compare the declared speed and output of each op, and the rate of each kind of link, with what is observed."""
    with address.connect() as client:
        figures = client.performance()
    show(figures, _table(figures), as_json)


def _table(figures: Sequence[Comparison]) -> str:
    width = max(len(figure.key) for figure in figures)
    lines = [f"{'FIGURE':<{width}}  DECLARED  OBSERVED  SPREAD   SAMPLES"]
    for figure in figures:
        observed, spread = (
            (f"{figure.observed:.4g}", f"{figure.spread:.1%}") if figure.samples else ("-", "-")
        )
        numbers = f"{figure.declared:>8.4g}  {observed:>8}  {spread:>6}  {figure.samples:>8,}"
        lines.append(f"{figure.key:<{width}}  {numbers}{'  drifted' if figure.has_drifted else ''}")
    return "\n".join(lines)
