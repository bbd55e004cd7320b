"""The calls that delete a product, and that say when products and jobs expire."""

from overfly.client.bodies import body_of
from overfly.client.connection import Connection, decoded
from overfly.client.jobs import job_path
from overfly.model.inputs.fields import convert
from overfly.model.jobs.expiry import ExpiryChange, ExpiryStatus
from overfly.model.jobs.job import JobRecord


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
        # Unchecked, a number that is not finite would be written as null, which means for ever.
        fields = {"products_days": products_days, "jobs_days": jobs_days, "dry_run": dry_run}
        body = body_of(convert(fields, ExpiryChange, "expiry"))
        return decoded(ExpiryStatus, self._change("PUT", "/v1/expiry", body=body))
