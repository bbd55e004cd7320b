"""Answers clients' calls about previews, at any control site. Only those who may fetch a job's product get them."""

from dataclasses import dataclass

from overfly.ground.network.calls import UNSURE, Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import FetchPreview, ListPreviews
from overfly.ground.previews.keeper import PreviewKeeper
from overfly.ground.previews.places import COPIES, sites_to_ask
from overfly.ground.service.entry_points import answered
from overfly.ground.service.jobs import JobService
from overfly.model import codec
from overfly.model.calls.principal import Principal
from overfly.model.errors import Unavailable
from overfly.model.jobs.job import Answer, JobRecord
from overfly.model.messaging.previews import Picture, PreviewInfo, Previews
from overfly.model.timeouts import CALL_WALL_S

_GONE = (
    "the previews are gone for good, since the job was cancelled, or its product was deleted or has expired"
)


@dataclass(eq=False)
class PreviewService:
    _site: str
    _membership: Membership
    _calls: Calls
    _jobs: JobService
    _keeper: PreviewKeeper

    @answered
    async def listed(self, key: str, who: Principal) -> Previews | Answer:
        if isinstance(job := await self._allowed(key, who), Answer):
            return job
        latest = {info.step: info for info, _ in await self._found(job, None)}
        # The previews may have gone while the sites were asked.
        if not latest and isinstance(refusal := await self._allowed(key, who), Answer):
            return refusal
        return Previews(tuple(sorted(latest.values(), key=lambda info: (info.captured_s, info.step))))

    @answered
    async def picture(self, key: str, step: str, who: Principal) -> Picture | Answer:
        """Return the picture of the latest attempt of a capture."""
        if isinstance(job := await self._allowed(key, who), Answer):
            return job
        if not (found := await self._found(job, step)):
            # The previews may have gone while the sites were asked.
            if isinstance(refusal := await self._allowed(key, who), Answer):
                return refusal
            return Answer(
                404, reason=f"the job has no preview of a step {step[:64]!r} just now; see its list"
            )
        if (site := found[-1][1]) == self._site:
            return self._keeper.shelf.picture(job.job_id, step) or UNSURE
        answer = await self._calls.ask(site, CALL_WALL_S, FetchPreview, job.job_id, step)
        return codec.decode(answer.body, Picture) if answer.body else UNSURE

    async def _allowed(self, key: str, who: Principal) -> JobRecord | Answer:
        if (record := (answer := await self._jobs.product(key, who)).record) is None:
            return answer
        return Answer(410, record, _GONE) if await self._keeper.are_gone(record) else record

    async def _found(self, job: JobRecord, step: str | None) -> list[tuple[PreviewInfo, str]]:
        """Return the previews that the sites keep, each with its site. Later attempts come later, as does this site."""
        here = self._keeper.shelf.listed(job.job_id, step)  # They may go while a site is slow to answer.
        sites = [site for site in sites_to_ask(self._membership, job) if site != self._site]
        asked = [self._calls.ask(site, CALL_WALL_S, ListPreviews, job.job_id, step) for site in sites]
        bodies = [(await answer).body for answer in asked]
        if bodies.count(None) >= COPIES:
            raise Unavailable("all the sites that have a preview may be among those that have not answered")
        found = [
            (info, site)
            for site, body in zip(sites, bodies, strict=True)
            if body is not None
            for info in codec.decode(body, list[PreviewInfo])
        ]
        found += ((info, self._site) for info in here)
        return sorted(found, key=lambda it: it[0].attempt)
