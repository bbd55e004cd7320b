"""A preview: a small picture of one capture, which comes down ahead of its job's product.

It has no custody and may be lost. It is provisional, since a later attempt may take the place of its capture.
"""

from msgspec import Struct

from overfly.model.codec import Extensible, encode_sorted
from overfly.model.jobs.plan import Output
from overfly.model.messaging import vetting
from overfly.model.messaging.bundles import Proof

SIZE_SHARE = 0.001
"""A preview's modelled size, as a share of its capture's."""
MOST_PIXELS = 512 * 512
"""About the most pixels that a preview really has, so that making or drawing one holds up no node."""
COLOURS = 3

Box = tuple[float, float, float, float]
"""West, south, east and north. Across the antimeridian, the west is the greater."""


class Picture(Extensible, frozen=True, array_like=True):
    """An image that is north-up, and fills `bbox`."""

    bbox: Box
    width: int
    height: int
    pixels: bytes
    """Red, green and blue, row by row. A pixel without data is 0 in all."""


class Preview(Extensible, frozen=True, array_like=True):
    output: Output
    captured_s: float
    picture: Picture
    proof: Proof | None = None
    """Shows that it is from the satellite which ground control chose for the capture."""

    def signed_part(self) -> bytes:
        """It is listed field by field, so that a field which a later release adds leaves the signature valid."""
        picture = self.picture
        return encode_sorted((self.captured_s, picture.bbox, picture.width, picture.height, picture.pixels))


class PreviewInfo(Extensible, frozen=True):
    """What a client is told of a preview."""

    step: str
    attempt: int
    captured_s: float
    bbox: Box


class Previews(Struct, frozen=True):
    """The previews that a job has just now: that of the latest attempt of each capture, in the order of capture."""

    previews: tuple[PreviewInfo, ...]
    provisional: bool = True
    """Always true. A capture may be taken again, and the product is made from the later one."""


def check_preview(preview: Preview) -> None:
    """Raise `Implausible` unless a preview can be listed and drawn."""
    picture = preview.picture
    west, south, east, north = picture.bbox
    vetting.check_output(preview.output)
    vetting.check_times(preview.captured_s)
    vetting.require(all(abs(lon) <= 180 for lon in (west, east)), "it lies off the map")
    vetting.require(-90 <= south <= north <= 90, "it lies off the map")
    pixels = picture.width * picture.height
    vetting.require(picture.width > 0 and 0 < pixels <= 2 * MOST_PIXELS, "its size is out of range")
    vetting.require(len(picture.pixels) == COLOURS * pixels, "its pixels do not fill it")
