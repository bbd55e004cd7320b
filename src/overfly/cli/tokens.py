"""Commands with which an operator gives out and takes back tokens, while the fleet runs."""

from typing import Annotated

import typer

from overfly.cli.jobs import Data, Token, Urls, connect
from overfly.cli.options import AsJson

Name = Annotated[str, typer.Argument(help="Whose token it is. Jobs belong to this name.")]


def add(
    name: Name,
    operator: Annotated[bool, typer.Option("--operator", help="May touch all jobs and tokens.")] = False,
    data: Data = None,
    urls: Urls = None,
    token: Token = None,
    as_json: AsJson = False,
) -> None:
    """Make an analyst's token and print it. It cannot be shown again."""
    from overfly.cli.display import print_json
    from overfly.model.principal import Principal

    holder = Principal(name, "operator" if operator else "analyst")
    with connect(data, urls, token) as client:
        made = client.add_token(holder)
    if as_json:
        print_json({"name": name, "role": holder.role, "token": made})
    else:
        print(made)


def list_tokens(data: Data = None, urls: Urls = None, token: Token = None, as_json: AsJson = False) -> None:
    """Say who has a token."""
    from overfly.cli.display import print_json

    with connect(data, urls, token) as client:
        roles = {holder.name: holder.role for holder in client.token_holders()}
    if as_json:
        print_json(roles)
    else:
        print("".join(f"{role:9} {name}\n" for name, role in roles.items()), end="")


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
