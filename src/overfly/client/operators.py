"""The calls for operators and observers."""

import json
import math
from collections.abc import Iterator, Mapping, Sequence
from fnmatch import fnmatchcase
from functools import cached_property
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from overfly.client.bodies import body_of
from overfly.client.connection import AnyPath, Confirming, decoded, query_string, segment_of
from overfly.client.jobs import JobCalls
from overfly.imaging.named_files import named_files
from overfly.model.calls.audit_log import MAX_PER_PAGE, AnyEntry, TrailPage, TrailQuery
from overfly.model.calls.backup import ArchiveDigest, BackupTaken, SavedJob, Snapshot
from overfly.model.calls.principal import Principal, QuotaChange
from overfly.model.errors import (
    InputError,
)
from overfly.model.fleets.almanac import OrbitsChanged
from overfly.model.fleets.fleet import Place
from overfly.model.fleets.new_orbits import FleetVersions, NewOrbits
from overfly.model.inputs.decoding import read_text
from overfly.model.operations.cloud_forecast import ForecastStatus
from overfly.model.operations.incident import Incidents
from overfly.model.operations.logbook import Extract
from overfly.model.operations.outage import PlannedOutage, PlannedOutages
from overfly.model.operations.pause import AdmissionStatus
from overfly.model.operations.performance import Comparison
from overfly.model.operations.status import FleetStatus

_WHOLE_TRAIL = TrailQuery(limit=MAX_PER_PAGE)


class _Caller(msgspec.Struct):
    role: str


