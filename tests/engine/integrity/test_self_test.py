"""The self-test passes for every supported shape, and covers each path of a served turn."""

import contextlib
import os
import random
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from stickymoe.config.policies import Policies
from stickymoe.engine.integrity import self_test as self_test_module
from stickymoe.engine.integrity.known_answers import create_test_model, load_known_answers
from stickymoe.engine.integrity.self_test import SelfTest
from stickymoe.engine.step_loop.worker import run_worker
from stickymoe.engine.warmup import prepare_engine
from stickymoe.errors import IntegrityError
from stickymoe.native.loaded_code import find_loaded_code
from tests.support.bit_flips import flip_random_bit
from tests.support.configs import create_node_configs, create_topology
from tests.support.engines import MODEL


def open_self_test(root, model_config=MODEL.config, **policies):
    prepare_engine(MODEL)
    node_config = create_node_configs(root, create_topology(policies=Policies(**policies)))[0]
    return contextlib.closing(SelfTest(node_config, model_config))


@pytest.mark.parametrize(
    ("dimensions", "dispatch"),
    [
        ({"head_dim": 32, "num_experts": 1, "num_experts_per_tok": 1}, "parallel"),
        ({"head_dim": 64, "num_key_value_heads": 4, "moe_intermediate_size": 256}, "serial"),
        (
            {"head_dim": 128, "hidden_size": 4096, "num_experts_per_tok": 8, "vocab_size": 49155},
            "parallel",
        ),
    ],
)
async def test_intact_kernels_pass_for_other_shapes(tmp_path, dimensions, dispatch):
    with open_self_test(tmp_path, replace(MODEL.config, **dimensions), dispatch=dispatch) as test:
        for _ in range(3):
            await test.verify_kernels()
        assert test.scheduler.statistics.decode_tokens > 3 * 44


async def test_self_test_runs_the_serving_step_loop_with_drafts_and_frames(tmp_path):
    with open_self_test(tmp_path) as test:
        await test.verify_kernels()
    assert len(run_worker.signatures) == 1
    engine, experts = test.scheduler.statistics, test.scheduler.exchange.statistics
    assert engine.prefill_tokens > 2048
    assert engine.decode_rows > engine.decode_batches > 0
    assert engine.drafted_tokens > engine.accepted_tokens > 0
    assert experts.expert_calls == experts.remote_expert_calls == experts.served_expert_calls
    assert experts.timed_out_requests == experts.refused_requests == 0


async def test_error_that_changes_no_token_fails_a_later_run(tmp_path):
    with open_self_test(tmp_path) as test:
        await test.verify_kernels()
        test.scheduler.decoder.rms_norm_eps *= 1.25
        with pytest.raises(IntegrityError, match=r"request 'long' gave .* expected"):
            await test.verify_kernels()


async def test_step_loop_that_makes_no_progress_fails(tmp_path, monkeypatch):
    monkeypatch.setattr(self_test_module, "TIMEOUT_S", 1)
    with open_self_test(tmp_path) as test:
        test.scheduler.max_cohort_count = 0
        with pytest.raises(IntegrityError, match="did not finish the self-test in 1 s"):
            await test.verify_kernels()


def test_known_answers_with_a_flipped_bit_are_computed_again(tmp_path, monkeypatch):
    monkeypatch.setenv("STICKYMOE_CACHE_DIR", str(tmp_path))
    model = create_test_model(MODEL.config)
    expected = load_known_answers(model)
    (path,) = tmp_path.glob("kernels/*/*")
    content = path.read_bytes()
    flip_random_bit(path, random.Random(0))
    assert load_known_answers(model) == expected
    assert path.read_bytes() == content


async def test_flipped_bit_in_code_that_the_requests_do_not_run_fails(tmp_path):
    with open_self_test(tmp_path) as test, Path("/proc/self/mem").open("r+b") as memory:
        code = np.frombuffer(find_loaded_code(run_worker), np.uint8)
        address, padding_byte = code.ctypes.data + len(code) - 1, code[-1]
        os.pwrite(memory.fileno(), bytes([padding_byte ^ 1]), address)
        try:
            with pytest.raises(IntegrityError, match="machine code has changed"):
                await test.verify_kernels()
        finally:
            os.pwrite(memory.fileno(), bytes([padding_byte]), address)
