"""Passes that a station's owner has denied."""

from overfly.model.codec import Extensible

MAX_DENIALS = 1000


class Denial(Extensible, frozen=True):
    """Denies the whole of each pass over `station` that overlaps this time: those of `satellite`, or else all."""

    station: str
    from_s: float
    until_s: float
    satellite: str | None = None
    at_s: float = 0.0
    """When it was made. What had been sent by then is not lost."""
    is_withdrawn: bool = False
    """If so, this is what is left of it: the passes that its station had dropped before it could hear."""

    def for_log(self) -> tuple[str, float, float, str | None, float]:
        return self.station, self.from_s, self.until_s, self.satellite, self.at_s

    def stands(self, now_s: float) -> bool:
        return now_s < self.until_s and not self.is_withdrawn

    def covers(self, satellite: str, station: str, start_s: float, end_s: float) -> bool:
        is_named = station == self.station and self.satellite in (None, satellite)
        return is_named and self.from_s < end_s and start_s < self.until_s
