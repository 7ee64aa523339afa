"""A node's side of backup and restore: quorum reads and appends of whole dialogues.

The index of end users is not copied. A backup is no snapshot, so a copied bucket could lack a
dialogue of the same backup, which no erasure would then find. A restore indexes each dialogue.
The only index records in a backup are those that `ReleasedTurnLocator` reads.
"""

import time

import msgspec

from stickymoe.config.node_config import ModelReference
from stickymoe.dialogues.keys import parse_dialogue_key
from stickymoe.dialogues.storage.backup_schema import (
    BackupHeader,
    ExportPage,
    ExportRequest,
    LogDescription,
    RestoreRequest,
    SavedDialogue,
)
from stickymoe.dialogues.storage.index_rebuild import RebuildProgress
from stickymoe.dialogues.storage.key_aliases import ReleasedPosition, is_alias
from stickymoe.dialogues.storage.released_branches import list_index_keys
from stickymoe.dialogues.storage.restore_marker import RestoreMarker
from stickymoe.dialogues.storage.user_index import UserIndex
from stickymoe.errors import InvalidRequestError, TurnConflictError, UnavailableError
from stickymoe.model.registry import Model
from stickymoe.tasks import run_pipelined
from stickymoe.turn_log.service import TurnLog

PAGE_BYTES = 512 << 10
MAX_CONCURRENT_READS = 8
MAX_CONCURRENT_WRITES = 32


class BackupService:
    """Each method is idempotent, works at any node, and raises ServiceError."""

    def __init__(
        self,
        model: Model,
        turn_log: TurnLog,
        user_index: UserIndex,
        first_model: ModelReference | None,
    ) -> None:
        self._first_fingerprint = first_model.fingerprint if first_model else ""
        self._model = model
        self._turn_log = turn_log
        self._user_index = user_index

    async def describe_log(self) -> LogDescription:
        shard_map = self._turn_log.shard_map
        self._check_timeline(shard_map.timeline)
        # Only then are the idempotency keys of earlier releases stored under dialogue keys.
        await RebuildProgress(self._turn_log).wait_until_complete()
        backup, is_restoring = await RestoreMarker(self._turn_log).read_state()
        released_model = shard_map.released_model or (backup.released_model if backup else "")
        model = self._model
        return LogDescription(
            BackupHeader(
                model.config.name,
                model.fingerprint,
                released_model,
                time.time(),
                self._first_fingerprint,
            ),
            shard_map.timeline,
            shard_map.shard_count,
            backup.checksum if backup else None,
            is_restoring,
        )

    async def export_page(self, request: ExportRequest) -> ExportPage:
        self._check_timeline(request.timeline)
        if request.shard not in self._turn_log.shard_map.shards:
            raise InvalidRequestError(f"shard={request.shard} does not exist")
        page = await self._turn_log.list_key_page(request.shard, request.after_key)
        dialogues: list[SavedDialogue] = []

        async def read_dialogue(key: str) -> SavedDialogue | None:
            view, is_purged = self._turn_log.open_dialogue(key), key in page.purged_keys
            if not is_purged:  # A read would write the purge again.
                await view.read()
            if parse_dialogue_key(key) is None:
                is_saved = _is_released_position(view.payloads)
            else:
                is_saved = bool(
                    view.payloads or view.revoked_labels or view.is_deleted or is_purged
                )
            return SavedDialogue(key, view.payloads, view.revoked_labels) if is_saved else None

        def add_dialogue(_key: str, dialogue: SavedDialogue | None) -> None:
            if dialogue is not None:
                dialogues.append(dialogue)

        keys, next_after_key = [key for key in page.keys if "/" in key], page.next_after_key
        for offset in range(0, len(keys), MAX_CONCURRENT_READS):
            if sum(dialogue.byte_count for dialogue in dialogues) >= PAGE_BYTES:
                keys, next_after_key = keys[:offset], keys[offset - 1]
                break
            group = keys[offset : offset + MAX_CONCURRENT_READS]
            await run_pipelined(read_dialogue, add_dialogue, group, MAX_CONCURRENT_READS)
        self._check_timeline(request.timeline)
        return ExportPage(dialogues, len(keys), next_after_key)

    async def begin_restore(self, request: RestoreRequest) -> None:
        self._check_timeline(request.timeline)
        if not await RestoreMarker(self._turn_log).begin_restore(request.backup):
            raise InvalidRequestError("the restore of another backup has begun in this cluster")

    async def import_dialogues(
        self, request: RestoreRequest, dialogues: list[SavedDialogue]
    ) -> None:
        await self._open_marker(request)
        await run_pipelined(
            self._import_dialogue, lambda _dialogue, _result: None, dialogues, MAX_CONCURRENT_WRITES
        )
        self._check_timeline(request.timeline)

    async def finish_restore(self, request: RestoreRequest) -> None:
        await (await self._open_marker(request)).finish_restore()

    async def _open_marker(self, request: RestoreRequest) -> RestoreMarker:
        marker = RestoreMarker(self._turn_log)
        backup, _ = await marker.read_state()
        self._check_timeline(request.timeline)
        if backup != request.backup:
            raise InvalidRequestError(f"no restore of checksum={request.backup.checksum} has begun")
        return marker

    async def _import_dialogue(self, dialogue: SavedDialogue) -> None:
        """Keep a client's later turns, and its deletion."""
        view, payloads = self._turn_log.open_dialogue(dialogue.key), dialogue.payloads
        if (key := parse_dialogue_key(dialogue.key)) is not None and not is_alias(payloads):
            await self._user_index.add_dialogue(list_index_keys(key, payloads), key)
        for label in dialogue.revoked_labels:
            await view.revoke(label)
        is_equal = bool(payloads or dialogue.revoked_labels) or await view.delete_if_length(0)
        for index, payload in enumerate(payloads):
            is_equal = is_equal and await view.append(index, payload)
        if not (is_equal or view.is_deleted):
            raise TurnConflictError(
                f"a client has saved another turn in dialogue {dialogue.key!r} during the restore. "
                "Delete that dialogue and run the command again, or restore into a new cluster"
            )

    def _check_timeline(self, timeline: int) -> None:
        shard_map = self._turn_log.shard_map
        if not shard_map.shards or shard_map.timeline < timeline:
            raise UnavailableError("this node does not have the current shard map")
        if shard_map.timeline > timeline:
            raise InvalidRequestError("the turn log was recovered meanwhile: run the command again")


def _is_released_position(payloads: list[bytes]) -> bool:
    """The keys of index records are hashes, so only the content shows the kind."""
    try:
        return bool(payloads and msgspec.msgpack.decode(payloads[0], type=ReleasedPosition))
    except msgspec.DecodeError:
        return False
