"""The satellites' latest reports of their charge, which commands bring back to them."""


class Charges:
    def __init__(self) -> None:
        self._reports: dict[str, dict[float, tuple[float, float]]] = {}
        """Each satellite's last report of its charge, by the start after which it was made."""

    def add(self, satellite: str, boot_s: float, at_s: float, charge_wh: float) -> bool:
        """Keep a report to send back. One from before the latest start stays, since a plan may just have used it.

        Return whether it is the first after a new start, and there is one from before.
        """
        reports = self._reports.get(satellite, {})
        has_restarted = boot_s > max(reports, default=boot_s)
        reports[boot_s] = max(reports.get(boot_s, (at_s, charge_wh)), (at_s, charge_wh))
        self._reports[satellite] = dict(sorted(reports.items())[-2:])
        return has_restarted

    def of(self, satellite: str) -> tuple[tuple[float, float], ...]:
        return tuple(self._reports.get(satellite, {}).values())
