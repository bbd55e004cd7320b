"""Describes the types of a kernel's arguments as JSON, and reads them back."""

import pkgutil
from typing import Any

from numba import types

Signature = tuple[types.Type, ...]
Description = str | list[Any]
"""A number such as `int64`, an array such as `int64 2 C readonly`, the key of a named tuple, or a list for a tuple."""
NamedTuples = dict[str, dict[str, Description]]
"""The fields of each named tuple. A key is the name of its class, with a `'` for each earlier use with other types."""


def describe(kind: types.Type, named: NamedTuples) -> Description:
    """Describe a type, and add the named tuples that it has to `named`."""
    if isinstance(kind, types.BaseNamedTuple):
        fields = {name: describe(part, named) for name, part in zip(kind.fields, kind.types, strict=True)}
        key = f"{kind.instance_class.__module__}:{kind.instance_class.__qualname__}"
        while named.setdefault(key, fields) != fields:
            key += "'"
        return key
    if isinstance(kind, types.BaseTuple):
        return [describe(part, named) for part in kind.types]
    if isinstance(kind, types.Array):
        flags = " readonly" * (not kind.mutable) + " unaligned" * (not kind.aligned)
        return f"{kind.dtype} {kind.ndim} {kind.layout}{flags}"
    return str(kind)


def read(description: Description, named: NamedTuples) -> types.Type:
    if isinstance(description, list):
        return types.BaseTuple.from_types([read(part, named) for part in description])
    if description in named:
        parts = [read(part, named) for part in named[description].values()]
        return types.BaseTuple.from_types(parts, pkgutil.resolve_name(description.rstrip("'")))
    name, *array = description.split()
    number = types.boolean if name == "bool" else getattr(types, name)
    if not array:
        return number
    ndim, layout, *flags = array
    return types.Array(number, int(ndim), layout, "readonly" in flags, aligned="unaligned" not in flags)
