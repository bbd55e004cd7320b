"""Writes values as a release would that has added a field to every type."""

from typing import Any

from msgspec import UNSET

from overfly.model import codec
from overfly.model.codec import encode_bare

NEW = "a later release's"


def later(value: Any) -> Any:
    """Return `value` as plain lists and dicts, with a further field in each of its parts."""
    if isinstance(value, codec.Extensible):
        config, fields = value.__struct_config__, codec.known_fields(value)
        if config.array_like:
            return [*([] if config.tag is None else [config.tag]), *map(later, fields.values()), NEW]
        return {name: later(field) for name, field in fields.items() if field is not UNSET} | {
            "added_later": NEW
        }
    if isinstance(value, dict):
        return {key: later(item) for key, item in value.items()}
    return list(map(later, value)) if isinstance(value, list | tuple | frozenset | set) else value


def additions(value: Any) -> int:
    return encode_bare(value).count(NEW.encode())
