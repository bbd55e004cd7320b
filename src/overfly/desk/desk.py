"""What the parts of one order desk share."""

from collections.abc import Callable
from dataclasses import dataclass

from overfly.desk.books import Books
from overfly.desk.ground_control import GroundControl
from overfly.desk.lookout import Lookout
from overfly.desk.worker import Worker
from overfly.imaging.camera import Earth
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.security.tokens import Tokens


@dataclass(frozen=True)
class Desk:
    site: str
    books: Books
    ground: GroundControl
    tokens: Tokens
    worker: Worker
    lookout: Lookout
    open_scenes: Callable[[], Earth | None] = lambda: None
    """Opens the fleet's own imagery, if it has any, for one request."""

    async def acting_for(self, owner: str, name: str | None = None) -> Principal | None:
        """Return the rights that an owner has now, or None if no token of theirs may order, or none with `name`."""
        holders = [it for it in (FIRST_OPERATOR, *await self.tokens.holders()) if name in (None, it.name)]
        return next((it for it in holders if it.owner == owner and not it.is_read_only), None)
