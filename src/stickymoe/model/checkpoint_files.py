"""Locates, downloads, hashes and verifies the files of a checkpoint."""

import contextlib
import hashlib
import re
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash
from huggingface_hub import constants, snapshot_download
from huggingface_hub.file_download import repo_folder_name

from stickymoe.errors import UsageError
from stickymoe.native.cache_files import (
    get_cache_directory,
    log_damaged_file,
    read_cache_file,
    write_cache_file,
)

T = TypeVar("T")

_REQUIRED_NAMES = ["config.json", "tokenizer.json", "tokenizer_config.json"]
METADATA_PATTERNS = [
    *_REQUIRED_NAMES,
    "adapter_config.json",
    "added_tokens.json",
    "chat_template.jinja",
    "generation_config.json",
    "model.safetensors.index.json",
    "special_tokens_map.json",
]
WEIGHT_PATTERNS = ["model*.safetensors"]
_DIGEST_LENGTH = 32
# A snapshot's file links to a blob named by its SHA-256 (Git LFS) or else by its Git object id.
_BLOB_LINK_PATTERN = re.compile(r"\.\./\.\./blobs/(?:([0-9a-f]{64})|([0-9a-f]{40}))")


class _WeightIndex(msgspec.Struct):
    weight_map: dict[str, str]


def read_json_file(path: Path, content_type: type[T]) -> T:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=content_type)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise UsageError(f"{path}: {error}") from error


def fetch_files(model_name: str, patterns: list[str], revision: str | None = None) -> Path:
    """Return the directory `model_name`, or else a Hugging Face snapshot with the matching files.

    A complete cached snapshot is used without a network request, so a restart keeps the revision.
    A damaged file is downloaded again.
    """
    try:
        if model_name and (directory := Path(model_name).expanduser()).is_dir():
            return directory
        revision = revision or find_cached_revision(model_name)
        directory = _find_complete_snapshot(model_name, patterns, revision) or Path(
            snapshot_download(model_name, allow_patterns=patterns, revision=revision)
        )
    except Exception as error:  # The errors of the hub and its HTTP client have no common base.
        raise UsageError(
            f"model {model_name!r} is not synthetic-small, synthetic-large or a directory, and "
            f"its download from Hugging Face failed: {' '.join(str(error).split())} "
            f"(revision {revision or 'main'})"
        ) from error
    for pattern in patterns:
        for path in filter(_is_damaged_download, directory.glob(pattern)):
            _download_again(model_name, path)
    return directory


def find_cached_revision(name: str) -> str | None:
    """Return the cached commit of `main`, or else the last one that was downloaded by its hash."""
    with contextlib.suppress(OSError):
        return Path(
            snapshot_download(name, allow_patterns=["config.json"], local_files_only=True)
        ).name
    root = Path(constants.HF_HUB_CACHE) / repo_folder_name(repo_id=name, repo_type="model")
    snapshots = sorted(root.glob("snapshots/*"), key=lambda path: path.stat().st_mtime_ns)
    return snapshots[-1].name if snapshots else None


def _find_complete_snapshot(name: str, patterns: list[str], revision: str | None) -> Path | None:
    """The hub's client checks completeness only if it has cached the commit's file listing."""
    with contextlib.suppress(OSError, UsageError):
        directory = Path(
            snapshot_download(
                name, allow_patterns=patterns, revision=revision, local_files_only=True
            )
        )
        if WEIGHT_PATTERNS[0] in patterns:
            list_weight_files(directory)
        if all((directory / file_name).is_file() for file_name in _REQUIRED_NAMES):
            return directory
    return None


def fetch_revision(model_name: str) -> str | None:
    """Return the commit that `fetch_files` uses by default, or None for a directory."""
    is_directory = Path(model_name).expanduser().is_dir()
    return None if is_directory else fetch_files(model_name, METADATA_PATTERNS).name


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
    """Hash a file's content. Weights are large, so they are hashed once per version of the file."""
    if path.suffix != ".safetensors":
        return _compute_digest(path)
    status = path.stat()
    version = f"{path.resolve()!a}:{status.st_size}:{status.st_mtime_ns}:{status.st_ctime_ns}"
    name = f"{xxhash.xxh3_128_hexdigest(version.encode())}.sha256"
    digest_file = get_cache_directory() / "digests" / name
    if content := read_cache_file(digest_file):
        return content.decode()
    digest = _compute_digest(path)
    write_cache_file(digest_file, digest.encode())
    return digest


def verify_weight_file(model_name: str, path: Path, expected_digest: str) -> None:
    """Check the bytes before they are converted: disk damage leaves a file's version unchanged."""
    if _compute_digest(path) == expected_digest:
        return
    if _match_blob_link(path):
        _download_again(model_name, path)
        return
    raise UsageError(
        f"{path} has changed since its SHA-256 was recorded as {expected_digest}...; restore it"
    )


def _compute_digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()[:_DIGEST_LENGTH]


def _match_blob_link(path: Path) -> re.Match[str] | None:
    is_link = path.is_symlink() and path.exists()
    return _BLOB_LINK_PATTERN.fullmatch(str(path.readlink())) if is_link else None


def _is_damaged_download(path: Path) -> bool:
    if not (match := _match_blob_link(path)):
        return False
    sha256, object_id = match.groups()
    if sha256:
        return not sha256.startswith(hash_file(path))
    content = path.read_bytes()
    return bool(hashlib.sha1(b"blob %d\0%b" % (len(content), content)).hexdigest() != object_id)


def _download_again(model_name: str, path: Path) -> None:
    """Replace one file of a snapshot, at the same revision."""
    log_damaged_file(path)
    try:
        snapshot_download(
            model_name, revision=path.parent.name, allow_patterns=[path.name], force_download=True
        )
    except Exception as error:  # As in `fetch_files`.
        reason = " ".join(str(error).split())
        raise UsageError(f"{path} is damaged, and its download failed: {reason}") from error
    if _is_damaged_download(path):
        raise UsageError(f"{path} does not match its Hugging Face checksum after a new download")
