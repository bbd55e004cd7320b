"""Records the cloud forecast that an operator hands in, gives it to the planners, and has waiting looks chosen again.

A new leader has them chosen again too, since the last may not have finished.
"""

from contextlib import suppress

from overfly.ground.network.messages import SetForecast
from overfly.ground.records.schema import VERSION
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.booking.exchanges import Exchanges
from overfly.ground.term import Term
from overfly.model import codec
from overfly.model.calls.audit_log import AnyEntry
from overfly.model.errors import InputError
from overfly.model.events.fleet import ForecastGiven
from overfly.model.jobs.job import Answer
from overfly.model.operations.cloud_forecast import GivenForecast
from overfly.model.ports import Reads, SiteHost

_FORECAST = f"{VERSION}forecast"
"""With this prefix it is in every backup."""


async def read_forecast(records: Reads) -> GivenForecast | None:
    """Return the forecast that holds. A stored one that cannot be used counts as none."""
    if entry := await records.get(_FORECAST):
        with suppress(InputError):
            (given := codec.decode(entry.value, GivenForecast)).forecast.values()
            return given
    return None


class Forecasts:
    def __init__(self, host: SiteHost, term: Term, writer: FencedWriter, exchanges: Exchanges) -> None:
        self._host, self._term, self._writer, self._exchanges = host, term, writer, exchanges
        self._is_new = self._is_choosing = False
        """Whether a forecast has come since the looks last began to be chosen again, and whether that goes on."""

    async def recover(self, records: Reads) -> None:
        if given := await read_forecast(records):
            self._host.planners.foresee(given.forecast)
            self._is_new = True

    def begin(self) -> None:
        if self._is_new and not self._is_choosing:
            self._is_choosing = True
            self._term.spawn(self._choose_looks)

    async def _choose_looks(self) -> None:
        while self._is_new:
            self._is_new = False
            await self._exchanges.choose_looks_again()
        self._is_choosing = False

    async def change(self, asked: SetForecast, also: dict[str, bytes]) -> Answer:
        """Replace the forecast, in one write with `also`."""
        given = GivenForecast(self._host.now(), asked.by, asked.forecast)
        act = AnyEntry(given.at_s, asked.by, "forecast_given")
        await self._writer.change_settings([act], also | {_FORECAST: codec.encode(given)}, ())
        self._host.log(ForecastGiven(asked.by, until_s=asked.forecast.times_s[-1]))
        self._host.planners.foresee(given.forecast)
        self._is_new = True
        self.begin()
        return Answer(200)
