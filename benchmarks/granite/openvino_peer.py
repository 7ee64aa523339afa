"""Serves chat completions from OpenVINO GenAI, with continuous batching and prefix caching.

    optimum-cli export openvino -m ibm-granite/granite-3.1-1b-a400m-instruct \
        --weight-format int8 MODEL_DIRECTORY
    PYTHON benchmarks/granite/openvino_peer.py MODEL_DIRECTORY

PYTHON needs `optimum-intel`, `openvino-genai` and `aiohttp`.
"""

import argparse
import asyncio
import itertools
import json
import queue
import threading

import numpy as np
import openvino
import openvino_genai
from aiohttp import web
from transformers import AutoTokenizer

CACHE_GIB = 4


class Peer:
    def __init__(self, model_directory):
        config = openvino_genai.SchedulerConfig()
        config.cache_size, config.enable_prefix_caching = CACHE_GIB, True
        self._pipeline = openvino_genai.ContinuousBatchingPipeline(model_directory, config, "CPU")
        self._tokenizer = AutoTokenizer.from_pretrained(model_directory)
        self._requests = queue.SimpleQueue()
        threading.Thread(target=self._run_steps, daemon=True).start()

    def _run_steps(self):
        """Each request's `on_tokens` gets new token ids, and then None."""
        request_ids, running = itertools.count(), []
        while True:
            while not (running and self._requests.empty()):
                prompt, config, on_tokens = self._requests.get()
                handle = self._pipeline.add_request(next(request_ids), prompt, config)
                running.append((handle, on_tokens))
            self._pipeline.step()
            for handle, on_tokens in list(running):
                while handle.can_read():
                    for output in handle.read().values():
                        on_tokens(output.generated_ids)
                if handle.get_status() != openvino_genai.GenerationStatus.RUNNING:
                    on_tokens(None)
                    running.remove((handle, on_tokens))

    async def complete_chat(self, request):
        body, loop, updates = await request.json(), asyncio.get_running_loop(), asyncio.Queue()
        text = self._tokenizer.apply_chat_template(
            body["messages"], add_generation_prompt=True, tokenize=False
        )
        prompt_ids = self._tokenizer.encode(text, add_special_tokens=False)
        config = openvino_genai.GenerationConfig(
            max_new_tokens=body["max_completion_tokens"],
            ignore_eos=body["ignore_eos"],
            do_sample=True,
            temperature=body["temperature"],
        )
        prompt = openvino.Tensor(np.array([prompt_ids], np.int64))
        self._requests.put(
            (prompt, config, lambda item: loop.call_soon_threadsafe(updates.put_nowait, item))
        )
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await response.prepare(request)

        async def send_chunk(**fields):
            chunk = {"object": "chat.completion.chunk", **fields}
            await response.write(f"data: {json.dumps(chunk)}\n\n".encode())

        token_count = 0
        while (token_ids := await updates.get()) is not None:
            if token_ids:
                token_count += len(token_ids)
                delta = {"content": self._tokenizer.decode(token_ids)}
                await send_chunk(choices=[{"index": 0, "delta": delta}])
        usage = {"prompt_tokens": len(prompt_ids), "completion_tokens": token_count}
        await send_chunk(choices=[], usage=usage)
        await response.write(b"data: [DONE]\n\n")
        return response


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_directory")
    parser.add_argument("--port", type=int, default=8000)
    arguments = parser.parse_args()
    application = web.Application()
    application.router.add_post(
        "/v1/chat/completions", Peer(arguments.model_directory).complete_chat
    )
    web.run_app(application, host="127.0.0.1", port=arguments.port)
