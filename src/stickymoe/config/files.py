"""Reading and atomic writing of configuration files."""

import os
import tempfile
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from stickymoe.errors import UsageError

T = TypeVar("T")


def load_file(path: Path, schema: type[T], file_format: Literal["json", "toml"]) -> T:
    """Decode `path` as `schema`. Path fields are resolved against the file's directory."""
    decode = msgspec.json.decode if file_format == "json" else msgspec.toml.decode
    directory = path.absolute().parent
    try:
        text = path.read_text(encoding="utf-8-sig")
        return decode(text, type=schema, dec_hook=lambda _type, value: directory / value)
    except OSError as error:
        raise UsageError(f"cannot read {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise UsageError(f"{path} is not UTF-8 text; save it as UTF-8") from None
    except msgspec.DecodeError as error:
        raise UsageError(f"{path}: {error}") from None


def write_private_file(path: Path, content: bytes) -> None:
    """Replace `path` atomically with `content`, with mode 0600."""
    with tempfile.NamedTemporaryFile(
        dir=path.parent, prefix=f".{path.name}.", delete=False
    ) as file:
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
