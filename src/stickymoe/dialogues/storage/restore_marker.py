"""The log record that lets an interrupted restore continue, and no other one begin."""

import msgspec

from stickymoe.dialogues.storage.backup_schema import BackupIdentity
from stickymoe.dialogues.storage.record_keys import build_record_key
from stickymoe.turn_log.service import TurnLog

_FINISHED_PAYLOAD = b"finished"


class RestoreMarker:
    """Slot 0 names the backup, and slot 1 ends its restore. Methods raise UnavailableError."""

    def __init__(self, turn_log: TurnLog) -> None:
        self._view = turn_log.open_dialogue(build_record_key("", "restore-v1"))

    async def read_state(self) -> tuple[BackupIdentity | None, bool]:
        """Return the backup whose restore has begun, and whether that is unfinished."""
        await self._view.read()
        if not (payloads := self._view.payloads):
            return None, False
        return msgspec.msgpack.decode(payloads[0], type=BackupIdentity), len(payloads) == 1

    async def begin_restore(self, backup: BackupIdentity) -> bool:
        """Return False if the restore of another backup has begun."""
        return await self._view.append(0, msgspec.msgpack.encode(backup))

    async def finish_restore(self) -> None:
        """Call it after `read_state` has returned a backup."""
        await self._view.append(1, _FINISHED_PAYLOAD)
