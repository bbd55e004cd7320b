"""The one codec for all that Overfly sends between nodes or stores.

What `encode` writes is the MessagePack array `[format, era, body]`. The first two are its `Stamp`. A value that
belongs to one era of the job records says so by an attribute `era`: see `model/identity.py`.

A release may add to a format in two ways, and the release before takes no harm from either:

- A new field goes last in its type, and has a default. An earlier release keeps it unread, and writes it out again.
- A new kind of `Message` joins its union. An earlier release raises `UnknownKind`, and skips or declines the message.

Data with nothing unknown in it is decoded by msgspec alone. Only if that fails is it read part by part, and a value
with unknown fields then becomes an instance of a subclass that has them. So they survive `replace`, and every encoder.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cache, lru_cache, partial
from operator import eq, ge, gt, le, lt, ne
from pathlib import Path
from types import UnionType
from typing import (
    Annotated,
    Any,
    NamedTuple,
    TypeVar,
    Union,
    cast,
    dataclass_transform,
    get_args,
    get_origin,
    overload,
)

import msgspec
from msgspec import Raw, Struct, ValidationError, msgpack

from overfly.model.identity import Era

FORMAT = 11
"""The number of the format that this release writes. Each release that adds to the format raises it by one.

A release opens folders of the next format too. So one whose data the last release would misread raises it by two.
"""
PROTOCOL = 5
"""Nodes serve together only if they have the same. A release raises it if the one before could not follow it."""
OTHER_PROTOCOL = "its release cannot serve beside this one; put the same release on every host"
_FIRST_STAMPED_FORMAT = 3

_MOST_UNKNOWN_FIELDS = 64

T = TypeVar("T")
_Format = Annotated[int, msgspec.Meta(ge=_FIRST_STAMPED_FORMAT)]
_Convert = Callable[[Any, Any], Any]


@dataclass_transform(field_specifiers=(msgspec.field,))
class _Base(msgspec.StructMeta):
    """Tells type checkers that a class's subclasses may be frozen or not, as those of `Struct` may (PEP 681)."""


class Extensible(Struct, metaclass=_Base, forbid_unknown_fields=True):
    """The base of every type that is sent or stored.

    msgspec would drop an unknown field in silence. It is told to refuse it, so that this codec notices and keeps it.
    """


class Message(Extensible, frozen=True, tag=True, array_like=True):
    """The base of the kinds of message that share a channel. A tag, by default the class's name, tells them apart."""


class Stamp(NamedTuple):
    """Says who wrote some data."""

    format: int
    era: Era | None
    """It is None for data that belongs to no one era, such as a reading of a gauge."""


class UnknownKind(ValidationError):
    """A message is of a kind that this release does not have."""

    def __init__(self, tag: object, values: Sequence[object]) -> None:
        super().__init__("the message is of an unknown kind")
        self.tag, self.values = tag, values


def _to_builtin(value: Any) -> object:
    return str(value) if isinstance(value, Path) else value.item()


def _from_builtin(kind: type, value: object) -> object:
    return Path(value) if kind is Path and isinstance(value, str) else value


encode_bare = msgpack.Encoder(enc_hook=_to_builtin).encode
"""Encode a value without a stamp, as a part of something that has one. It may hold paths and NumPy numbers."""

encode_sorted = msgpack.Encoder(order="sorted").encode
"""Encode a value so that equal values give equal bytes, for a digest."""


def encode(value: object) -> bytes:
    """Encode a value for another node or for a disk."""
    return encode_bare(_with_stamp(value))


@overload
def decode(data: bytes | memoryview, kind: type[T]) -> T: ...
@overload
def decode(data: bytes | memoryview, kind: object) -> Any: ...
def decode(data: bytes | memoryview, kind: object) -> Any:
    """Decode what `encode` wrote, in this release or any other. Raise one of `UNDECODABLE` if it is no `kind`."""
    try:
        return _stamped_decoder(kind)(data)[2]
    except ValidationError:
        return _read(msgpack.decode(data), _stamped(kind), _convert)[2]


