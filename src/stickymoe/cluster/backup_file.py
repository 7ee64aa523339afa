"""The backup file.

    FORMAT_LINE, header, dialogue..., an empty record, SHA-256 of all preceding bytes

Each record is MessagePack, after its length as four big-endian bytes.
"""

import contextlib
import hashlib
import os
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO, TypeVar

import msgspec

from stickymoe.dialogues.keys import parse_dialogue_key
from stickymoe.dialogues.storage.backup_schema import BackupHeader, SavedDialogue
from stickymoe.errors import UsageError

T = TypeVar("T")

FORMAT_LINE = b"stickymoe backup 1\n"
LENGTH_BYTES = 4
# Twice the largest dialogue. It bounds the memory that a damaged length can take.
MAX_RECORD_BYTES = 32 << 20


@dataclass
class BackupTotals:
    dialogue_count: int = 0
    turn_count: int = 0
    tombstone_count: int = 0

    def add_dialogue(self, dialogue: SavedDialogue) -> None:
        if parse_dialogue_key(dialogue.key) is None:
            return
        self.dialogue_count += bool(dialogue.payloads)
        self.turn_count += len(dialogue.payloads)
        self.tombstone_count += not dialogue.payloads

    def __str__(self) -> str:
        return (
            f"{self.dialogue_count} dialogues with {self.turn_count} turns, "
            f"and {self.tombstone_count} tombstones"
        )


@contextlib.contextmanager
def create_backup_file(
    path: Path, header: BackupHeader
) -> Iterator[Callable[[SavedDialogue], None]]:
    """Yield a function that adds a dialogue. Only success replaces `path`, with mode 0600."""
    if not path.parent.is_dir() or (path.exists() and not path.is_file()):
        raise UsageError(f"{path} must name a regular file in an existing directory")
    descriptor, partial_name = tempfile.mkstemp(prefix=f"{path.name}.partial-", dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            checksum = hashlib.sha256(FORMAT_LINE)
            file.write(FORMAT_LINE)

            def write_record(data: bytes) -> None:
                record = len(data).to_bytes(LENGTH_BYTES) + data
                checksum.update(record)
                file.write(record)

            write_record(msgspec.msgpack.encode(header))
            yield lambda dialogue: write_record(msgspec.msgpack.encode(dialogue))
            write_record(b"")
            file.write(checksum.digest())
            file.flush()
            os.fsync(descriptor)
        Path(partial_name).replace(path)
    finally:
        Path(partial_name).unlink(missing_ok=True)
    directory_descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory_descriptor)
    finally:
        os.close(directory_descriptor)


class BackupReader:
    """One pass from the start of `file`. Raises UsageError for a damaged or truncated file."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        file.seek(0)
        if file.read(len(FORMAT_LINE)) != FORMAT_LINE:
            raise UsageError(f"{file.name} is damaged, or is not a backup that this release reads")
        self._checksum = hashlib.sha256(FORMAT_LINE)
        self.header = self._decode_record(self._read_record(), BackupHeader)

    def read_dialogues(self) -> Iterator[SavedDialogue]:
        """The checksum is verified only after the last dialogue."""
        while record := self._read_record():
            yield self._decode_record(record, SavedDialogue)
        if self._file.read(self._checksum.digest_size + 1) != self._checksum.digest():
            raise self._create_damage_error("its checksum does not match")

    def get_checksum(self) -> str:
        """Valid once `read_dialogues` has ended."""
        return self._checksum.hexdigest()

    def _read_record(self) -> bytes:
        byte_count = int.from_bytes(self._read_bytes(LENGTH_BYTES))
        if byte_count > MAX_RECORD_BYTES:
            raise self._create_damage_error(f"a record has a length of {byte_count} bytes")
        return self._read_bytes(byte_count)

    def _read_bytes(self, byte_count: int) -> bytes:
        if len(data := self._file.read(byte_count)) < byte_count:
            raise self._create_damage_error("it ends before its checksum")
        self._checksum.update(data)
        return data

    def _decode_record(self, record: bytes, record_type: type[T]) -> T:
        try:
            return msgspec.msgpack.decode(record, type=record_type)
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise self._create_damage_error("a record cannot be decoded") from None

    def _create_damage_error(self, reason: str) -> UsageError:
        return UsageError(f"{self._file.name} is damaged or truncated: {reason}")
