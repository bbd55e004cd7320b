"""Commands with which an operator gives out and takes back tokens, while the fleet runs."""

from typing import Annotated

import msgspec
import typer

from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson
from overfly.cli.output import show
from overfly.model.calls.principal import DEFAULT_QUOTA, Principal, QuotaChange, Role
from overfly.model.errors import InputError

Name = Annotated[str, typer.Argument(help="Whose token it is. Jobs belong to this name.")]
Jobs = Annotated[
    int | None,
    typer.Option(min=0, help=f"The most jobs that may be under way. A new token gets {DEFAULT_QUOTA.jobs}."),
]
CaptureGb = Annotated[
    int | None,
    typer.Option(
        min=0,
        help="The most GB that those jobs may capture, or make of that. A new token gets a fair share.",
    ),
]


def add(
    address: FleetAddress,
    name: Name,
    operator: Annotated[
        bool, typer.Option("--operator", help="Allow access to all jobs and tokens.")
    ] = False,
    observer: Annotated[
        bool,
        typer.Option("--observer", help="Allow only watching the fleet and its jobs, as Prometheus does."),
    ] = False,
    team: Annotated[
        str | None,
        typer.Option(help="Share jobs, products, orders and one quota with the others in this team."),
    ] = None,
    jobs: Jobs = None,
    capture_gb: CaptureGb = None,
    as_json: AsJson = False,
) -> None:
    """Make a token, by default an analyst's, and print it. It cannot be shown again."""

    change = QuotaChange(jobs, capture_gb)
    if operator and observer:
        raise InputError("a token has one role; leave out --operator or --observer")
    role: Role = "operator" if operator else "observer" if observer else "analyst"
    if role != "analyst" and change != QuotaChange():
        raise InputError(f"an {role}'s token has no quota; leave out --{role}, or --jobs and --capture-gb")
    if role != "analyst" and team is not None:
        raise InputError(f"an {role} is in no team; leave out --{role} or --team")
    its_quota = change.applied_to(DEFAULT_QUOTA) if role == "analyst" else None
    holder = Principal(name, role, its_quota, msgspec.UNSET if team is None else team)
    with address.connect() as client:
        made = client.add_token(holder)
    show(msgspec.to_builtins(holder) | {"token": made}, made, as_json)


def list_tokens(address: FleetAddress, as_json: AsJson = False) -> None:
    """List who has a token, and with what quota."""

    with address.connect() as client:
        holders = client.token_holders()
    show({holder.name: holder for holder in holders}, "\n".join(map(_line, holders)), as_json)


def quota(
    address: FleetAddress,
    name: Name,
    jobs: Jobs = None,
    capture_gb: CaptureGb = None,
    as_json: AsJson = False,
) -> None:
    """Change an analyst's quota. Jobs that are under way keep running."""

    if jobs is None and capture_gb is None:
        raise InputError("give --jobs, --capture-gb or both; `overfly token list` shows the quotas")
    with address.connect() as client:
        holder = client.change_quota(name, QuotaChange(jobs, capture_gb))
    show(holder, _line(holder), as_json)


def _line(holder: Principal) -> str:
    words = f"{holder.quota} under way" if holder.quota else "no quota"
    return f"{holder.role:9} {holder.name:16} {words}" + (
        f", shared by {holder.owner}" if holder.team else ""
    )


def revoke(address: FleetAddress, name: Name, as_json: AsJson = False) -> None:
    """Revoke a token. Its jobs keep running, and a new token with the same name will own them."""

    with address.connect() as client:
        client.revoke_token(name)
    show({"name": name}, f"The token of {name} is revoked.", as_json)
