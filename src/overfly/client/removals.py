"""The calls that delete a product, and that say when products and jobs expire."""

import json

from overfly.client.connection import Connection, decoded
from overfly.client.jobs import job_path
from overfly.model.expiry import ExpiryStatus
from overfly.model.job import JobRecord


class RemovalCalls(Connection):
    def delete_product(self, key: str) -> JobRecord:
        """Delete a product of your own for good. Its job keeps its record and its key."""
        return self._ask(JobRecord, "DELETE", f"{job_path(key)}/product")

    def expiry(self) -> ExpiryStatus:
        """Return for how long products and jobs are kept, and what has expired so far. An analyst may not."""
        return self._ask(ExpiryStatus, "GET", "/v1/expiry")

    def set_expiry(
        self, products_days: float | None = None, jobs_days: float | None = None, *, dry_run: bool = False
    ) -> ExpiryStatus:
        """Keep products and jobs for so many mission days after each job's end. None is for ever."""
        # msgspec would write a number that is not finite as null, which means for ever.
        body = json.dumps({"products_days": products_days, "jobs_days": jobs_days, "dry_run": dry_run})
        return decoded(ExpiryStatus, self._change("PUT", "/v1/expiry", body=body.encode()))
