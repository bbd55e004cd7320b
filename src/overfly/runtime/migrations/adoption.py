"""`overfly cluster adopt`, the one step of an upgrade that needs a command.

A host's folder in format 1 names no cluster, and two clusters may be alike in all that it does say. Another cluster's
job records could replace this one's, so only an operator can say whose they are.
"""

from contextlib import ExitStack
from pathlib import Path

import msgspec
from msgspec.structs import replace

from overfly.model.errors import InputError
from overfly.runtime.cluster.credentials import HostBundle
from overfly.runtime.cluster.host import STATUS, host_folders, open_folder
from overfly.runtime.durable import write_with_spare
from overfly.runtime.node.site_folder import adopt_site


def adopt(bundle_folder: Path, data: Path) -> None:
    """Name a stopped host's folder as that of the bundle's cluster, unless anything shows that it is another's."""
    bundle, data = HostBundle.open(bundle_folder), data.absolute()
    folders = host_folders(data)
    if not folders.nodes.is_dir() and not (data / STATUS).exists():
        raise InputError(
            f"--data: {data} is not a host's folder; name the one that `overfly host` has refused"
        )
    with ExitStack() as held:
        left = open_folder(data, folders, bundle, held)
        if bundle.has_named_all:
            raise InputError(
                f"{data}: nothing is adopted after this cluster's restore, since all that was written since then names "
                "the cluster. If the host refuses it, it holds records from before, which would undo the restore; "
                "move the folder aside, and start on the restored one or on a new one"
            )
        for site in set(bundle.host.nodes) & set(bundle.fleet.sites):
            adopt_site(folders.node(site), bundle.owner)
        if left is not None:
            write_with_spare(data / STATUS, msgspec.json.encode(replace(left, cluster=bundle.id)) + b"\n")
