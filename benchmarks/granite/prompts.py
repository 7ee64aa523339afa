"""English prompts of a given length, from the Python language reference. Standard library only."""

import random
from pydoc_data.topics import topics

WORDS = " ".join(topics.values()).split()


def sample_prompt_ids(encode_text, token_count):
    """Return the ids of a passage at a random offset, so that no cache has seen it."""
    start = random.randrange(len(WORDS) - token_count)
    return encode_text(" ".join(WORDS[start : start + token_count]))[:token_count]
