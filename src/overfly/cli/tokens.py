"""Commands with which an operator gives out and takes back tokens, while the fleet runs."""

from typing import Annotated

import msgspec
import typer

from overfly.cli.jobs import Data, Token, Urls, connect
from overfly.cli.options import AsJson
from overfly.model.errors import InputError
from overfly.model.principal import Principal, Quota, QuotaChange

Name = Annotated[str, typer.Argument(help="Whose token it is. Jobs belong to this name.")]
Jobs = Annotated[
    int | None,
    typer.Option(min=0, help=f"The most jobs that may be under way. A new token gets {Quota().jobs}."),
]
CaptureGb = Annotated[
    int | None,
    typer.Option(
        min=0, help=f"The most GB that those jobs may capture. A new token gets {Quota().capture_gb}."
    ),
]


def add(
    name: Name,
    operator: Annotated[bool, typer.Option("--operator", help="May touch all jobs and tokens.")] = False,
    jobs: Jobs = None,
    capture_gb: CaptureGb = None,
    data: Data = None,
    urls: Urls = None,
    token: Token = None,
    as_json: AsJson = False,
) -> None:
    """Make an analyst's token and print it. It cannot be shown again."""
    from overfly.cli.display import print_json

    change = QuotaChange(jobs, capture_gb)
    if operator and change != QuotaChange():
        raise InputError("an operator's token has no quota; leave out --operator, or --jobs and --capture-gb")
    holder = (
        Principal(name, "operator") if operator else Principal(name, "analyst", change.applied_to(Quota()))
    )
    with connect(data, urls, token) as client:
        made = client.add_token(holder)
    if as_json:
        print_json(msgspec.to_builtins(holder) | {"token": made})
    else:
        print(made)


def list_tokens(data: Data = None, urls: Urls = None, token: Token = None, as_json: AsJson = False) -> None:
    """Say who has a token, and with what quota."""
    from overfly.cli.display import print_json

    with connect(data, urls, token) as client:
        holders = client.token_holders()
    if as_json:
        print_json({holder.name: msgspec.to_builtins(holder) for holder in holders})
    else:
        print("".join(f"{_line(holder)}\n" for holder in holders), end="")


def quota(
    name: Name,
    jobs: Jobs = None,
    capture_gb: CaptureGb = None,
    data: Data = None,
    urls: Urls = None,
    token: Token = None,
    as_json: AsJson = False,
) -> None:
    """Change an analyst's quota. Jobs that are under way go on."""
    from overfly.cli.display import print_json

    if jobs is None and capture_gb is None:
        raise InputError("give --jobs, --capture-gb or both; `overfly token list` shows the quotas")
    with connect(data, urls, token) as client:
        holder = client.change_quota(name, QuotaChange(jobs, capture_gb))
    if as_json:
        print_json(msgspec.to_builtins(holder))
    else:
        print(_line(holder))


def _line(holder: Principal) -> str:
    limits = holder.quota
    words = f"{limits.jobs:,} jobs and {limits.capture_gb:,} GB under way" if limits else "no quota"
    return f"{holder.role:9} {holder.name:16} {words}"


def revoke(
    name: Name, data: Data = None, urls: Urls = None, token: Token = None, as_json: AsJson = False
) -> None:
    """Take a token back. Its jobs go on, and a new token of that name will own them."""
    from overfly.cli.display import print_json

    with connect(data, urls, token) as client:
        client.revoke_token(name)
    if as_json:
        print_json({"name": name})
    else:
        print(f"The token of {name} is revoked.")
