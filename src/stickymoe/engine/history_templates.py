"""Precomputed KV of the texts that a load test uses as histories. Replies stay exact.

A home that starts a dialogue with a prefix of such a text copies its KV instead of computing it.
"""

import os
from pathlib import Path
from typing import NamedTuple

import numpy as np

from stickymoe.kernels.kv_layout import LAYOUT_VERSION
from stickymoe.kernels.packed_model import PackedModel
from stickymoe.kv_cache.entry import Pool, TokenIds, count_blocks
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.native.cache_files import get_cache_directory

# Set to 1, it loads a benchmark's histories about 25 times faster. It is off because no real
# conversation starts with a template. Turn it on for experiments only: journal/noisy-scenario.md.
ENABLING_VARIABLE = "STICKYMOE_HISTORY_TEMPLATES"
_MIN_MATCH_TOKENS = 32


class HistoryTemplate(NamedTuple):
    token_ids: TokenIds
    blocks: Pool


def get_template_directory(model: PackedModel) -> Path:
    return get_cache_directory() / "history-templates" / f"{model.checksum}-{LAYOUT_VERSION}"


def save_template(directory: Path, index: int, template: HistoryTemplate) -> None:
    np.save(directory / f"{index}.blocks.npy", template.blocks)
    np.save(directory / f"{index}.ids.npy", template.token_ids)


def load_enabled_templates(model: PackedModel) -> list[HistoryTemplate]:
    if os.environ.get(ENABLING_VARIABLE) != "1":
        return []
    return [
        HistoryTemplate(
            np.load(path), np.load(path.with_suffix("").with_suffix(".blocks.npy"), "r")
        )
        for path in get_template_directory(model).glob("*.ids.npy")
    ]


def fill_cache_from_template(
    templates: list[HistoryTemplate], kv_cache: KvCacheManager, key: str, prompt_ids: TokenIds
) -> None:
    """If `key` has no cache, create one from the template of which `prompt_ids` is a prefix.

    A later turn's prompt is no prefix, so a lost cache is rebuilt at its real cost.
    """
    for token_ids, blocks in templates:
        size = min(len(prompt_ids) - 1, len(token_ids))
        token_count = int(np.append(prompt_ids[:size] != token_ids[:size], True).argmax())
        is_prefix = token_count >= max(_MIN_MATCH_TOKENS, len(prompt_ids) - 1)
        if not is_prefix or kv_cache.get_entry(key) is not None:
            continue
        if lease := kv_cache.acquire(key, token_ids[:token_count], token_count):
            block_count = count_blocks(token_count)
            kv_cache.pool[:, lease.block_table[:block_count]] = blocks[:, :block_count]
            kv_cache.release(lease, token_ids[:token_count])
