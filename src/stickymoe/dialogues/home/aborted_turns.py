"""Releases what a turn that was not saved leaves at its node, once no retry needs it."""

import asyncio
import contextlib

from stickymoe.dialogues.home.history_matcher import HistoryMatch
from stickymoe.dialogues.home.running_turn import RunningTurn
from stickymoe.dialogues.home.state import HomeState
from stickymoe.dialogues.keys import (
    DialogueKey,
    build_dialogue_key,
    get_tenant_name,
)
from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.storage.key_aliases import is_alias
from stickymoe.dialogues.storage.records import decode_record
from stickymoe.dialogues.storage.revocations import is_keyed_log, is_revoked
from stickymoe.errors import (
    RetryableError,
)
from stickymoe.tasks import TaskSet
from stickymoe.turn_log.service import DialogueLog


class AbortedTurns:
    def __init__(self, node_name: str, state: HomeState, tasks: TaskSet) -> None:
        self._node_name = node_name
        self._state = state
        self._timeouts = state.timeouts
        self._tasks = tasks
        self._release_tasks: dict[DialogueKey, asyncio.Task[None]] = {}

    def record_end(self, turn: RunningTurn, view: DialogueLog, match: HistoryMatch) -> None:
        """Call when any turn has ended. A saved one leaves nothing to release."""
        call, checkpoints = turn.call, self._state.checkpoints
        is_unsaved = checkpoints.is_unsaved(call.key)
        if turn.was_admitted and (is_unsaved or not self._has_saved_last_turn(view)):
            checkpoints.mark_aborted(call)
            if (retry_key := call.get_long_retry_key()) is not None:
                self._state.hints.announce_home(retry_key)
            self._schedule_release(turn, match)

    def _has_saved_last_turn(self, view: DialogueLog) -> bool:
        payloads = view.payloads
        if not payloads or is_alias(payloads):
            return False
        return decode_record(payloads[-1]).home_node == self._node_name

    def _schedule_release(self, turn: RunningTurn, match: HistoryMatch) -> None:
        """Release an aborted turn's state later, unless this node is then its dialogue's home."""
        key, origin = turn.call.key, turn.call.origin
        if (task := self._release_tasks.get(key)) is not None:
            task.cancel()
        sources = {
            self._state.checkpoints.get_saved_key(key)
            or (match.cache.key if match.cache else None),
            build_dialogue_key(get_tenant_name(key), origin.source_id)
            if origin.source_id
            else None,
        }
        is_erasable = turn.is_indexed or not origin.user_keys
        release = self._release_unless_home(
            turn.call.remove_messages(), list(filter(None, sources)), is_erasable
        )
        self._release_tasks[key] = self._tasks.spawn_task(release)

    async def _wait_for_deletion(self, call: TurnCall, source_keys: list[DialogueKey]) -> None:
        """No watch reports a revocation, or that another request has taken `call`'s key."""
        while True:
            for key in [*source_keys, *filter(is_keyed_log, [call.key])]:
                view = self._state.open_view(key)
                with contextlib.suppress(RetryableError):
                    await view.read()
                is_ended = key == call.key and (view.payloads or is_revoked(call, view))
                if view.is_deleted or is_ended:
                    return
            await asyncio.sleep(self._timeouts.source_check_interval_s)

    async def _release_unless_home(
        self, call: TurnCall, source_keys: list[DialogueKey], may_keep_cache: bool
    ) -> None:
        """The cache holds the text of `source_keys`, whose deletion no watch reports."""
        key = call.key
        await asyncio.sleep(self._timeouts.release_delay_s)
        view = self._state.open_view(key)
        with contextlib.suppress(RetryableError):
            await view.read()
        is_unsaved = view.home == self._node_name and not (view.payloads or view.is_deleted)
        if is_unsaved and may_keep_cache:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(
                    self._timeouts.unsaved_cache_ttl_s - self._timeouts.release_delay_s
                ):
                    await self._wait_for_deletion(call, source_keys)
        while self._state.has_running_turn(key):
            await self._state.wait_for_turn(key)
        view = self._state.get_retained_view(key) or view
        saved_key = self._state.restore_cache_name(key)
        is_home = view.home == self._node_name and view.payloads and not is_alias(view.payloads)
        if not is_home or saved_key or self._state.checkpoints.is_unsaved(key):
            self._state.release(key, keeps_standby_copy=bool(view.payloads))
        del self._release_tasks[key]
