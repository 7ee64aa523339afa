"""Kernels index with a request's positions and token ids, so the engine must check both."""

import dataclasses

import pytest
from msgspec.structs import replace

from stickymoe.engine import warmup
from stickymoe.errors import ContextLengthExceededError, InvalidRequestError, UsageError
from stickymoe.model.config import MAX_CONTEXT_TOKENS
from tests.support.engines import MODEL, create_request, start_engines


async def test_a_request_outside_the_kernels_limits_reserves_nothing(tmp_path):
    cases = [
        (ContextLengthExceededError, create_request("key", MAX_CONTEXT_TOKENS, max_tokens=1)),
        (ContextLengthExceededError, create_request("key", 1, max_tokens=MAX_CONTEXT_TOKENS)),
        (InvalidRequestError, create_request("key", 0)),
        (InvalidRequestError, create_request("key", 1, history=[-1])),
        (InvalidRequestError, create_request("key", 1, history=[MODEL.config.vocab_size])),
    ]
    async with start_engines(tmp_path) as (node, *_):
        for error_type, request in cases:
            with pytest.raises(error_type):
                node.engine.submit(request, lambda _token_ids: None)
        assert node.engine.get_load().running_count == node.kv_cache.get_usage().lease_count == 0
        longest_request = create_request("key", MAX_CONTEXT_TOKENS - 1, max_tokens=1)
        node.engine.submit(longest_request, lambda _token_ids: None).abort()


def test_a_model_with_more_layers_than_a_frame_can_name_is_refused(monkeypatch):
    def create_model(num_layers):
        return dataclasses.replace(MODEL, config=replace(MODEL.config, num_layers=num_layers))

    monkeypatch.setattr(warmup, "open_packed_model", lambda model: model)
    assert warmup.prepare_engine(create_model(256)).config.num_layers == 256
    with pytest.raises(UsageError, match="num_layers=257"):
        warmup.prepare_engine(create_model(257))
