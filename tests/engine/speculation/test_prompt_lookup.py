import numpy as np
import pytest

from stickymoe.engine.speculation.drafting import MAX_DRAFT_TOKENS, Draft, DraftToken
from stickymoe.engine.speculation.prompt_lookup import draft_from_prompt
from stickymoe.kernels.structs import Workspace
from stickymoe.native.pointer import get_pointer
from stickymoe.native.struct import allocate_array


def draft_tokens(context, max_count=3, min_probability=0.01):
    token_ids = np.array([*context, *[-1] * (max_count + 1)], np.int32)
    draft = Draft(tokens=allocate_array(DraftToken, MAX_DRAFT_TOKENS))
    workspace, position = Workspace(float_rows=np.full(16, np.nan, np.float32)), len(context) - 1
    pointer = get_pointer(token_ids)
    draft_from_prompt(workspace, draft, pointer, position, position + max_count, min_probability)
    assert token_ids[: len(context)].tolist() == context
    assert token_ids[-1] == -1
    return [draft.tokens[index].token_id for index in range(draft.token_count)]


@pytest.mark.parametrize(
    ("context", "expected"),
    [
        pytest.param([1], [], id="no_history"),
        pytest.param([1, 2, 3], [], id="no_match"),
        pytest.param([1, 2, 1, 3, 1], [3], id="latest"),
        pytest.param([1, 2, 4, 1, 2, 5, 1, 3, 6, 1], [2], id="most_frequent"),
        pytest.param([6, 1, 3, 4, 1, 2, 5, 1, 2, 6, 1], [3], id="longest"),
    ],
)
def test_successor_choice(context, expected):
    assert draft_tokens(context, max_count=1) == expected


def test_periodic_text_is_continued_up_to_the_draft_limit():
    assert draft_tokens([1, 2] * 40, 100, 0.5) == ([1, 2] * 40)[:MAX_DRAFT_TOKENS]


@pytest.mark.parametrize("seed", range(10))
def test_a_higher_threshold_gives_a_prefix_of_the_draft(seed):
    context = np.random.default_rng(seed).integers(4, size=60).tolist()
    short_draft, long_draft = (draft_tokens(context, 20, threshold) for threshold in (0.3, 0.001))
    assert len(short_draft) < len(long_draft)
    assert long_draft[: len(short_draft)] == short_draft
