"""Streams a confirmed turn's reply, and appends its record after the writes that precede it."""

import asyncio
import time

from stickymoe.config.node_config import NodeAddress
from stickymoe.dialogues.home.running_turn import RunningTurn
from stickymoe.dialogues.keys import (
    build_dialogue_key,
    get_tenant_name,
)
from stickymoe.dialogues.storage.cluster_clock import ClusterClock
from stickymoe.dialogues.storage.records import HistoryCodec, collect_user_keys, encode_record
from stickymoe.dialogues.storage.revocations import list_labels, revoke_call
from stickymoe.dialogues.storage.turn_record import TurnRecord
from stickymoe.dialogues.storage.user_index import UserIndex
from stickymoe.engine.interface import GenerationResult
from stickymoe.engine.turn_phases import record_phases
from stickymoe.errors import NotFoundError
from stickymoe.schema import Usage
from stickymoe.turn_log.service import DialogueLog, HistoryToken, TurnLog


class TurnSaver:
    def __init__(
        self,
        address: NodeAddress,
        codec: HistoryCodec,
        turn_log: TurnLog,
        user_index: UserIndex,
        clock: ClusterClock,
    ) -> None:
        self.prompt_token_count = self.cached_token_count = 0
        self._address = address
        self._codec = codec
        self._turn_log = turn_log
        self._user_index = user_index
        self._clock = clock

    async def stream_and_save(
        self, turn: RunningTurn, view: DialogueLog, history: HistoryToken
    ) -> None:
        """Decide the turn's slot, which may get a competing home's record or a tombstone."""
        turn.require_generation()  # A refused turn must not write to the log.
        reply, result = await self._stream_and_index(turn, view)
        commit_start_ns = time.monotonic_ns()
        self.prompt_token_count += len(turn.request.prompt_token_ids)
        self.cached_token_count += result.num_cached_tokens
        record = await self._create_record(turn, reply, result)
        if not view.is_deleted:  # A deletion at this node empties the shared view.
            view.check_history(history)
        await view.append(turn.call.index, encode_record(record), list_labels(turn.call))
        record_phases("turn_commit", total_ns=time.monotonic_ns() - commit_start_ns)

    async def _stream_and_index(
        self, turn: RunningTurn, view: DialogueLog
    ) -> tuple[str, GenerationResult]:
        user_keys = set(turn.call.origin.user_keys) - collect_user_keys(view.payloads[-1:])
        if not (user_keys or turn.call.origin.source_id):
            return await turn.stream_reply()
        tasks = (
            asyncio.create_task(turn.stream_reply()),
            asyncio.create_task(self._index_dialogue(turn, view, user_keys)),
        )
        try:
            return (await asyncio.gather(*tasks))[0]
        finally:
            for task in tasks:
                task.cancel()

    async def _index_dialogue(
        self, turn: RunningTurn, view: DialogueLog, user_keys: set[str]
    ) -> None:
        """The index write comes first, so an erasure that deletes the source finds this copy."""
        call = turn.call
        await self._user_index.add_dialogue(user_keys, call.key)
        turn.is_indexed = True
        if not call.origin.source_id:
            return
        source_key = build_dialogue_key(get_tenant_name(call.key), call.origin.source_id)
        source = self._turn_log.open_dialogue(source_key)
        await source.read()
        # This also stops an attempt at another home, unless that has saved the turn.
        if source.is_deleted and await revoke_call(call, view):
            raise NotFoundError("the dialogue was deleted")

    async def _create_record(
        self, turn: RunningTurn, reply: str, result: GenerationResult
    ) -> TurnRecord:
        call, request = turn.call, turn.request
        context_ids, cached_count = request.prompt_token_ids, result.num_cached_tokens
        prompt_ids = context_ids[-request.new_token_count :] if call.index else context_ids
        if call.origin.request_id:  # The cache may continue with another request's stopped turn.
            known_count = max(request.parent_token_count, request.shared_token_count)
            cached_count = min(cached_count, known_count)
        return TurnRecord(
            compressed_content=self._codec.compress_turn(
                turn.resolved_input,
                reply,
                result.output_token_ids,
                turn.has_stop_match,
                result.logprobs,
            ),
            prompt_digest=self._codec.compute_prompt_digest(prompt_ids),
            finish_reason="stop"
            if turn.has_stop_match and result.finish_reason == "length"
            else result.finish_reason,
            state_digest=result.state_digest,
            usage=Usage(len(context_ids), cached_count, len(result.output_token_ids)),
            model=self._codec.model_identity,
            home_node=self._address.name,
            home_site=self._address.site,
            expert_sites=result.expert_sites,
            origin=call.origin,
            context_limit=self._codec.context_limit,
            finished_at_s=await self._clock.create_timestamp(),
        )
