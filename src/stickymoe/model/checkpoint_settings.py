"""The keys of `config.json` and `generation_config.json` that the fingerprint does not cover.

Each key that changes what transformers generates is applied, replaced by a field of the request,
or refused. journal/checkpoint-settings.md lists the others.
"""

import reprlib
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec

from stickymoe.errors import UsageError
from stickymoe.model.checkpoint_files import read_json_file
from stickymoe.model.config import MAX_CONTEXT_TOKENS

T = TypeVar("T")

# The values, besides null and empty ones, with which a key has no effect.
NeutralValues = dict[str, tuple[object, ...]]

_ARCHITECTURE_KEYS: NeutralValues = {
    "attention_chunk_size": (),
    "auto_map": (),
    "configuration_files": (),
    "is_causal": (True,),
    "kv_sharing_modes": (),
    "partial_rotary_factor": (1,),
    "per_layer_config": (),
    "transformers_weights": (),
}
_GENERATION_KEYS: NeutralValues = {
    "bad_words_ids": (),
    "begin_suppress_tokens": (),
    "cache_implementation": ("dynamic", "static", "hybrid", "offloaded", "offloaded_static"),
    "constraints": (),
    "dola_layers": (),
    "encoder_no_repeat_ngram_size": (0,),
    "encoder_repetition_penalty": (1,),
    "epsilon_cutoff": (0,),
    "eta_cutoff": (0,),
    "exponential_decay_length_penalty": (),
    "force_words_ids": (),
    "forced_bos_token_id": (),
    "forced_eos_token_id": (),
    "guidance_scale": (1,),
    "min_length": (0,),
    "min_new_tokens": (0,),
    "min_p": (0,),
    "no_repeat_ngram_size": (0,),
    "num_beams": (1,),
    "penalty_alpha": (0,),
    "repetition_penalty": (1,),
    "sequence_bias": (),
    "stop_strings": (),
    "suppress_tokens": (),
    "token_healing": (False,),
    "top_h": (),
    "top_k": (0, 50),  # 50 is the default of transformers, which old versions write out.
    "typical_p": (1,),
    "watermarking_config": (),
}


class _SettingsFile(msgspec.Struct):
    eos_token_id: int | list[int] | None = None
    max_position_embeddings: Annotated[int, msgspec.Meta(gt=0)] = MAX_CONTEXT_TOKENS


def read_optional_file(path: Path, content_type: type[T]) -> T:
    return read_json_file(path, content_type) if path.exists() else content_type()


def refuse_settings(path: Path, neutral_values: NeutralValues) -> None:
    """Raise UsageError if the JSON file at `path` sets one of these keys to another value."""
    for key, value in read_optional_file(path, dict[str, object]).items():
        if key in neutral_values and value not in (None, [], {}, *neutral_values[key]):
            raise UsageError(
                f"{path}: {key}={reprlib.repr(value)} is not supported; "
                "delete the key to run the model without it"
            )


def list_token_ids(value: int | list[int] | None) -> list[int]:
    return [value] if isinstance(value, int) else value or []


def read_checkpoint_settings(directory: Path, expert_count: int) -> tuple[int, set[int]]:
    """Return the context limit, and the end token ids of both files."""
    if (path := directory / "adapter_config.json").exists():
        raise UsageError(f"{path}: adapters are not supported; merge it into the weights")
    paths = directory / "config.json", directory / "generation_config.json"
    refuse_settings(paths[0], _ARCHITECTURE_KEYS | {"num_experts": (expert_count,)})
    for path in paths:
        refuse_settings(path, _GENERATION_KEYS)
    config, generation = (read_optional_file(path, _SettingsFile) for path in paths)
    end_token_ids = {*list_token_ids(config.eos_token_id), *list_token_ids(generation.eos_token_id)}
    return min(config.max_position_embeddings, MAX_CONTEXT_TOKENS), end_token_ids
