"""Sends turns with the official OpenAI SDK, through either endpoint, streamed or not."""

import ssl
from dataclasses import dataclass, field

import openai

MODEL_NAME = "synthetic-small"
TIMEOUT_S = 120
# Otherwise each client loads the CA certificates again.
SSL_CONTEXT = ssl.create_default_context()


@dataclass(frozen=True)
class Reply:
    id: str
    text: str
    finish_reason: str
    prompt_tokens: int
    cached_tokens: int
    completion_tokens: int
    dialogue_id: str
    index: int


def create_client(url, key="alice", max_retries=0):
    """The client validates every body and event against the SDK's schema."""
    return openai.AsyncOpenAI(
        base_url=f"{url}/v1",
        api_key=key,
        max_retries=max_retries,
        timeout=TIMEOUT_S,
        http_client=openai.DefaultAsyncHttpxClient(verify=SSL_CONTEXT),
        _strict_response_validation=True,
    )


def build_messages(*texts, system=None):
    """Return messages that alternate between the user and the assistant."""
    roles = ("user", "assistant")
    messages = [{"role": roles[index % 2], "content": text} for index, text in enumerate(texts)]
    return messages if system is None else [{"role": "system", "content": system}, *messages]


@dataclass
class TurnSender:
    """`deltas` collects the streamed text of all turns."""

    endpoint: str
    is_streamed: bool
    key: str = "alice"
    deltas: list[str] = field(default_factory=list)

    async def send(self, node, messages, max_tokens=12, headers=None, max_retries=0, **fields):
        options = {
            "model": MODEL_NAME,
            "stream": self.is_streamed,
            "extra_headers": headers,
            "extra_body": fields,
        }
        send = self._send_chat if self.endpoint == "chat" else self._send_response
        async with create_client(node.url, self.key, max_retries) as client:
            headers, *outputs = await send(client, messages, max_tokens, options)
        return Reply(*outputs, headers["X-Dialogue-Id"], int(headers["X-Turn-Index"]))

    async def _send_chat(self, client, messages, max_tokens, options):
        response = await client.chat.completions.with_raw_response.create(
            messages=messages,
            max_completion_tokens=max_tokens,
            stream_options={"include_usage": True},
            **options,
        )
        if self.is_streamed:
            text = ""
            async for result in response.parse():
                for choice in result.choices:
                    self.deltas.append(choice.delta.content or "")
                    text += self.deltas[-1]
        else:
            result = response.parse()
            (choice,) = result.choices
            text = choice.message.content
        usage = result.usage
        counts = (
            usage.prompt_tokens,
            usage.prompt_tokens_details.cached_tokens,
            usage.completion_tokens,
        )
        return response.headers, result.id, text, choice.finish_reason, *counts

    async def _send_response(self, client, messages, max_tokens, options):
        response = await client.responses.with_raw_response.create(
            input=messages, max_output_tokens=max_tokens, **options
        )
        result = await self._read_events(response.parse()) if self.is_streamed else response.parse()
        usage = result.usage
        counts = usage.input_tokens, usage.input_tokens_details.cached_tokens, usage.output_tokens
        finish_reason = {"completed": "stop", "incomplete": "length"}[result.status]
        return response.headers, result.id, result.output_text, finish_reason, *counts

    async def _read_events(self, stream):
        text, sequence_number = "", -1
        async for event in stream:
            is_delta = event.type == "response.output_text.delta"
            if is_delta:
                assert event.delta
                self.deltas.append(event.delta)
                text += event.delta
            sequence_number += len(event.delta) if is_delta else 1
            assert event.sequence_number == sequence_number
        assert (event.type, event.response.output_text) == ("response.completed", text)
        return event.response


async def get_transcript(node, dialogue_id):
    """Return a dialogue's messages and replies, imported ones included."""
    turns = (await node.client.get_dialogue(dialogue_id)).turns
    exchanges = [*(turns[0].history or ()), *turns]
    return [text for exchange in exchanges for text in (exchange.message, exchange.reply)]
