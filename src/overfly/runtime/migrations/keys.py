"""Supplies the keys for signing outputs, which the bundles of formats 1 and 2 lack.

They follow from the token and from the key of a control site. So a host with a control site has all that it takes, and
only a cluster with other hosts too needs new bundles.
"""

from contextlib import suppress

from msgspec.structs import replace

from overfly.dtn.proofs import Warrantor
from overfly.model.errors import InputError
from overfly.model.ports import MakerKeys
from overfly.runtime.layout import Deployment
from overfly.security.trust import read_control_bundle_key, read_maker_keys, sealing_key


def maker_keys(deployment: Deployment, node: str) -> MakerKeys:
    """Return a node's keys for outputs. Raise `InputError` if its bundle neither has nor implies them."""
    try:
        return replace(read_maker_keys(deployment.credentials / f"{node}.key"), endorsed=deployment.endorsed)
    except InputError:
        for site in deployment.fleet.sites if deployment.secret else ():
            with suppress(OSError, ValueError):
                if signing_key := read_control_bundle_key(deployment.credentials / f"{site}.key"):
                    return Warrantor(sealing_key(deployment.secret), signing_key).keys_for(node)
        raise
