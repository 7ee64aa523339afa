"""Lets `stickymoe backup` and `stickymoe restore` act through a node."""

import msgspec

from stickymoe.api.admin.forwarding import AdminHandlers, AdminRequest
from stickymoe.api.http.request_decoding import decode_request
from stickymoe.dialogues.storage import backup_schema
from stickymoe.dialogues.storage.backup_schema import (
    BatchFragment,
    ExportRequest,
    RestoreRequest,
    SavedDialogue,
)
from stickymoe.dialogues.storage.backup_service import BackupService
from stickymoe.errors import InvalidRequestError, UnavailableError
from stickymoe.lru import LruCache

MAX_INCOMPLETE_BATCH_BYTES = 64 << 20


class BackupRoutes:
    def __init__(self, service: BackupService) -> None:
        self._service = service
        self._incomplete_batches = LruCache[bytes](MAX_INCOMPLETE_BATCH_BYTES)

    def list_handlers(self) -> AdminHandlers:
        return {
            ("GET", backup_schema.DESCRIBE_PATH): self._describe_log,
            ("POST", backup_schema.EXPORT_PATH): self._export_page,
            ("POST", backup_schema.BEGIN_RESTORE_PATH): self._begin_restore,
            ("POST", backup_schema.IMPORT_PATH): self._import_fragment,
            ("POST", backup_schema.FINISH_RESTORE_PATH): self._finish_restore,
        }

    async def _describe_log(self, _request: AdminRequest) -> object:
        return await self._service.describe_log()

    async def _export_page(self, request: AdminRequest) -> object:
        return await self._service.export_page(decode_request(request.body, ExportRequest))

    async def _begin_restore(self, request: AdminRequest) -> object:
        await self._service.begin_restore(decode_request(request.body, RestoreRequest))
        return {}

    async def _finish_restore(self, request: AdminRequest) -> object:
        await self._service.finish_restore(decode_request(request.body, RestoreRequest))
        return {}

    async def _import_fragment(self, request: AdminRequest) -> object:
        fragment = decode_request(request.body, BatchFragment)
        data = self._incomplete_batches.get(fragment.batch_id) or b""
        self._incomplete_batches.discard(fragment.batch_id)
        if len(data) != fragment.offset:
            raise UnavailableError(f"this node lacks the bytes before offset={fragment.offset}")
        data += fragment.data
        if not fragment.is_last:
            self._incomplete_batches.put(fragment.batch_id, data, len(data))
            return {}
        try:
            dialogues = msgspec.msgpack.decode(data, type=list[SavedDialogue])
            if not all(_is_tenant_key(item.key) and all(item.payloads) for item in dialogues):
                raise InvalidRequestError("data has an invalid key or an empty payload")
            await self._service.import_dialogues(fragment.restore, dialogues)
        except msgspec.DecodeError as error:
            raise InvalidRequestError(f"this release cannot decode the backup: {error}") from None
        return {}


def _is_tenant_key(key: str) -> bool:
    tenant_name, _, name = key.partition("/")
    return bool(tenant_name and name) and "#" not in tenant_name
