"""Writes the index records that earlier releases did not save with their turns.

Each node indexes the dialogues of its own replica in the background, when it starts.
"""

import asyncio
import re
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec

from stickymoe.dialogues.branches import remove_context
from stickymoe.dialogues.history_index import is_record_key
from stickymoe.dialogues.openai_tenants import OpenAiTenants
from stickymoe.dialogues.record_writer import RecordWriter
from stickymoe.dialogues.request_claims import REQUEST_ID_PATTERN, get_request_tag, is_legacy_id
from stickymoe.dialogues.storage.contended_append import propose_entry
from stickymoe.dialogues.storage.record_keys import (
    build_dialogue_key,
    build_record_key,
    compute_digest,
)
from stickymoe.dialogues.storage.records import decode_context, decode_record, has_complete_index
from stickymoe.dialogues.storage.user_index import UserIndex
from stickymoe.dialogues.suffix_index import (
    StreamSuffixIndex,
    SuffixIndex,
    compute_prompt_digests,
    compute_suffix_digests,
)
from stickymoe.errors import RetryableError, UnavailableError
from stickymoe.model.chat_input import to_turn
from stickymoe.schema import TurnInput
from stickymoe.tasks import contain_failure
from stickymoe.turn_log.service import TurnLog

UNTAGGED_ID_PATTERN = re.compile("[o0-9a-f][0-9a-f]{31}")
RETRY_INTERVAL_S = 2.0
# A smaller log without such dialogues is scanned at each start, and gets no completion record.
MIN_RECORDED_KEY_COUNT = 10_000
# Records of old prompts can double the log, and must leave this much free space for new turns.
MIN_FREE_FRACTION_OF_LOG = 0.5


