"""The texts of the history templates, and the computation of their KV."""

import functools
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from stickymoe.bench.load.topics import Topic
from stickymoe.model.model import Model

TEMPLATE_COUNT = 8
TEMPLATE_BYTES = 32_000


@functools.cache
def generate_template_text(index: int) -> str:
    return Topic(1, index).generate_text(TEMPLATE_BYTES, np.random.default_rng(index))


def prepare_templates(model: Model, byte_count: int = TEMPLATE_BYTES) -> Path:
    """Compute the templates unless the cache directory has them, and return their directory."""
    # These are slow to import, because of Numba.
    from stickymoe.engine import history_templates
    from stickymoe.kernels.backend import FastBackend
    from stickymoe.kernels.packed_model import open_packed_model
    from stickymoe.kv_cache.entry import count_blocks
    from stickymoe.model.sampling import SamplingParams

    def write_template(index: int) -> None:
        text = generate_template_text(index)[:byte_count]
        token_ids = model.tokenizer.encode_prompt(text, None, True)
        backend = FastBackend(model)
        backend.run_tokens(token_ids, 0, 1, SamplingParams())
        template = history_templates.HistoryTemplate(
            token_ids, backend.kv_blocks[:, : count_blocks(len(token_ids))]
        )
        history_templates.save_template(staging_directory, index, template)

    directory = history_templates.get_template_directory(open_packed_model(model))
    if not directory.exists():
        directory.parent.mkdir(parents=True, exist_ok=True)
        staging_directory = Path(tempfile.mkdtemp(dir=directory.parent))
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            list(executor.map(write_template, range(TEMPLATE_COUNT)))
        staging_directory.rename(directory)
    return directory
