"""Says which sites keep previews, and sends each that comes down to two of them.

The leader's loop is what limits ground control, so the leader is sent no previews as long as two other sites are up.
It is asked only about the jobs of which it may still have some.
"""

from overfly.ground.network import messages as msg
from overfly.ground.network.membership import Membership
from overfly.model import codec
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.jobs.job import JobRecord
from overfly.model.messaging.previews import Preview, check_preview
from overfly.model.messaging.vetting import Implausible
from overfly.model.ports import StationHost

COPIES = 2


def sites_to_keep(membership: Membership, job: str) -> list[str]:
    return sorted(membership.product_sites(job), key=lambda site: site == membership.leader)[:COPIES]


def sites_to_ask(membership: Membership, record: JobRecord) -> list[str]:
    is_spared = membership.lead is not None and membership.lead.previewed_s < record.submitted_s
    return [site for site in membership.live_product_sites() if not (is_spared and site == membership.leader)]


def pass_on_preview(host: StationHost, membership: Membership, satellite: str, body: bytes) -> None:
    """Send a preview that has come from `satellite` to the sites, which check its signature."""
    try:
        check_preview(preview := codec.decode(body, Preview))
    except (Implausible, *UNDECODABLE) as error:
        return host.reject("preview", satellite, str(error))
    encoded = msg.encode(msg.KeepPreview(preview))
    for site in sites_to_keep(membership, preview.output.job):
        host.tell(site, encoded)