@overload
def decode_bare(data: bytes | memoryview, kind: type[T]) -> T: ...
@overload
def decode_bare(data: bytes | memoryview, kind: object) -> Any: ...
def decode_bare(data: bytes | memoryview, kind: object) -> Any:
    """Decode what `encode_bare` wrote."""
    try:
        return _decoder(kind)(data)
    except ValidationError:
        return _read(msgpack.decode(data), kind, _convert)


@overload
def decoder(kind: type[T]) -> Callable[[bytes], T]: ...
@overload
def decoder(kind: object) -> Callable[[bytes], Any]: ...
def decoder(kind: object) -> Callable[[bytes], Any]:
    """Return `decode` for one type."""
    with_stamp = bare_decoder(_stamped(kind))
    return lambda data: with_stamp(data)[2]


def bare_decoder(kind: object) -> Callable[[bytes | memoryview], Any]:
    """Return `decode_bare` for one type. It looks that up once, since a large union is slower to hash than to read."""
    quick = None

    def decode_it(data: bytes | memoryview) -> Any:
        nonlocal quick
        quick = quick or _decoder(kind)
        try:
            return quick(data)
        except ValidationError:
            return _read(msgpack.decode(data), kind, _convert)

    return decode_it


def stamp_of(data: bytes | memoryview) -> Stamp:
    """Return the stamp of what `encode` wrote, whatever its body is."""
    return Stamp(*_stamped_decoder(Raw)(data)[:2])


def to_builtins(value: object) -> object:
    """Return what `encode` would write as plain lists and dicts, for a protocol that has an encoding of its own."""
    return msgspec.to_builtins(_with_stamp(value), builtin_types=(bytes,))


def from_builtins(raw: object, kind: type[T]) -> T:
    """Return the value that `to_builtins` was given."""
    try:
        value: T = _convert(raw, _stamped_struct(cast(type, kind))).body
    except ValidationError:
        value = _read(_convert(raw, _Stamped).body, kind, _convert)
    return value


def decode_json(data: bytes | str, kind: type[T]) -> T:
    """Decode JSON, such as an answer of the API, to which a later release may have added fields."""
    try:
        return msgspec.json.decode(data, type=kind)
    except ValidationError:
        value: T = _read(msgspec.json.decode(data), kind, partial(msgspec.convert, str_keys=True))
        return value


def known_fields(value: Struct) -> dict[str, Any]:
    """Return the fields of `value` that this release knows, by name."""
    kind = getattr(value, "_known_type", type(value))
    return {name: getattr(value, name) for name in kind.__struct_fields__}


_convert: _Convert = partial(msgspec.convert, builtin_types=(bytes,), dec_hook=_from_builtin)


def _with_stamp(value: object) -> tuple[int, Era | None, object]:
    return FORMAT, getattr(value, "era", None), value


def _stamped(kind: Any) -> object:
    return tuple[_Format, Era | None, kind]


