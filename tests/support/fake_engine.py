"""An engine whose reply is a hash of the context and sampling parameters, with pause points."""

import asyncio
import copy
import hashlib
import itertools
import math
import operator
from collections import UserDict
from functools import partial

from stickymoe.engine.interface import EngineLoad, GenerationResult
from stickymoe.errors import UnavailableError


def compute_reply(context_ids, sampling):
    """Return the reply's token ids and state digest."""
    state = hashlib.shake_128(repr((list(map(int, context_ids)), sampling)).encode())
    return [32 + byte % 95 for byte in state.digest(sampling.max_tokens)], state.hexdigest(8)


class FakeGeneration:
    repeated_token_count = 0

    def __init__(self, cache_key, generate):
        self.cache_key = cache_key
        self.stop_token_count = None
        self.task = asyncio.create_task(generate(self))

    def stop_after(self, token_count, reason="stop"):
        self.stop_token_count, self.stop_reason = token_count, reason

    async def wait(self):
        return await asyncio.shield(self.task)

    def abort(self):
        self.task.cancel()


class ObservedCaches(UserDict):
    """Token ids by cache key. Reports keys as `KvCacheManager.subscribe_keys` does."""

    on_added = on_removed = staticmethod(lambda _key: None)

    def __setitem__(self, key, token_ids):
        if key not in self:
            self.on_added(key)
        super().__setitem__(key, token_ids)

    def __delitem__(self, key):
        super().__delitem__(key)
        self.on_removed(key)


class FakeEngine:
    """Generations pause after `token_limit` tokens, until the test raises it or sets `failure`."""

    def __init__(self):
        self.caches = ObservedCaches()
        self.standby_keys = set()
        self.generations = []
        self.reset()

    def reset(self):
        self.token_limit = math.inf
        self.pressure = self.token_gap_s = 0.0
        self.is_paced = False
        self.refusal = None
        self.failure = None
        self.forced_reply = None
        self.requests = []

    @property
    def running_count(self):
        return sum(not generation.task.done() for generation in self.generations)

    def submit(self, request, on_tokens):
        if self.refusal is not None:
            raise copy.copy(self.refusal)
        self.requests.append(request)
        generate = partial(self._generate_tokens, request, on_tokens)
        self.generations.append(FakeGeneration(request.cache_key, generate))
        return self.generations[-1]

    def drop_cache(self, cache_key):
        self.caches.pop(cache_key, None)

    def rename_cache(self, cache_key, new_key, token_count):
        if cache_key not in self.caches or self.is_using_cache(cache_key):
            return False
        self.caches[new_key] = self.caches.pop(cache_key)[:token_count]
        return True

    def is_using_cache(self, cache_key):
        return any(
            item.cache_key == cache_key and not item.task.done() for item in self.generations
        )

    def get_load(self):
        return EngineLoad(
            0.0,
            self.running_count,
            0.0,
            self.pressure > 1,
            self.pressure,
            token_gap_s=self.token_gap_s,
        )

    async def _generate_tokens(self, request, on_tokens, generation):
        context_ids = request.prompt_token_ids.tolist()
        parent_ids = self.caches.get(request.parent_cache_key, [])[: request.parent_token_count]
        matches = map(operator.eq, self.caches.get(request.cache_key, parent_ids), context_ids)
        cached_count = sum(itertools.takewhile(bool, matches))
        self.standby_keys.discard(request.cache_key)
        cache = self.caches[request.cache_key] = list(context_ids)
        reply_ids, digest = compute_reply(context_ids, request.sampling)
        if self.forced_reply is not None:
            reply_ids = list(self.forced_reply[: request.sampling.max_tokens])
        forced_count = len(request.forced_token_ids)
        if reply_ids[:forced_count] != list(request.forced_token_ids):
            raise UnavailableError("the tokens sent so far differ from the recomputed reply")
        for token_index, token_id in enumerate(reply_ids):
            while token_index >= max(self.token_limit, forced_count):
                if self.failure is not None:
                    raise self.failure
                if generation.stop_token_count is not None:
                    break
                await asyncio.sleep(0.005)
            if generation.stop_token_count is None:
                cache.append(token_id)
                on_tokens([token_id])
            if (token_count := generation.stop_token_count) is not None:
                reason = generation.stop_reason
                return GenerationResult(reply_ids[:token_count], reason, digest, cached_count)
            await asyncio.sleep(0)
        return GenerationResult(reply_ids, "length", digest, cached_count)
