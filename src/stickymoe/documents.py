"""Validation of the files that users write, with errors that name the field and its value."""

import codecs
import contextlib
import json
import re
import reprlib
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from stickymoe.errors import UsageError

T = TypeVar("T")

EXCERPT_LENGTH = 30


def describe_validation_error(error: msgspec.ValidationError, document: Any, schema: type) -> str:
    """Add what msgspec omits from its message: the invalid scalar, and an enumeration's values."""
    reason, _, location = str(error).partition(" - at `$")
    path = [key or int(index) for key, index in re.findall(r"\.(\w+)|\[(\d+)\]", location)]
    value = document
    with contextlib.suppress(LookupError, TypeError):
        for step in path:
            value = value[step]
    if not location or isinstance(value, dict | list):
        return str(error)
    if choices := _find_choices(inspect.type_info(schema), path):
        reason = f"Expected one of {', '.join(map(repr, choices))}"
    return f"{location.strip('.`')} = {reprlib.repr(value)}: {reason}"


def _find_choices(type_info: inspect.Type, path: list[str | int]) -> tuple[object, ...]:
    match type_info, path:
        case inspect.LiteralType(values=values), []:
            return values
        case inspect.CollectionType(item_type=item_type), [_, *remainder]:
            return _find_choices(item_type, remainder)
        case inspect.StructType(fields=fields), [name, *remainder]:
            for field in fields:
                if field.encode_name == name:
                    return _find_choices(field.type, remainder)
    return ()


def create_json_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    """An `object_pairs_hook` that refuses a repeated key, instead of dropping its first value."""
    if len(fields := dict(pairs)) < len(pairs):
        ((key, _),) = Counter(key for key, _ in pairs).most_common(1)
        raise ValueError(f"duplicate key {reprlib.repr(key)}")
    return fields


def parse_json_lines(lines: Iterable[bytes], schema: type[T]) -> Iterator[tuple[int, Any, T]]:
    """Yield each line's number, document and typed value. Blank lines and a BOM are ignored."""
    for line_number, line in enumerate(lines, 1):
        if not (content := line.removeprefix(codecs.BOM_UTF8).strip()):
            continue
        try:
            document = msgspec.json.decode(content)  # Refuses NaN and unpaired surrogates.
            json.loads(content, object_pairs_hook=create_json_object)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            position = re.search(r"\(byte (\d+)\)$", str(error))
            excerpt = content[int(position[1]) if position else 0 :][:EXCERPT_LENGTH]
            raise UsageError(
                f"line {line_number}: {error}: {excerpt.decode(errors='replace')!a}; "
                "expected one JSON object per line, in UTF-8"
            ) from None
        except ValueError as error:
            raise UsageError(f"line {line_number}: {error}") from None
        try:
            # Not strict, because data frame libraries export integers as 120.0.
            value = msgspec.convert(document, schema, strict=False)
        except msgspec.ValidationError as error:
            reason = describe_validation_error(error, document, schema)
            raise UsageError(f"line {line_number}: {reason}") from None
        yield line_number, document, value
