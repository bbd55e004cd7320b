"""The command that lists and fetches the previews of a job, or of an order in parts."""

import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import asdict

from overfly.cli.address import FleetAddress
from overfly.cli.jobs import Timeout
from overfly.cli.keys import Key, job_or_order
from overfly.cli.options import AsJson
from overfly.cli.output import show
from overfly.model.inputs.times import mission_text
from overfly.model.messaging.previews import PreviewInfo

if TYPE_CHECKING:
    from overfly.client import Client


def previews(
    address: FleetAddress,
    key: Key,
    out: Annotated[
        Path | None,
        typer.Option("--out", "-o", help="A folder for the pictures, as JOB.provisional/STEP.png."),
    ] = None,
    then_wait: Annotated[bool, typer.Option("--wait", help="Wait for the first, or for the end.")] = False,
    timeout: Timeout = None,
    as_json: AsJson = False,
) -> None:
    """List or fetch the small pictures of the captures, which come ahead of the product. They are provisional."""
    listed, lines = [], []
    with address.connect() as client:
        wait_s = (math.inf if then_wait else 0) if timeout is None else timeout
        for job, found in _by_job(client, key, wait_s).items():
            files = {} if out is None else client.download_previews(job, out)
            for info in found:
                file = str(files[info.step]) if info.step in files else None
                listed.append({"job": job, **asdict(info), "file": file})
                captured = mission_text(client.epoch, info.captured_s)
                lines.append(f"{job}  {info.step}  provisional, captured {captured}  {file or ''}".rstrip())
    text = "\n".join(lines) or f"{key} has no previews just now."
    show({"key": key, "provisional": True, "previews": listed}, text, as_json)


def _by_job(client: "Client", key: str, wait_s: float) -> dict[str, tuple[PreviewInfo, ...]]:
    def of_job() -> dict[str, tuple[PreviewInfo, ...]]:
        client.status(key)
        return {key: client.previews(key, wait_s=wait_s)}

    return job_or_order(client, key, of_job, lambda _: client.order_previews(key, wait_s=wait_s))
