"""Writes tiny random checkpoints in the Granite MoE and Mixtral layouts."""

import json

import ml_dtypes
import numpy as np
from safetensors.numpy import save_file

HIDDEN_SIZE, WIDTH, EXPERT_COUNT, VOCAB_SIZE = 192, 256, 4, 265
CONTROL_TOKEN_IDS, EXTRA_END_TOKEN_IDS, CONTEXT_LIMIT = (263, 264), tuple(range(100, 130)), 1024
INPUT_IDS = np.random.RandomState(0).randint(VOCAB_SIZE, size=32).astype(np.int32)

_COMMON_CONFIG = {
    "hidden_size": HIDDEN_SIZE,
    "intermediate_size": WIDTH,
    "num_hidden_layers": 2,
    "num_attention_heads": 6,
    "num_key_value_heads": 2,
    "num_local_experts": EXPERT_COUNT,
    "vocab_size": VOCAB_SIZE,
    "eos_token_id": 0,
    "rms_norm_eps": 1e-5,
}
CONFIGS = {
    "granitemoe": {
        "num_experts_per_tok": 3,
        "rope_theta": 500.0,
        "tie_word_embeddings": True,
        "attention_multiplier": 0.3,
        "embedding_multiplier": 12.0,
        "residual_multiplier": 0.6,
        "logits_scaling": 2.0,
    },
    "mixtral": {
        "num_experts_per_tok": 2,
        "rope_parameters": {"rope_theta": 2000.0, "rope_type": "default"},
    },
}


def write_checkpoint(directory, model_type, **config_fields):
    """Granite has one bfloat16 file; Mixtral has two float16 shards."""
    directory.mkdir(parents=True, exist_ok=True)
    config = {"model_type": model_type} | _COMMON_CONFIG | CONFIGS[model_type] | config_fields
    (directory / "config.json").write_text(json.dumps(config))
    (directory / "tokenizer.json").write_text(json.dumps(_create_tokenizer(model_type)))
    tensors = _generate_tensors(model_type)
    if model_type == "granitemoe":
        tensors = {name: tensor.astype(ml_dtypes.bfloat16) for name, tensor in tensors.items()}
        save_file(tensors, directory / "model.safetensors")
        return directory
    weight_map = {name: f"model-{index % 2}.safetensors" for index, name in enumerate(tensors)}
    for shard in set(weight_map.values()):
        names = [name for name in tensors if weight_map[name] == shard]
        save_file({name: tensors[name].astype(np.float16) for name in names}, directory / shard)
    index = {"metadata": {}, "weight_map": weight_map}
    (directory / "model.safetensors.index.json").write_text(json.dumps(index))
    return directory


def update_json_file(path, **fields):
    path.write_text(json.dumps((json.loads(path.read_text()) if path.exists() else {}) | fields))


def add_control_tokens(directory, is_special=True):
    """Make [INST] and [/INST] tokens of a Mixtral checkpoint, as in Mixtral-8x22B-Instruct."""
    tokenizer = json.loads((directory / "tokenizer.json").read_text())
    for token_id, content in zip(CONTROL_TOKEN_IDS, ("[INST]", "[/INST]"), strict=True):
        fields = {"id": token_id, "content": content, "special": is_special}
        tokenizer["added_tokens"].append(tokenizer["added_tokens"][0] | fields)
        tokenizer["model"]["vocab"][content] = token_id
    (directory / "tokenizer.json").write_text(json.dumps(tokenizer))


def write_configured_checkpoint(directory):
    """Write a Mixtral checkpoint whose chat format differs from the default in every field."""
    write_checkpoint(directory, "mixtral", max_position_embeddings=CONTEXT_LIMIT)
    add_control_tokens(directory)
    update_json_file(directory / "generation_config.json", eos_token_id=[0, *EXTRA_END_TOKEN_IDS])
    return directory


def _list_moe_shapes(model_type):
    if model_type == "granitemoe":
        return {
            "router.layer": (EXPERT_COUNT, HIDDEN_SIZE),
            "input_linear": (EXPERT_COUNT, 2 * WIDTH, HIDDEN_SIZE),
            "output_linear": (EXPERT_COUNT, HIDDEN_SIZE, WIDTH),
        }
    shapes = {"gate": (EXPERT_COUNT, HIDDEN_SIZE)}
    for expert in range(EXPERT_COUNT):
        shapes[f"experts.{expert}.w1"] = shapes[f"experts.{expert}.w3"] = (WIDTH, HIDDEN_SIZE)
        shapes[f"experts.{expert}.w2"] = (HIDDEN_SIZE, WIDTH)
    return shapes


def _generate_tensors(model_type):
    layer_shapes = {
        "input_layernorm": (HIDDEN_SIZE,),
        "post_attention_layernorm": (HIDDEN_SIZE,),
        "self_attn.q_proj": (HIDDEN_SIZE, HIDDEN_SIZE),
        "self_attn.k_proj": (64, HIDDEN_SIZE),
        "self_attn.v_proj": (64, HIDDEN_SIZE),
        "self_attn.o_proj": (HIDDEN_SIZE, HIDDEN_SIZE),
    } | {f"block_sparse_moe.{name}": shape for name, shape in _list_moe_shapes(model_type).items()}
    shapes = {"model.embed_tokens": (VOCAB_SIZE, HIDDEN_SIZE), "model.norm": (HIDDEN_SIZE,)}
    if model_type == "mixtral":
        shapes["lm_head"] = (VOCAB_SIZE, HIDDEN_SIZE)
    for layer in range(_COMMON_CONFIG["num_hidden_layers"]):
        shapes |= {f"model.layers.{layer}.{name}": shape for name, shape in layer_shapes.items()}
    rng = np.random.RandomState(0)  # Unlike Generator, it has the same stream in every version.
    return {
        f"{name}.weight": rng.uniform(0.5, 1.5, shape)
        if len(shape) == 1
        else rng.normal(0, shape[-1] ** -0.5, shape)
        for name, shape in shapes.items()
    }


def _create_tokenizer(model_type):
    """Return a byte-level BPE for Granite, or a SentencePiece BPE with byte fallback."""
    if model_type == "granitemoe":
        special_tokens = ["<|end_of_text|>", "<|start_of_role|>", "<|end_of_role|>"]
        code_points = [*range(0x21, 0x7F), *range(0xA1, 0xAD), *range(0xAE, 0x144)]
        tokens = [*map(chr, code_points), "hi"]
        pre_tokenizer = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": True}
    else:
        special_tokens = ["</s>", "<s>", "<unk>"]
        tokens = [*(f"<0x{byte:02X}>" for byte in range(256)), "\u2581", "h", "i", "hi"]
        pre_tokenizer = {"type": "Metaspace", "replacement": "\u2581", "prepend_scheme": "first"}
    flags = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    return {
        "version": "1.0",
        "added_tokens": [
            {"id": index, "content": token, "special": True} | flags
            for index, token in enumerate(special_tokens)
        ],
        "pre_tokenizer": pre_tokenizer,
        "decoder": pre_tokenizer,
        "model": {
            "type": "BPE",
            "vocab": {token: index for index, token in enumerate(special_tokens + tokens)},
            "merges": ["h i"],
            "byte_fallback": model_type == "mixtral",
        },
    }
