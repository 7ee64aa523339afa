"""End users of one API key, whose conversations start with identical requests."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial

from msgspec.structs import replace

from benchmarks.audit.clients import Sender, send_and_disconnect, send_with_retries
from benchmarks.audit.openai_api import CHAT_PATH, RESPONSES_PATH
from benchmarks.audit.record import FRESH_SEED, Operation
from benchmarks.audit.recorder import DisconnectError, Recorder
from stickymoe.client import TokenCallback
from stickymoe.schema import Exchange, TokenEvent, TurnRequest

# How a request names its history. "chain" sends `previous_response_id`.
MODES = ("chat", "responses", "chain")
BEHAVIOR_WEIGHTS = {"send": 6, "disconnect": 2, "stop": 1, "duplicate": 1, "regenerate": 1}
REPLY_TOKENS = 6
PAGE_LIMITS = (1, 2, 100)
USER_NAME_SUFFIXES = ("", "@example.com", "/#é &+%2F")


class Conversation:
    """`user` may be empty. A `window` above 0 limits the exchanges that a request resends."""

    def __init__(
        self,
        recorder: Recorder,
        rng: random.Random,
        tenant: str,
        user: str,
        modes: Sequence[str] = MODES,
        key_fraction: float = 0.0,
        window: int = 0,
    ) -> None:
        self.user = user
        self.history: tuple[Exchange, ...] = ()
        self.entry_node = ""  # Of each request's first attempt. Empty selects a random node.
        self._id = create_id(rng)
        self._recorder = recorder
        self._rng = rng
        self._tenant = tenant
        self._user_field = rng.choice(["user", "safety_identifier"])
        self._modes = modes
        self._key_fraction = key_fraction
        self._window = window
        self._posts: list[Operation] = []
        self._response_id = ""
        self._first_operation_index = len(recorder.operations)

    def create_private_request(self, shared_request: TurnRequest) -> TurnRequest:
        """The message has a marker, by which purge.py finds the text of a deleted user."""
        return replace(shared_request, message=f"<{self._tenant}:{self._id}>{len(self._posts)}")

    def create_post(self, request: TurnRequest) -> Operation:
        """A `seed` of 0 is omitted from the body."""
        mode, is_keyed = self._rng.choice(self._modes), self._rng.random() < self._key_fraction
        previous_response_id = self._response_id if mode == "chain" else ""
        history = self.history if previous_response_id else self.history[-self._window :]
        return Operation(
            "POST",
            "",
            "",
            request=replace(request, history=history, stream=self._rng.random() < 0.8),
            tenant=self._tenant,
            path=CHAT_PATH if mode == "chat" else RESPONSES_PATH,
            idempotency_key=create_id(self._rng) if is_keyed else "",
            previous_response_id=previous_response_id,
            conversation=self._id,
            user=self.user,
            user_field=self._user_field,
            has_seed=request.seed != 0,
        )

    async def send_post(self, post: Operation, on_token: TokenCallback | None = None) -> Operation:
        send = partial(self._recorder.post_turn, post, on_token=on_token)
        return await self._send_with_retries(send)

    async def run_turn(self, post: Operation, attempt_count: int = 1) -> None:
        """Send concurrent attempts, and continue from any of them."""
        self._posts.append(post)
        attempts = await asyncio.gather(*(self.send_post(post) for _ in range(attempt_count)))
        attempt = self._rng.choice(attempts)
        if attempt.event:
            self._add_exchange(attempt, attempt.event.reply)

    async def run_random_turn(self, request: TurnRequest) -> None:
        rng, post = self._rng, self.create_post(request)
        match rng.choices(*zip(*BEHAVIOR_WEIGHTS.items(), strict=True))[0]:
            case "send":
                await self.run_turn(post)
            case "disconnect":
                send = partial(self._recorder.post_turn, post, self._recorder.choose_node(rng))
                await send_and_disconnect(rng, send, REPLY_TOKENS)
                await self.run_turn(post)
            case "stop":
                character_count = rng.choice([REPLY_TOKENS // 2, REPLY_TOKENS])
                await self.stop_reply(post, self._recorder.choose_node(rng), character_count)
            case "duplicate":
                await self.run_turn(post, 2)
            case "regenerate":
                await self.send_post(post)
                await self.run_turn(self.create_post(replace(request, seed=FRESH_SEED)), 2)
        if self._posts and rng.random() < 0.2:
            await self.send_post(rng.choice(self._posts))

    async def stop_reply(
        self,
        post: Operation,
        node: str,
        character_count: int,
        on_stop: Callable[[], None] = lambda: None,
    ) -> None:
        """Disconnect after `character_count` characters, and keep that text as history."""
        post.request = replace(post.request, stream=True)

        def disconnect_at_limit(progress: TokenEvent) -> None:
            if len(progress.text) >= character_count:
                on_stop()
                raise DisconnectError

        attempt = await self._recorder.post_turn(post, node, disconnect_at_limit)
        if attempt.streamed_text:
            self._add_exchange(attempt, attempt.streamed_text)

    def _add_exchange(self, attempt: Operation, reply: str) -> None:
        self.history = (*(attempt.request.history or ()), Exchange(attempt.request.message, reply))
        self._response_id = attempt.response_id if attempt.path == RESPONSES_PATH else ""

    async def read_dialogues(self) -> None:
        """Read every dialogue that a response or the user's list names."""
        dialogue_ids = self._get_named_ids()
        if self.user:
            limit = self._rng.choice(PAGE_LIMITS)
            send = partial(self._recorder.list_dialogues, self._tenant, self.user, limit)
            dialogue_ids.update((await self._send_with_retries(send)).listed_ids)
        await self._send_to_dialogues(self._recorder.get_dialogue, dialogue_ids)

    async def delete_dialogues(self) -> None:
        await self._send_to_dialogues(self._recorder.delete_dialogue, self._get_named_ids())
        await self._send_requests_after_deletion()

    async def delete_user(self) -> None:
        await self._send_with_retries(partial(self._recorder.delete_user, self._tenant, self.user))
        await self._send_requests_after_deletion()

    async def _send_requests_after_deletion(self) -> None:
        await asyncio.gather(
            *(self.send_post(post) for post in self._posts if post.idempotency_key)
        )
        await self.read_dialogues()

    def _get_named_ids(self) -> set[str]:
        operations = self._recorder.operations[self._first_operation_index :]
        return {item.dialogue_id for item in operations if item.conversation == self._id} - {""}

    async def _send_to_dialogues(
        self, send: Callable[..., Awaitable[Operation]], dialogue_ids: Iterable[str]
    ) -> None:
        senders = (partial(send, tenant=self._tenant, dialogue_id=item) for item in dialogue_ids)
        await asyncio.gather(*map(self._send_with_retries, senders))

    async def _send_with_retries(self, send: Sender) -> Operation:
        return await send_with_retries(self._recorder, self._rng, send, self.entry_node)