class _Stamped(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    """Any value with its stamp. `msgspec.convert` studies a struct's type only once, but a tuple's at every call."""

    format: _Format
    era: Era | None
    body: Any


@cache
def _stamped_struct(kind: type) -> type[Struct]:
    return msgspec.defstruct(_Stamped.__name__, [("body", kind)], bases=(_Stamped,))


@cache
def _decoder(kind: object) -> Callable[[bytes | memoryview], Any]:
    return msgpack.Decoder(kind, dec_hook=_from_builtin).decode


@cache
def _stamped_decoder(kind: object) -> Callable[[bytes | memoryview], Any]:
    return _decoder(_stamped(kind))


def _read(raw: Any, kind: Any, convert: _Convert) -> Any:
    """Return plain lists and dicts as a value of type `kind`, with whatever fields they have beyond its own."""
    if kind is Raw:
        return Raw(encode_bare(raw))
    try:
        return convert(raw, kind)
    except ValidationError as refusal:
        try:
            if shapes := [shape for shape in _alternatives(kind) if _is_written_as(shape, raw)]:
                return _read_parts(raw, shapes, convert)
        except UnknownKind:
            raise
        except (ValidationError, TypeError, ValueError, OverflowError):
            pass
        raise refusal from None  # It says where in the whole value the fault is.


def _read_parts(raw: Any, shapes: Sequence[Any], convert: _Convert) -> object:
    container, inner = get_origin(shapes[0]), get_args(shapes[0])
    if container is None:
        return _read_struct(raw, shapes, convert)
    if issubclass(container, Mapping):
        return {_read(key, inner[0], convert): _read(item, inner[1], convert) for key, item in raw.items()}
    if container is tuple and inner[-1] is not Ellipsis:
        return tuple(_read(item, its_kind, convert) for item, its_kind in zip(raw, inner, strict=True))
    concrete = type(convert([], container))
    return concrete(_read(item, inner[0], convert) for item in raw)


def _alternatives(kind: Any) -> Iterator[Any]:
    if get_origin(kind) in (Union, UnionType):
        for member in get_args(kind):
            yield from _alternatives(member)
    elif get_origin(kind) is Annotated:
        yield from _alternatives(get_args(kind)[0])
    else:
        yield kind


def _is_written_as(kind: Any, raw: object) -> bool:
    """Return whether `kind` has parts, and is written as the same sort of container as `raw`."""
    if isinstance(kind, type) and issubclass(kind, Struct):
        return isinstance(raw, list | tuple if kind.__struct_config__.array_like else dict)
    if not isinstance(container := get_origin(kind), type):
        return False
    return isinstance(raw, dict if issubclass(container, Mapping) else list | tuple)


def _read_struct(raw: Any, kinds: Sequence[type[Struct]], convert: _Convert) -> Struct:
    """Read one of `kinds`, which differ by their tags if there are several."""
    kind, config = kinds[0], kinds[0].__struct_config__
    given: dict[Any, Any] = (
        dict(enumerate(raw, -(config.tag is not None))) if config.array_like else dict(raw)
    )
    if config.tag is not None:
        tag = given.pop(-1 if config.array_like else config.tag_field, None)
        if type(tag) is not type(config.tag):
            raise ValidationError(f"Expected the tag of a `{kind.__name__}`")
        if (found := next((one for one in kinds if one.__struct_config__.tag == tag), None)) is None:
            raise UnknownKind(tag, list(given.values()))
        kind = found
    values = {
        field.name: _read(given.pop(place), field.type, convert)
        for place, field in _fields(kind).items()
        if place in given
    }
    if not given:
        return kind(**values)
    # What cannot be written again, here or on the radio, would fail far from the node that sent it.
    encode_bare(to_builtins(given))
    widened = _widened(kind, tuple(given))
    return widened(
        **values, **dict(zip(widened.__struct_fields__[-len(given) :], given.values(), strict=True))
    )


@cache
def _fields(kind: type[Struct]) -> dict[int | str, msgspec.structs.FieldInfo]:
    """Return a type's fields by where they are written: their position in an array, or their key in a map."""
    fields = msgspec.structs.fields(kind)
    return (
        dict(enumerate(fields)) if kind.__struct_config__.array_like else {f.encode_name: f for f in fields}
    )


@lru_cache(maxsize=1024)
def _widened(kind: type[Struct], places: tuple[int | str, ...]) -> type[Struct]:
    """Return a subclass of `kind` with a further field at each of `places`. Comparisons leave those out."""
    config = kind.__struct_config__
    if len(places) > _MOST_UNKNOWN_FIELDS:
        raise ValueError("it has too many unknown fields")
    names = [f"_unknown_{number}" for number in range(len(places))]
    namespace: dict[str, object] = {"_known_type": kind, "__annotations__": dict.fromkeys(names, Any)}
    if config.eq:
        comparisons = (eq, ne, lt, le, gt, ge) if config.order else (eq, ne)
        namespace |= {f"__{compare.__name__}__": _on_known_fields(compare) for compare in comparisons}
        namespace["__hash__"] = lambda value: hash(_narrowed(value))
    widened = _Base(
        kind.__name__,
        (kind,),
        namespace,
        kw_only=True,
        tag=config.tag,
        rename=None if config.array_like else dict(zip(names, map(_key, places), strict=True)),
    )
    return cast(type[Struct], widened)


def _key(place: object) -> str:
    if not isinstance(place, str):
        raise ValueError("the name of a field is not text")
    return place


def _on_known_fields(compare: Callable[[Any, Any], bool]) -> Callable[[object, object], bool]:
    return lambda one, other: compare(_narrowed(one), _narrowed(other))


def _narrowed(value: Any) -> object:
    return value._known_type(**known_fields(value)) if hasattr(value, "_known_type") else value