class LegacyIndex:
    def __init__(
        self,
        node_name: str,
        turn_log: TurnLog,
        user_index: UserIndex,
        tenants: OpenAiTenants,
        writer: RecordWriter,
    ) -> None:
        self._node_name = node_name
        self._turn_log = turn_log
        self._suffixes = SuffixIndex(turn_log, writer)
        self._stream_suffixes = StreamSuffixIndex(turn_log, writer)
        self._id_tries = user_index
        self._tenants = tenants

    async def index_local_dialogues(self) -> None:
        await _retry_until_available(self._scan_replica)
        await _retry_until_available(self._scan_unindexed_prompts)

    async def index_prompts(self, key: str) -> None:
        """Write the records of `TurnIndexer` for a dialogue's saved turns. Idempotent."""
        tenant_name, _, dialogue_id = key.partition("/")
        if not (payloads := await self._read_payloads(key)):
            return
        _, exchanges = decode_context(payloads)
        inherited_keys: set[str] = set()
        for index, payload in enumerate(payloads, len(exchanges) - len(payloads)):
            origin = decode_record(payload).origin
            inherited_keys.update(origin.user_keys)
            if origin.request_id:
                continue
            for user_keys in {origin.user_keys, origin.user_keys or tuple(sorted(inherited_keys))}:
                message = exchanges[index].message
                digests = compute_prompt_digests(user_keys, exchanges[:index], message)
                # The read finds another replica's entry without a ballot.
                await self._stream_suffixes.read_matches(tenant_name, digests)
                await self._stream_suffixes.add_turn(tenant_name, digests, dialogue_id)

    async def find_branch_id(
        self, tenant_name: str, idempotency_key: bytes, turn_input: TurnInput
    ) -> str | None:
        """Return the branch that 4ef07f7 saved for a keyed request. Raises RetryableError.

        `turn_input` needs a resolved `max_tokens`.
        """
        async for buckets in self._id_tries.read_buckets(_build_trie_key(tenant_name, turn_input)):
            for bucket in buckets:
                for dialogue_id in bucket.list_dialogue_ids():
                    key = build_dialogue_key(tenant_name, dialogue_id)
                    payloads = await self._read_payloads(key)
                    if payloads and dialogue_id == compute_digest(
                        tenant_name, idempotency_key, _decode_turn_input(payloads[0])
                    ):
                        return dialogue_id
        return None

    async def _scan_unindexed_prompts(self) -> None:
        """Has no completion record, because any later turn may be saved without its record too."""
        async for key, last_payload in self._turn_log.scan_last_payloads():
            async with contain_failure("index legacy turns"):
                if _may_have_unindexed_prompts(key, last_payload):
                    await _retry_until_available(partial(self._index_prompts_within_margin, key))

    async def _index_prompts_within_margin(self, key: str) -> None:
        statistics = self._turn_log.get_statistics()
        if statistics.disk_free_bytes < MIN_FREE_FRACTION_OF_LOG * statistics.file_bytes:
            raise UnavailableError(f"only disk_free_bytes={statistics.disk_free_bytes} remain")
        await self.index_prompts(key)

    async def _scan_replica(self) -> None:
        version = self._turn_log.get_recovery_version()
        completion_key = build_record_key("", "legacy-index-v1", self._node_name, version)
        key_count, needs_record = 0, False
        async for key, last_payload in self._turn_log.scan_last_payloads():
            key_count += 1
            await self._record_tenant(key)
            is_legacy = False
            async with contain_failure("index legacy turns"):
                is_legacy = _may_have_legacy_turns(key, last_payload)
            if not needs_record and (is_legacy or key_count >= MIN_RECORDED_KEY_COUNT):
                if await self._read_payloads(completion_key):
                    return
                needs_record = True
            if is_legacy:
                await _retry_until_available(partial(self._index_dialogue, key))
        if needs_record:
            view = self._turn_log.open_dialogue(completion_key)
            await _retry_until_available(partial(propose_entry, view, 0, key_count))

    async def _record_tenant(self, key: str) -> None:
        tenant_name, _, dialogue_id = key.partition("/")
        is_openai_dialogue = REQUEST_ID_PATTERN.fullmatch(dialogue_id)
        if is_openai_dialogue and not await self._tenants.has_tenant(tenant_name):
            await self._tenants.add_tenant(tenant_name)

    async def _index_dialogue(self, key: str) -> None:
        tenant_name, _, dialogue_id = key.partition("/")
        if not (payloads := await self._read_payloads(key)):
            return
        first_input = _decode_turn_input(payloads[0])
        if is_legacy_id(dialogue_id) and first_input.history:
            await self._id_tries.add_dialogue([_build_trie_key(tenant_name, first_input)], key)
        _, exchanges = decode_context(payloads)
        for exchange_count, payload in enumerate(payloads, len(first_input.history or ()) + 1):
            origin = decode_record(payload).origin
            if get_request_tag(origin.request_id):
                return
            digests = compute_suffix_digests(origin.user_keys, exchanges[:exchange_count])
            # The read finds another replica's entry without a ballot.
            await self._suffixes.read_dialogue_ids(tenant_name, digests)
            await self._suffixes.add_turn(tenant_name, digests, dialogue_id)

    async def _read_payloads(self, key: str) -> list[bytes]:
        view = self._turn_log.open_dialogue(key)
        await view.read()
        return view.payloads


def _may_have_legacy_turns(key: str, last_payload: bytes) -> bool:
    """A client of the dialogue API may also choose 32 hexadecimal digits as its id."""
    _, _, dialogue_id = key.partition("/")
    if not (last_payload and UNTAGGED_ID_PATTERN.fullmatch(dialogue_id)):
        return False
    return not is_legacy_id(dialogue_id) or decode_record(last_payload).context_limit is None


def _may_have_unindexed_prompts(key: str, last_payload: bytes) -> bool:
    return bool(last_payload) and not is_record_key(key) and not has_complete_index([last_payload])


def _decode_turn_input(payload: bytes) -> TurnInput:
    return msgspec.convert(
        msgspec.to_builtins(to_turn(decode_record(payload).turn_input)), TurnInput
    )


def _build_trie_key(tenant_name: str, turn_input: TurnInput) -> str:
    return build_record_key(tenant_name, "legacy-branch-v1", remove_context(turn_input))


async def _retry_until_available(operation: Callable[[], Awaitable[None]]) -> None:
    async with contain_failure("index legacy turns"):
        while True:
            try:
                return await operation()
            except RetryableError:
                await asyncio.sleep(RETRY_INTERVAL_S)
