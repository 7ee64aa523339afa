"""Refuses a checkpoint with tensors that the decoder would not use."""

import re
from pathlib import Path
from typing import Any

import ml_dtypes  # noqa: F401 (registers the bfloat16 dtype that safetensors asks NumPy for)
from safetensors import SafetensorError, safe_open

from stickymoe.errors import UsageError
from stickymoe.model.checkpoint_config import CheckpointConfig

_EMBEDDINGS, _LM_HEAD = "model.embed_tokens.weight", "lm_head.weight"
_MOE_PATTERNS = {
    "granitemoe": r"router\.layer|input_linear|output_linear",
    "mixtral": r"gate|experts\.(\d+)\.w[123]",
}


def check_tensors(checkpoint: CheckpointConfig, paths: list[Path]) -> None:
    """Reads only the files' headers, unless a tied `lm_head` is stored too."""
    files = {}
    for path in paths:
        try:
            file: Any = safe_open(path, "numpy")
        except (OSError, SafetensorError) as error:
            raise UsageError(f"{path}: {error}") from error
        for name in file.keys():  # noqa: SIM118 (not a dict)
            if not _is_used(name, checkpoint):
                raise UsageError(f"{path}: tensor {name} is not part of the model in config.json")
            if name in files:
                raise UsageError(f"{path}: tensor {name} is also in another file")
            files[name] = file
    if checkpoint.tie_word_embeddings and {_EMBEDDINGS, _LM_HEAD} <= files.keys():
        contents = {files[name].get_tensor(name).tobytes() for name in (_EMBEDDINGS, _LM_HEAD)}
        if len(contents) > 1:
            raise UsageError(
                f"{paths[0].parent}: tie_word_embeddings=True, "
                f"but tensor {_LM_HEAD} differs from {_EMBEDDINGS}"
            )


def _is_used(name: str, checkpoint: CheckpointConfig) -> bool:
    # transformers, too, recomputes the rotary frequencies that old checkpoints store.
    if name in (_EMBEDDINGS, _LM_HEAD, "model.norm.weight") or name.endswith("rotary_emb.inv_freq"):
        return True
    match = re.fullmatch(
        r"model\.layers\.(\d+)\.(?:(?:input|post_attention)_layernorm|self_attn\.[qkvo]_proj"
        rf"|block_sparse_moe\.(?:{_MOE_PATTERNS[checkpoint.model_type]}))\.weight",
        name,
    )
    counts = checkpoint.num_hidden_layers, checkpoint.num_local_experts
    return match is not None and all(
        int(index) < count for index, count in zip(match.groups("0"), counts, strict=False)
    )