def create_id(rng: random.Random) -> str:
    return f"{rng.getrandbits(48):012x}"


def create_shared_requests(rng: random.Random) -> list[TurnRequest]:
    """Half of all groups start with the same message as each other."""
    marker, system, seed = (
        f"<{create_id(rng)}>",
        rng.choice([None, "Be brief."]),
        rng.choice([0, 7]),
    )
    messages = [rng.choice(["Hi", marker]), f"{marker}Go on", f"{marker}Why?"]
    return [
        TurnRequest(
            message=message, system=system, max_tokens=REPLY_TOKENS, seed=seed, ignore_eos=True
        )
        for message in messages[: rng.randint(1, len(messages))]
    ]


async def run_end_users(
    recorder: Recorder, rng: random.Random, tenant: str, think_s: float
) -> None:
    """Run one group of conversations to their end. Some belong to one user, and some to none."""
    shared_requests, shared_user = create_shared_requests(rng), create_id(rng)

    def create_conversation() -> Conversation:
        own_user = create_id(rng) + rng.choice(USER_NAME_SUFFIXES)
        user = rng.choices(["", shared_user, own_user], [2, 1, 2])[0]
        modes = rng.sample(MODES, rng.choice([1, 1, len(MODES)]))
        key_fraction, window = rng.choice([0, 0.5, 1]), rng.choice([0, 0, 0, 1, 2])
        return Conversation(recorder, rng, tenant, user, modes, key_fraction, window)

    async def run_conversation(conversation: Conversation) -> None:
        has_own_user = conversation.user not in ("", shared_user)
        for index in range(len(shared_requests) + rng.randint(0, 3)):
            await asyncio.sleep(rng.uniform(0, think_s))
            if index == 0 and has_own_user and rng.random() < 0.3:
                conversation.history = rng.choice(conversations).history  # A copied transcript.
            private_request = conversation.create_private_request(shared_requests[0])
            is_shared = index < len(shared_requests)
            await conversation.run_random_turn(
                shared_requests[index] if is_shared else private_request
            )
        await conversation.read_dialogues()
        if rng.random() < 0.3:
            await conversation.delete_dialogues()
        if has_own_user and rng.random() < 0.5:
            await conversation.delete_user()
            successor = Conversation(recorder, rng, tenant, conversation.user)
            await successor.run_turn(successor.create_post(shared_requests[0]))
            await successor.read_dialogues()

    conversations = [create_conversation() for _ in range(rng.randint(3, 5))]
    async with asyncio.TaskGroup() as tasks:
        for conversation in conversations:
            tasks.create_task(run_conversation(conversation))
