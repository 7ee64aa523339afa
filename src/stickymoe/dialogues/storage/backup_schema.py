"""The admin messages of `stickymoe backup` and `stickymoe restore`."""

import msgspec

DESCRIBE_PATH = "/admin/backup"
EXPORT_PATH = "/admin/backup/export"
BEGIN_RESTORE_PATH = "/admin/restore/begin"
IMPORT_PATH = "/admin/restore/import"
FINISH_RESTORE_PATH = "/admin/restore/finish"


class SavedDialogue(msgspec.Struct, frozen=True, array_like=True):
    """Also a record of the backup file. With only a `key`, it is a tombstone."""

    key: str
    payloads: list[bytes]
    revoked_labels: list[str] = []

    @property
    def byte_count(self) -> int:
        return sum(map(len, self.payloads))


class BackupHeader(msgspec.Struct, frozen=True):
    """Also the first record of the backup file."""

    model_name: str
    model_fingerprint: str
    released_model: str
    """The fingerprint of the model of upgraded turns, whose records name none."""
    started_at_s: float
    first_model_fingerprint: str = ""
    """Of the model before the cluster's first model change, if it has had one."""


class BackupIdentity(msgspec.Struct, frozen=True):
    """Stored in the log of a cluster into which a restore has begun."""

    checksum: str
    released_model: str


class LogDescription(msgspec.Struct, frozen=True):
    header: BackupHeader
    timeline: int
    shard_count: int
    restored_checksum: str | None
    is_restoring: bool


class ExportRequest(msgspec.Struct, frozen=True):
    timeline: int
    shard: int
    after_key: str | None


class ExportPage(msgspec.Struct, frozen=True):
    dialogues: list[SavedDialogue]
    key_count: int
    """Includes the keys that were read and omitted."""
    next_after_key: str | None
    """None on the shard's last page."""


class RestoreRequest(msgspec.Struct, frozen=True):
    timeline: int
    backup: BackupIdentity


class BatchFragment(msgspec.Struct, frozen=True):
    """A part of a MessagePack list of `SavedDialogue`. One turn can exceed a request body."""

    restore: RestoreRequest
    batch_id: str
    offset: int
    data: bytes
    is_last: bool
