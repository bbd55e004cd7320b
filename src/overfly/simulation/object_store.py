"""An object store in memory, which all the control sites share, and which can be taken out of service."""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from typing import TypeVar

from overfly.model.errors import Unavailable
from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.model.future import Future
from overfly.model.ports import Clock
from overfly.model.timeouts import POLL_WALL_S

T = TypeVar("T")


@dataclass
class Bucket:
    objects: dict[str, bytes] = field(default_factory=dict)
    """The parts of products."""
    marks: dict[str, bytes] = field(default_factory=dict)
    """The marks, their disputes, and the notices of the bin."""
    is_down: bool = False
    fails_after_wall_s: float = 0
    """How long a call waits while the store is down, as one does whose packets are dropped."""


@dataclass(eq=False)
class SimulatedObjectStore:
    """One site's connection to the bucket. A call may take effect although its answer is lost."""

    _clock: Clock
    _bucket_at: Callable[[str], Bucket]
    settings: ProductStoreSettings
    owner: str
    places: tuple[str, ...]

    @property
    def url(self) -> str:
        return self.settings.url

    @property
    def _bucket(self) -> Bucket:
        return self._bucket_at(self.url)

    def another(self, settings: ProductStoreSettings) -> "SimulatedObjectStore":
        return replace(self, settings=settings)

    def put(self, name: str, data: bytes) -> Future[None]:
        return self._call(name, lambda objects: objects.update({name: data}))

    def get(self, name: str) -> Future[bytes | None]:
        return self._call(name, lambda objects: objects.get(name))

    def tag(self, name: str) -> Future[str | None]:
        return self._call(
            name, lambda objects: hashlib.md5(objects[name]).hexdigest() if name in objects else None
        )

    def delete(self, name: str) -> Future[None]:
        def delete(objects: dict[str, bytes]) -> None:
            objects.pop(name, None)

        return self._call(name, delete)

    def _call(self, name: str, act: Callable[[dict[str, bytes]], T]) -> Future[T]:
        result, clock = Future[T](), self._clock

        def cross(then: Callable[[], None]) -> None:
            def arrive() -> None:
                if self._bucket.is_down and (wall_s := self._bucket.fails_after_wall_s):
                    silent = partial(result.fail, Unavailable("the object store is silent"))
                    return clock.at(clock.now() + wall_s * clock.speed, silent)
                if self._bucket.is_down:
                    return result.fail(Unavailable("the object store fails"))
                then()

            clock.at(clock.now() + POLL_WALL_S * clock.speed, arrive)

        def carry_out() -> None:
            cross(
                partial(
                    result.resolve,
                    act(self._bucket.marks if name.endswith(".json") else self._bucket.objects),
                )
            )

        cross(carry_out)
        return result
