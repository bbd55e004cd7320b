"""Answers calls about when products and jobs expire, at any site and without the leader."""

from dataclasses import dataclass

from msgspec.structs import replace

from overfly.ground.network.tickets import IsWaiting, always_waiting
from overfly.ground.records.removals import Removals
from overfly.ground.service.entry_points import answered
from overfly.model.calls.preconditions import Precondition
from overfly.model.calls.principal import Principal
from overfly.model.errors import Outdated
from overfly.model.jobs.expiry import ExpiryChange, ExpiryStatus, Horizon
from overfly.model.jobs.job import Answer


@dataclass(eq=False)
class ExpiryService:
    _removals: Removals

    @answered
    async def status(self) -> ExpiryStatus:
        return await self._removals.status()

    @answered
    async def horizon(self, who: Principal) -> Horizon:
        return await self._removals.horizon_for(who)

    @answered
    async def change(
        self,
        change: ExpiryChange,
        who: Principal,
        is_waiting: IsWaiting = always_waiting,
        precondition: Precondition = None,
    ) -> ExpiryStatus | Answer:
        status = replace(await self._removals.status(), policy=change.policy())
        if change.dry_run:
            return replace(status, would_expire=await self._removals.would_expire(status.policy))
        try:
            await self._removals.set_policy(status.policy, who.signature, is_waiting, precondition)
        except Outdated as error:
            return Answer(412, reason=str(error))
        return status
