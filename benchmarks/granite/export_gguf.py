"""Writes a Granite MoE checkpoint as GGUF, because conda-forge's llama.cpp has no converter.

    PYTHON -m benchmarks.granite.export_gguf MODEL granite-F16.gguf
    llama-quantize granite-F16.gguf granite-Q8_0.gguf Q8_0

PYTHON needs `torch`, `transformers` and `gguf`. MODEL is a name in the Hugging Face cache.
"""

import argparse
import json
from pathlib import Path

import gguf
import numpy as np
from huggingface_hub import hf_hub_download
from safetensors.torch import load_file

LAYER_TENSOR_NAMES = {
    "attn_norm": "input_layernorm",
    "attn_v": "self_attn.v_proj",
    "attn_output": "self_attn.o_proj",
    "ffn_norm": "post_attention_layernorm",
    "ffn_gate_inp": "block_sparse_moe.router.layer",
    "ffn_down_exps": "block_sparse_moe.output_linear",
}


def add_config(writer, config):
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_expert_count(config["num_local_experts"])
    writer.add_expert_used_count(config["num_experts_per_tok"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_rope_freq_base(config["rope_theta"])
    writer.add_attention_scale(config["attention_multiplier"])
    writer.add_embedding_scale(config["embedding_multiplier"])
    writer.add_residual_scale(config["residual_multiplier"])
    writer.add_logit_scale(config["logits_scaling"])


def add_vocabulary(writer, directory):
    vocabulary = gguf.BpeVocab(directory)
    tokens, _, token_types = zip(*vocabulary.all_tokens(), strict=True)
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("refact")
    writer.add_token_list(tokens)
    writer.add_token_types(token_types)
    gguf.SpecialVocab(directory, load_merges=True).add_to_gguf(writer)


def interleave_rotary_halves(matrix, head_count):
    """transformers rotates channel i with i + head_dim / 2, and llama.cpp 2i with 2i + 1."""
    return matrix.reshape(head_count, 2, -1, matrix.shape[1]).swapaxes(1, 2).reshape(matrix.shape)


def convert_tensors(weights, config):
    """Yield each GGUF tensor name with its float32 values."""

    def get_weight(name):
        return weights[f"model.{name}.weight"].float().numpy()

    yield "token_embd", get_weight("embed_tokens")
    yield "output_norm", get_weight("norm")
    for layer in range(config["num_hidden_layers"]):
        for gguf_name, name in LAYER_TENSOR_NAMES.items():
            yield f"blk.{layer}.{gguf_name}", get_weight(f"layers.{layer}.{name}")
        for name, field in (("q", "num_attention_heads"), ("k", "num_key_value_heads")):
            matrix = get_weight(f"layers.{layer}.self_attn.{name}_proj")
            yield f"blk.{layer}.attn_{name}", interleave_rotary_halves(matrix, config[field])
        gate, up = np.split(get_weight(f"layers.{layer}.block_sparse_moe.input_linear"), 2, axis=1)
        yield f"blk.{layer}.ffn_gate_exps", gate
        yield f"blk.{layer}.ffn_up_exps", up


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("output_file", type=Path)
    arguments = parser.parse_args()
    weight_file = Path(hf_hub_download(arguments.model, "model.safetensors", local_files_only=True))
    config = json.loads(weight_file.with_name("config.json").read_text())
    writer = gguf.GGUFWriter(arguments.output_file, "granitemoe")
    add_config(writer, config)
    add_vocabulary(writer, weight_file.parent)
    for name, values in convert_tensors(load_file(weight_file), config):
        is_float32 = name.endswith(("norm", "gate_inp"))
        writer.add_tensor(f"{name}.weight", values if is_float32 else values.astype(np.float16))
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


if __name__ == "__main__":
    main()
