"""Reading and atomic writing of configuration files."""

import contextlib
import json
import os
import re
import tempfile
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from stickymoe.documents import EXCERPT_LENGTH, create_json_object, describe_validation_error
from stickymoe.errors import UsageError

T = TypeVar("T")


def read_text_file(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise UsageError(f"cannot read {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise UsageError(f"{path} is not UTF-8 text; save it as UTF-8") from None


def load_file(
    path: Path,
    schema: type[T],
    file_format: Literal["json", "toml"],
    object_pairs_hook: Callable[[list[tuple[str, Any]]], object] = create_json_object,
) -> T:
    """Decode `path` as `schema`. Path fields are resolved against the file's directory."""
    directory = path.absolute().parent
    text = read_text_file(path)
    try:
        if file_format == "json":
            document = json.loads(text, object_pairs_hook=object_pairs_hook)
        else:
            document = tomllib.loads(text)
        return msgspec.convert(document, schema, dec_hook=lambda _type, value: directory / value)
    except msgspec.ValidationError as error:
        raise UsageError(f"{path}: {describe_validation_error(error, document, schema)}") from None
    except (ValueError, RecursionError) as error:
        reason = _describe_syntax_error(error, text)
        raise UsageError(f"{path} is not valid {file_format.upper()}: {reason}") from None


def _describe_syntax_error(error: Exception, text: str) -> str:
    """Quote the text at a TOML error's position, with invisible characters escaped."""
    position = re.search(r"at line (\d+), column (\d+)\)$", str(error))
    if position is None:
        return str(error)
    excerpt = text.split("\n")[int(position[1]) - 1][int(position[2]) - 1 :]
    return f"{error}: {excerpt[:EXCERPT_LENGTH]!a}"


def write_private_file(path: Path, content: bytes) -> None:
    """Replace `path` atomically with `content`, with mode 0600.

    It keeps its owner, so that a node can still read a file that root has rewritten.
    """
    with tempfile.NamedTemporaryFile(
        dir=path.parent, prefix=f".{path.name}.", delete=False
    ) as file:
        with contextlib.suppress(FileNotFoundError, PermissionError):
            os.fchown(file.fileno(), path.stat().st_uid, -1)
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    Path(file.name).replace(path)


def write_json_file(path: Path, value: object) -> None:
    """Write `value` as indented JSON, with mode 0600.

    Path fields inside the file's directory are stored relative to it, so that the directory can
    be copied to another machine.
    """
    directory = path.absolute().parent

    def encode_path(field: Path) -> str:
        return str(field.relative_to(directory) if field.is_relative_to(directory) else field)

    content = msgspec.json.encode(value, enc_hook=encode_path)
    write_private_file(path, msgspec.json.format(content) + b"\n")
