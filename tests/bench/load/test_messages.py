import itertools

import numpy as np

from stickymoe.bench.conversations import Reply
from stickymoe.bench.load.messages import RequestFactory
from stickymoe.bench.load.openai_client import build_chat_body, build_response_body
from stickymoe.bench.load.schedule import Schedule
from stickymoe.bench.workload import load_workload
from stickymoe.model.tokenizer import ByteTokenizer
from stickymoe.schema import Usage
from tests.support.workloads import SCENARIO_DIRECTORY

WORKLOAD = load_workload(SCENARIO_DIRECTORY / "support-workload.toml")


def create_request(seed, system_prompt_index):
    factory = RequestFactory(ByteTokenizer(), WORKLOAD)
    return factory.create_request(0, 300, 5, np.random.default_rng(seed), system_prompt_index)


def test_requests_share_their_system_prompt_and_not_their_message():
    first, second, third = create_request(1, 0), create_request(2, 0), create_request(1, 1)
    assert first.system == second.system != third.system
    assert first.message == third.message != second.message
    assert (len(first.system), len(first.message), first.temperature) == (2000, 300, 0.7)
    assert " the " in first.message and "{" not in first.message + first.system


def test_contexts_include_one_of_the_system_prompts():
    schedule = Schedule(WORKLOAD, ["edge"], context_limit=3000, framing_tokens=3)
    turns = list(itertools.islice(schedule.plan_slot(0).turns, 300))
    assert {turn.dialogue.system_prompt_index for turn in turns} == {0, 1, 2, 3}
    assert all(2000 < turn.prompt_tokens <= 3000 - turn.shape.reply_tokens for turn in turns)


def test_later_openai_requests_resend_the_system_prompt():
    first, second = create_request(1, 0), create_request(2, None)
    history = [Reply(first, "text", Usage(1, 0, 1), "response", "dialogue", 0)]
    system_message = {"role": "system", "content": first.system}
    assert build_chat_body(history, second)["messages"][0] == system_message
    assert build_response_body(history, second)["instructions"] == first.system
