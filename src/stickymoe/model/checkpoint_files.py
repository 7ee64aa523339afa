"""Locates, downloads and hashes the files of a checkpoint."""

import hashlib
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash
from huggingface_hub import snapshot_download

from stickymoe.errors import UsageError
from stickymoe.native.cache_files import get_cache_directory

T = TypeVar("T")

METADATA_PATTERNS = ["*.json", "chat_template.jinja"]
WEIGHT_PATTERNS = ["model*.safetensors"]
_DIGEST_LENGTH = 32


class _WeightIndex(msgspec.Struct):
    weight_map: dict[str, str]


def read_json_file(path: Path, content_type: type[T]) -> T:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=content_type)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise UsageError(f"{path}: {error}") from error


def fetch_files(model_name: str, patterns: list[str]) -> Path:
    """Return the directory `model_name`, or else a Hugging Face snapshot with the matching files.

    A complete cached snapshot is used without a network request, so a restart keeps the revision.
    """
    try:
        if model_name and (directory := Path(model_name).expanduser()).is_dir():
            return directory
        download = partial(snapshot_download, model_name, allow_patterns=patterns)
        with suppress(OSError):
            return Path(download(local_files_only=True))
        return Path(download())
    except Exception as error:  # The errors of the hub and its HTTP client have no common base.
        raise UsageError(
            f"model {model_name!r} is not synthetic-small, synthetic-large or a directory, and "
            f"its download from Hugging Face failed: {' '.join(str(error).split())}"
        ) from error


def list_weight_files(directory: Path) -> list[Path]:
    file_names = {"model.safetensors"}
    if (index_file := directory / "model.safetensors.index.json").is_file():
        file_names = set(read_json_file(index_file, _WeightIndex).weight_map.values())
    paths = [directory / file_name for file_name in sorted(file_names)]
    for path in paths:
        if not path.is_file():
            raise UsageError(f"{path} is missing; weights must be in the safetensors format")
    return paths


def hash_file(path: Path) -> str:
    """Hash a file's content once per version of the file, since checkpoints are large."""
    status = path.stat()
    version = f"{path.resolve()!a}:{status.st_size}:{status.st_mtime_ns}:{status.st_ctime_ns}"
    digest_file = get_cache_directory() / "digests" / xxhash.xxh3_128_hexdigest(version.encode())
    with suppress(OSError):
        if len(digest := digest_file.read_text()) == _DIGEST_LENGTH:
            return digest
    with path.open("rb") as file:
        digest = hashlib.file_digest(file, "sha256").hexdigest()[:_DIGEST_LENGTH]
    with suppress(OSError):
        digest_file.parent.mkdir(parents=True, exist_ok=True)
        digest_file.write_text(digest)
    return digest
