"""Lists and erases the dialogues of an end user.

The index names a dialogue before its turn is saved, and after it is deleted. So each operation
confirms a dialogue by reading it.
"""

import asyncio
import contextlib
import re
import reprlib
from collections.abc import AsyncGenerator
from functools import partial

from msgspec.structs import replace

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.erasure.deletion import DialogueDeleter
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.keys import (
    build_dialogue_key,
)
from stickymoe.dialogues.storage.key_aliases import get_first_request_tag
from stickymoe.dialogues.storage.recent_dialogues import select_recent_page, summarize_dialogue
from stickymoe.dialogues.storage.records import collect_user_keys
from stickymoe.dialogues.storage.request_ids import OPENAI_DIALOGUE_ID_PATTERN, build_public_id
from stickymoe.dialogues.storage.user_index import (
    PATH_DIGITS,
    Bucket,
    build_user_keys,
    get_bucket_order,
)
from stickymoe.errors import InvalidRequestError, UnavailableError
from stickymoe.schema import DialoguePage, DialogueSummary, PageQuery
from stickymoe.tasks import run_pipelined

CURSOR_PATTERN = re.compile(rf"b([{PATH_DIGITS}]{{0,43}})-([0-9]{{1,2}})")
MAX_CONCURRENT_DIALOGUES = 32
MAX_ERASURE_PASS_COUNT = 8


class EndUserService:
    """Each method raises ServiceError, and works at any node."""

    def __init__(self, home: Home, deleter: DialogueDeleter) -> None:
        self._home = home
        self._deleter = deleter

    async def list_dialogues(
        self, tenant: Tenant, query: PageQuery, is_exclusive: bool
    ) -> DialoguePage:
        """With `is_exclusive`, omit the dialogues that also have another end user.

        In the stable order a dialogue keeps its rank, so pages neither skip nor repeat it.
        """
        if query.order == "recent":
            dialogues = self._iterate_dialogues(tenant, replace(query, after=None), is_exclusive)
            return await select_recent_page((item async for item, _ in dialogues), query)
        page: list[DialogueSummary] = []
        after = query.after
        async with contextlib.aclosing(
            self._iterate_dialogues(tenant, query, is_exclusive)
        ) as dialogues:
            async for summary, cursor in dialogues:
                if len(page) == query.limit:
                    return DialoguePage(page, has_more=True, next_cursor=after)
                page.append(summary)
                after = cursor
        return DialoguePage(page, has_more=False, next_cursor=None)

    async def erase_dialogues(self, tenant: Tenant, user: str) -> None:
        """After a failure, a repeated call skips the buckets that this one has finished."""
        (user_key,) = build_user_keys(tenant.name, [user])
        # A request that copies a response is indexed before it confirms that the response exists.
        # So a copy of what one pass deletes is either never saved, or new in a later pass.
        known_ids: set[str] = set()
        for _ in range(MAX_ERASURE_PASS_COUNT):
            known_count = len(known_ids)
            async for buckets in self._home.user_index.read_buckets(user_key):
                known_ids.update(*(bucket.list_dialogue_ids() for bucket in buckets))
                await self._erase_buckets(tenant, user_key, buckets)
            if len(known_ids) == known_count:
                return
        raise UnavailableError(
            f"user={reprlib.repr(user)} had new dialogues in each of {MAX_ERASURE_PASS_COUNT} "
            "erasure passes: stop that end user's requests, and retry"
        )

    async def _iterate_dialogues(
        self, tenant: Tenant, query: PageQuery, is_exclusive: bool
    ) -> AsyncGenerator[tuple[DialogueSummary, str], None]:
        """Yield each saved dialogue that follows the cursor `query.after`, and its cursor."""
        (user_key,) = build_user_keys(tenant.name, [query.user])
        read_summary = partial(
            self._read_summary, tenant, user_key, is_exclusive, query.order == "recent"
        )
        start_path, start_index = _parse_cursor(query.after)
        start = get_bucket_order(start_path), start_index
        # A bucket that was rebuilt after a data loss may repeat the ids of its descendants.
        earlier_ids: set[str] = set()
        async for buckets in self._home.user_index.read_buckets(user_key, start_path):
            entries = [
                (dialogue_id, f"b{bucket.path}-{index}")
                for bucket in buckets
                for index, dialogue_id in bucket.list_unerased_entries()
                if (get_bucket_order(bucket.path), index) > start and dialogue_id not in earlier_ids
            ]
            earlier_ids.update(*(bucket.list_dialogue_ids() for bucket in buckets))
            for offset in range(0, len(entries), MAX_CONCURRENT_DIALOGUES):
                batch = entries[offset : offset + MAX_CONCURRENT_DIALOGUES]
                reads = (read_summary(item) for item, _ in batch)
                for summary, (_, cursor) in zip(await asyncio.gather(*reads), batch, strict=True):
                    if summary is not None:
                        yield summary, cursor

    async def _read_summary(
        self, tenant: Tenant, user_key: str, is_exclusive: bool, has_details: bool, dialogue_id: str
    ) -> DialogueSummary | None:
        """Return None unless the dialogue has a saved turn of `user_key`."""
        view = self._home.open_view(build_dialogue_key(tenant.name, dialogue_id))
        await view.read()
        user_keys = collect_user_keys(view.payloads)
        if user_key not in user_keys or (is_exclusive and len(user_keys) > 1):
            return None
        public_id = build_public_id(dialogue_id, get_first_request_tag(view.payloads))
        return (
            summarize_dialogue(public_id, view.payloads)
            if has_details
            else DialogueSummary(public_id)
        )

    async def _erase_buckets(self, tenant: Tenant, user_key: str, buckets: list[Bucket]) -> None:
        deleted_ids: set[str] = set()

        def record_deletion(dialogue_id: str, is_deleted: bool) -> None:
            if is_deleted:
                deleted_ids.add(dialogue_id)

        async def mark_erased(bucket: Bucket) -> None:
            entries = bucket.list_unerased_entries()
            if entries and all(dialogue_id in deleted_ids for _, dialogue_id in entries):
                await bucket.mark_erased()

        await run_pipelined(
            partial(self._erase_dialogue, tenant, user_key),
            record_deletion,
            [
                dialogue_id
                for bucket in buckets
                for _, dialogue_id in bucket.list_unerased_entries()
            ],
            MAX_CONCURRENT_DIALOGUES,
        )
        await asyncio.gather(*map(mark_erased, buckets))

    async def _erase_dialogue(self, tenant: Tenant, user_key: str, dialogue_id: str) -> bool:
        """Returns False if the user's turn is not saved, and others may use the id."""
        key = build_dialogue_key(tenant.name, dialogue_id)
        view = self._home.open_view(key)
        await view.read()
        if OPENAI_DIALOGUE_ID_PATTERN.fullmatch(dialogue_id):
            # A running request may hold a copy of erased turns.
            await self._deleter.revoke_requests(key, view, user_key)
        if not view.is_deleted and user_key not in collect_user_keys(view.payloads):
            if view.home is not None:
                await self._deleter.discard_paused_turn(key, view.home)
            return False
        if not view.is_deleted:
            await self._deleter.delete(key)
        return True


def _parse_cursor(cursor: str | None) -> tuple[str, int]:
    """Return the bucket path and entry index of the last dialogue of the previous page."""
    if cursor is None:
        return "", -1
    if (match := CURSOR_PATTERN.fullmatch(cursor)) is None:
        raise InvalidRequestError(f"after={reprlib.repr(cursor)} is not a next_cursor")
    return match[1], int(match[2])
