"""Records which tenants have saved an OpenAI turn.

Only such a tenant has a dialogue that a resent history can continue. So only its turns of the
dialogue API, whose histories a client may resend too, need index records.
"""

import contextlib
import math
import time

from stickymoe.dialogues.contended_append import propose_entry
from stickymoe.dialogues.record_keys import build_record_key
from stickymoe.errors import UnavailableError
from stickymoe.turn_log.service import DialogueLog, TurnLog

# Bounds the rate at which all homes read one tenant's record.
ABSENCE_TTL_S = 1.0


class OpenAiTenants:
    """No method raises without a quorum: one shard's outage must not stop a whole tenant."""

    def __init__(self, turn_log: TurnLog) -> None:
        self._turn_log = turn_log
        self._views: dict[str, DialogueLog] = {}
        self._next_read_times_s: dict[str, float] = {}

    async def add_tenant(self, tenant_name: str) -> None:
        view = self._open_view(tenant_name)
        if not view.payloads:
            with contextlib.suppress(UnavailableError):
                await propose_entry(view, 0, True)

    async def has_tenant(self, tenant_name: str) -> bool:
        view = self._open_view(tenant_name)
        next_read_s = self._next_read_times_s.get(tenant_name, -math.inf)
        if not view.payloads and time.monotonic() >= next_read_s:
            with contextlib.suppress(UnavailableError):
                await view.read()
            self._next_read_times_s[tenant_name] = time.monotonic() + ABSENCE_TTL_S
        return bool(view.payloads)

    def _open_view(self, tenant_name: str) -> DialogueLog:
        if tenant_name not in self._views:
            key = build_record_key(tenant_name, "openai-v1")
            self._views[tenant_name] = self._turn_log.open_dialogue(key)
        return self._views[tenant_name]