class OperatorCalls(JobCalls):
    @cached_property
    def sees_all(self) -> bool:
        """Whether the token is an operator's or an observer's."""
        return self._ask(_Caller, "GET", "/v1/fleet").role != "analyst"

    def add_token(self, holder: Principal) -> str:
        """Make a token and return it. Only an operator may manage tokens."""
        return str(self._change("POST", "/v1/tokens", body=body_of(holder)).json()["token"])

    def add_tokens(self, holders: Sequence[Principal]) -> dict[str, str]:
        """Make up to a thousand tokens, all or none, and return them by their holders' names."""
        return decoded(dict[str, str], self._change("POST", "/v1/tokens", "/batch", body_of(holders)))

    def token_holders(self) -> list[Principal]:
        return self._ask(list[Principal], "GET", "/v1/tokens")

    def change_quota(self, name: str, change: QuotaChange) -> Principal:
        return decoded(
            Principal,
            self._change("PATCH", "/v1/tokens", f"/{segment_of(name)}/quota", body_of(change)),
        )

    def revoke_token(self, name: str) -> None:
        """Revoke a token. Raises `NotFound` if nobody of that name had one."""
        self._delete(
            "/v1/tokens",
            f"/{segment_of(name)}",
            list[Principal],
            lambda holders: any(it.name == name for it in holders),
        )

    def trail(self, query: TrailQuery = _WHOLE_TRAIL) -> Iterator[AnyEntry]:
        """Yield the matching entries of the audit trail, newest first, through all pages. This is for operators."""
        while True:
            page = self._ask(TrailPage, "GET", f"/v1/trail?{query_string(**asdict(query))}")
            yield from page.entries
            if page.next is None:
                return
            query = replace(query, after=page.next)

    def incidents(self, *, node: str | None = None, job: str | None = None, limit: int = 50) -> Incidents:
        """Return the latest incidents, or those about `node` or that set back `job`. An analyst may not."""
        return self._ask(Incidents, "GET", f"/v1/incidents?{query_string(node=node, job=job, limit=limit)}")

    def fleet_status(self) -> FleetStatus:
        """Return the hosts, the sites' readiness, the refusals and the use of resources. An analyst may not."""
        return self._ask(FleetStatus, "GET", "/v1/fleet/status")

    def logbook(self, span_s: float, until_s: float | None = None, *, outages: bool = False) -> Extract:
        """Return the refusals and the use of resources in a span, which by default ends now. An analyst may not."""
        query = query_string(span_s=span_s, until_s=until_s, outages="true" if outages else None)
        return self._ask(Extract, "GET", f"/v1/fleet/logbook?{query}")

    def performance(self) -> list[Comparison]:
        """Return the declared and the observed figures of each op and kind of link. An analyst may not."""
        return self._ask(list[Comparison], "GET", "/v1/fleet/performance")

    def fleet_versions(self) -> FleetVersions:
        """Return the versions of the fleet after the first. An analyst may not."""
        return self._ask(FleetVersions, "GET", "/v1/orbits")

    def update_orbits(
        self, file: AnyPath, from_s: float | None = None, *, dry_run: bool = False, may_wait: bool = False
    ) -> OrbitsChanged:
        """Give the fleet the orbits in a file of TLEs, OMMs or OEMs, or in a fleet file, whose name ends in `.toml`.

        With `may_wait`, the orbits are true already, and wait until `from_s` only so that the satellites hear first.
        """
        if Path(file).suffix.lower() == ".toml":
            return self.change_fleet(file, from_s, dry_run=dry_run, may_wait=may_wait)
        return self._hand_in(NewOrbits(read_text(Path(file)), None, from_s, dry_run, may_wait=may_wait))

    def change_fleet(
        self,
        file: AnyPath,
        from_s: float | None = None,
        *,
        dry_run: bool = False,
        may_wait: bool = False,
        places: Mapping[str, Place] = {},
        give_up: Sequence[str] = (),
    ) -> OrbitsChanged:
        """Hand in a whole new fleet file. In a cluster, `places` has the address and first port of each new node.

        The leaving nodes in `give_up` retire without being drained, and whatever only they hold is lost.
        """
        from overfly.model.fleets.fleet_file import load_fleet, texts_of

        fleet, elements = texts_of(Path(file))
        return self._hand_in(
            NewOrbits(
                elements,
                fleet,
                from_s,
                dry_run,
                places=dict(places),
                may_wait=may_wait,
                give_up=tuple(give_up),
                checksums=named_files(load_fleet(Path(file))),
            )
        )

    def _hand_in(self, change: NewOrbits) -> OrbitsChanged:
        return decoded(OrbitsChanged, self._change("POST", "/v1/orbits", body=body_of(change)))

    def forecast(self) -> ForecastStatus:
        """Return which cloud forecast holds. An analyst may not."""
        return self._ask(ForecastStatus, "GET", "/v1/forecast")

    def update_forecast(self, file: AnyPath) -> ForecastStatus:
        """Replace the fleet's forecast with the total cloud cover in a GRIB file of any size."""
        from overfly.weather.grib import read_forecast_file  # loads GDAL

        if not (path := Path(file).absolute()).is_file():
            raise InputError(f"{file}: is no file; name a GRIB file")
        forecast = read_forecast_file(str(path), f"{file}:", self.epoch, self.outages().now_s)
        return decoded(ForecastStatus, self._change("PUT", "/v1/forecast", body=body_of(forecast)))

    def outages(self) -> PlannedOutages:
        """Return the planned outages that are not over yet. An analyst may not, and only an operator changes them."""
        return self._ask(PlannedOutages, "GET", "/v1/outages")

    def add_outage(self, outage: PlannedOutage) -> None:
        """Announce an outage. Its `node` may be a host, or a pattern such as `a-0*`."""
        self._change("POST", "/v1/outages", body=body_of(outage))

    def remove_outage(self, node: str, from_s: float | None = None) -> None:
        """Call off the outage of a node, a host or a pattern that starts at `from_s`, or all its outages."""
        if from_s is not None and not math.isfinite(from_s):
            raise InputError(f"from_s: no outage starts at {from_s}; give its start, or none to call off all")

        def is_in(planned: PlannedOutages) -> bool:
            out = {it.node for it in planned.outages if from_s in (None, it.from_s)}
            if not out or any(fnmatchcase(name, node) for name in out):
                return bool(out)
            hosts = (host for host in self.fleet_status().hosts if host.name == node.removeprefix("host:"))
            return any(out.intersection(host.nodes) for host in hosts)

        self._delete("/v1/outages", f"?{query_string(node=node, from_s=from_s)}", PlannedOutages, is_in)

    def admission(self) -> AdmissionStatus:
        """Return whether admission is paused, and by whom and why. An analyst learns that from a refusal."""
        return self._ask(AdmissionStatus, "GET", "/v1/admission")

    def pause_admission(self, reason: str) -> AdmissionStatus:
        """Have the fleet refuse every new job with `reason`. No job is admitted after this returns."""
        return decoded(
            AdmissionStatus,
            self._change("PUT", "/v1/admission", "/pause", json.dumps({"reason": reason}).encode()),
        )

    def resume_admission(self) -> AdmissionStatus:
        return decoded(AdmissionStatus, self._change("DELETE", "/v1/admission", "/pause"))

    def accept_loss(self) -> bool:
        """Let a fleet whose job records or archive are lost go on with what is left, and wait until it serves.

        Return False, and change nothing, if nothing is lost. This needs the fleet's first token.
        """
        confirms = Confirming()
        accepted = bool(self._call("POST", "/v1/records/accept-loss", confirms=confirms).json()["accepted"])
        self.token_holders()
        if accepted or not confirms.may_repeat:
            return accepted
        latest = next(self.trail(TrailQuery(action=("backup_taken", "restored", "loss_accepted"))), None)
        return latest is not None and latest.action == "loss_accepted"

    def snapshot(self) -> Snapshot:
        """Return a snapshot of the job records, for a backup. This needs an operator's token."""
        return self._ask(Snapshot, "GET", "/v1/backup")

    def segment(self, number: int) -> list[SavedJob]:
        """Return the jobs in one segment of the archive, for a backup. This needs an operator's token."""
        return self._ask(list[SavedJob], "GET", f"/v1/backup/segments/{number}")

    def archive_digest(self, count: int) -> str:
        """Return the digest of the archive's first `count` segments, for a backup. This needs an operator's token."""
        return self._ask(ArchiveDigest, "GET", f"/v1/backup/digests/{count}").sha256

    def note_backup(self, mission_s: float) -> None:
        """Tell the fleet that a backup of it at `mission_s` has been verified. This needs an operator's token."""
        self._call("POST", "/v1/backup/taken", body_of(BackupTaken(mission_s)))
