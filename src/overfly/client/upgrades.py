"""The calls that follow an upgrade of one host at a time."""

from collections.abc import Iterable

import msgspec

from overfly.client.connection import Connection
from overfly.model.releases import UpgradeEnd, UpgradeStatus


class UpgradeCalls(Connection):
    def upgrade_status(self) -> UpgradeStatus:
        """Return which release each host runs, and which one's behaviour the fleet has. An analyst may not."""
        return self._ask(UpgradeStatus, "GET", "/v1/upgrade")

    def finish_upgrade(self, without: Iterable[str]) -> UpgradeStatus:
        """Begin the new release's behaviour without these hosts, which must be down. That cannot be undone."""
        body = msgspec.json.encode(UpgradeEnd(tuple(without)))
        return self._ask(UpgradeStatus, "POST", "/v1/upgrade/finish", body)
