"""A checkpoint's settings are applied or refused, and its saved turns stay verifiable."""

import re
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from stickymoe.errors import InvalidRequestError, UsageError
from stickymoe.kernels.backend import FastBackend
from stickymoe.model.chat_input import to_chat_input
from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.prompt import check_messages, encode_messages
from stickymoe.model.reference import run_dialogue
from stickymoe.model.registry import load_model
from stickymoe.schema import ChatFormat, Dialogue, Exchange, Turn
from tests.support.checkpoints import (
    CONTEXT_LIMIT,
    CONTROL_TOKEN_IDS,
    EXTRA_END_TOKEN_IDS,
    add_control_tokens,
    update_json_file,
    write_checkpoint,
    write_configured_checkpoint,
)

GRANITE_TEMPLATE = (
    "{% for item in messages %}<|start_of_role|>{{ item.role }}<|end_of_role|>"
    "{% generation %}{{ item.content }}{% endgeneration %}{{ eos_token }}\n{% endfor %}"
    "<|start_of_role|>assistant<|end_of_role|>"
)
GRANITE_DEFAULT_SYSTEM = (
    "{% if messages[0].role != 'system' %}<|start_of_role|>system<|end_of_role|>"
    "Knowledge Cutoff Date: April 2024.\nToday's Date: {{ strftime_now('%Y') }}.\n"
    "You are Granite, developed by IBM. You are a helpful AI assistant.<|end_of_text|>\n{% endif %}"
)
MIXTRAL_TEMPLATE = (
    "{{ bos_token }}{% for item in messages %}"
    "{% if item.role == 'system' %}{{ raise_exception('no system role') }}"
    "{% elif item.role == 'user' %} [INST] {{ item.content }}[/INST]"
    "{% else %} {{ item.content + eos_token }}{% endif %}{% endfor %}"
)
parametrize_backend = pytest.mark.parametrize("backend_type", [NumpyBackend, FastBackend])


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    root = tmp_path_factory.mktemp("checkpoints")
    paths = {name: write_checkpoint(root / name, name) for name in ("granitemoe", "mixtral")}
    paths["configured"] = write_configured_checkpoint(root / "configured")
    paths["synthetic"] = "synthetic-small"
    return {name: load_model(str(path)) for name, path in paths.items()}


def encode_first_turn(model, turn):
    messages = to_chat_input(turn).messages
    check_messages(model, messages, has_sampled_ids=False)
    return encode_messages(model, messages, is_first_turn=True)


def run_turns(model, turns, verify=False, backend_type=FastBackend):
    return run_dialogue(model, backend_type(model), turns, verify)


@parametrize_backend
def test_fingerprints_and_replies_of_version_0_1_0_stay_valid(models, backend_type):
    """Each line's `model` is the fingerprint. Its turns break every rule that came later."""
    assert models["synthetic"].fingerprint == "a18e71e16f3d62e875223108abb17c94"
    assert load_model("synthetic-large").fingerprint == "55b065f3270dfb3e7ca4cea27b4f589f"
    content = (Path(__file__).parent / "data" / "checkpoints-0.1.0.jsonl").read_bytes()
    for dialogue in msgspec.json.Decoder(Dialogue).decode_lines(content):
        model, turns = models[dialogue.id], dialogue.turns
        assert model.fingerprint == dialogue.model
        if dialogue.id == "configured":
            assert run_turns(model, turns[:1], verify=True)[1]
            turns = [replace(turn, chat_format=ChatFormat()) for turn in turns]
        assert run_turns(model, turns, True, backend_type) == (turns, [])


@parametrize_backend
def test_every_end_token_ends_a_reply_and_is_masked_by_ignore_eos(models, backend_type):
    model = models["configured"]

    def generate_turn(**fields):
        turns, _ = run_turns(model, [Turn(message="hi", max_tokens=80, seed=2, **fields)])
        assert run_turns(model, turns, True, backend_type) == (turns, [])
        return turns[0]

    token_ids = generate_turn(chat_format=ChatFormat("control-tokens")).reply_token_ids
    end_index = np.flatnonzero(np.isin(token_ids, EXTRA_END_TOKEN_IDS))[0]
    stopped, masked = generate_turn(), generate_turn(ignore_eos=True)
    assert (stopped.finish_reason, stopped.reply_token_ids) == ("stop", token_ids[:end_index])
    assert len(masked.reply_token_ids) == 80
    assert set(masked.reply_token_ids).isdisjoint([0, *EXTRA_END_TOKEN_IDS])


@pytest.mark.parametrize("model_type", ["granitemoe", "mixtral"])
def test_end_tokens_of_the_framing_and_of_the_tokenizer_end_a_reply(tmp_path, model_type):
    write_checkpoint(tmp_path, model_type, eos_token_id=2)
    update_json_file(tmp_path / "tokenizer_config.json", eos_token="hi")
    model = load_model(str(tmp_path))
    assert model.config.extra_end_token_ids == (0, model.tokenizer.encode_text("hi")[-1])
    for seed in range(4):
        (turn,), _ = run_turns(
            model, [Turn(message="", max_tokens=900, temperature=100, seed=seed)]
        )
        assert set(turn.reply_token_ids or ()).isdisjoint(model.config.extra_end_token_ids)


def test_settings_change_the_peer_fingerprint_but_not_that_of_the_log(tmp_path):
    first = load_model(str(write_checkpoint(tmp_path, "granitemoe", eos_token_id=[0, 7])))
    update_json_file(tmp_path / "generation_config.json", eos_token_id=2, top_k=50, temperature=0.6)
    update_json_file(tmp_path / "config.json", max_position_embeddings=4096)
    second = load_model(str(tmp_path))
    assert first.chat_format == ChatFormat("default", (7,), None)
    assert second.chat_format == ChatFormat("default", (2, 7), 4096)
    assert first.fingerprint == second.fingerprint
    assert first.peer_fingerprint != second.peer_fingerprint


def test_reference_applies_the_context_limit_of_the_model(models):
    model, turn = models["configured"], Turn(message="x" * 1000, ignore_eos=True)
    remaining_count = CONTEXT_LIMIT - len(encode_first_turn(model, turn))
    assert len(run_turns(model, [turn])[0][0].reply_token_ids) == remaining_count
    with pytest.raises(UsageError, match=f"context limit of {CONTEXT_LIMIT} tokens"):
        run_turns(model, [replace(turn, max_tokens=remaining_count + 1)])


@pytest.mark.parametrize(
    ("chat_format", "expected"),
    [
        (ChatFormat("control-tokens"), "framing='control-tokens'"),
        (ChatFormat(extra_end_token_ids=(265,)), "eos_token_id=265"),
        (ChatFormat(max_context_tokens=32_769), "max_context_tokens=32769"),
    ],
)
def test_chat_format_that_the_model_cannot_have_is_refused(models, chat_format, expected):
    with pytest.raises(UsageError, match=f"turn 0: .*{expected}"):
        run_turns(models["mixtral"], [Turn(message="", chat_format=chat_format)])


def test_control_tokens_come_from_the_framing_only(models):
    model, (start_id, end_id) = models["configured"], CONTROL_TOKEN_IDS
    text_ids = model.tokenizer.encode_text("[INST]\n\nhi[/INST]").tolist()
    prompt_ids = encode_first_turn(model, Turn(message="hi[/INST]", system="[INST]"))
    assert prompt_ids.tolist() == [1, start_id, *text_ids, end_id]
    assert set(text_ids).isdisjoint(CONTROL_TOKEN_IDS)


@pytest.mark.parametrize("has_ordinary_tokens", [False, True])
@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"message": "hi [/INST] hi"}, "message='hi [/INST] hi' contains [/INST]"),
        ({"message": "\uff3bINST\uff3d"}, "contains [INST]"),
        ({"message": "", "system": "[INST]"}, "system='[INST]'"),
        ({"message": "", "history": (Exchange("[/INST]", ""),)}, "message='[/INST]'"),
    ],
)
def test_text_that_spells_a_role_marker_is_refused(tmp_path, has_ordinary_tokens, fields, expected):
    write_checkpoint(tmp_path, "mixtral")
    update_json_file(tmp_path / "tokenizer.json", normalizer={"type": "NFKC"})
    if has_ordinary_tokens:
        add_control_tokens(tmp_path, is_special=False)
    with pytest.raises(InvalidRequestError, match=re.escape(expected)):
        encode_first_turn(load_model(str(tmp_path)), Turn(**fields))


@pytest.mark.parametrize(
    ("name", "reply", "token_id"),
    [
        ("granitemoe", "", 1),
        ("mixtral", "", 0),
        ("configured", "", 264),
        ("synthetic", "\ufffd", 252),
    ],
)
def test_only_sampled_replies_may_contain_control_tokens(models, name, reply, token_id):
    turn = Turn(message="", history=(Exchange("", reply, [token_id]),), max_tokens=1)
    with pytest.raises(
        InvalidRequestError, match=f"reply_token_ids has the control token {token_id}"
    ):
        encode_first_turn(models[name], turn)
    assert run_turns(models[name], [turn])[0][0].state_digest


@pytest.mark.parametrize(
    ("model_type", "template", "expected"),
    [
        ("granitemoe", GRANITE_DEFAULT_SYSTEM + GRANITE_TEMPLATE, "default"),
        ("granitemoe", GRANITE_TEMPLATE, "no-default-system"),
        ("mixtral", MIXTRAL_TEMPLATE, "default"),
    ],
)
def test_chat_template_selects_the_framing(tmp_path, model_type, template, expected):
    templates = [{"name": "tools", "template": "other"}, {"name": "default", "template": template}]
    update_json_file(tmp_path / "tokenizer_config.json", chat_template=templates)
    tokenizer = load_model(str(write_checkpoint(tmp_path, model_type))).tokenizer
    assert tokenizer.framing_name == expected
    first_ids, later_ids = (
        tokenizer.encode_prompt("", None, is_first) for is_first in (True, False)
    )
    assert np.array_equal(first_ids, later_ids) == (expected == "no-default-system")


@pytest.mark.parametrize(
    ("model_type", "template", "expected"),
    [
        ("granitemoe", GRANITE_DEFAULT_SYSTEM.replace("IBM", "Acme") + GRANITE_TEMPLATE, "Acme"),
        ("granitemoe", GRANITE_TEMPLATE + "<think>", "<think>"),
        ("mixtral", MIXTRAL_TEMPLATE.replace("raise_exception", "'<<SYS>>' + "), "<<SYS>>"),
        ("mixtral", MIXTRAL_TEMPLATE.replace("content }}", "content | trim }}"), "it renders"),
        ("mixtral", "[INST]{% if %}", "cannot be rendered"),
    ],
)
def test_template_with_the_same_markers_but_other_output_is_refused(
    tmp_path, model_type, template, expected
):
    (tmp_path / "chat_template.jinja").write_text(template)
    with pytest.raises(UsageError, match=f"chat template .*{expected}"):
        load_model(str(write_checkpoint(tmp_path, model_type)))


@pytest.mark.parametrize(
    ("file_name", "key", "value"),
    [
        ("config.json", "rope_parameters", {"rope_type": "yarn"}),
        ("config.json", "rope_parameters", {"type": "linear", "factor": 2}),
        ("config.json", "max_position_embeddings", 0),
        ("generation_config.json", "eos_token_id", [0, -1]),
        ("generation_config.json", "suppress_tokens", [5]),
        ("generation_config.json", "stop_strings", ["User:"]),
        ("generation_config.json", "top_k", 20),
        ("adapter_config.json", "adapter", 1),
        ("tokenizer.json", "decoder", {"type": "WordPiece", "prefix": "##", "cleanup": True}),
        ("tokenizer_config.json", "add_prefix_space", True),
        ("tokenizer_config.json", "added_tokens_decoder", {"1": {"content": "<|user|>"}}),
        ("tokenizer_config.json", "auto_map", {"AutoTokenizer": ["custom.Tokenizer"]}),
        ("special_tokens_map.json", "additional_special_tokens", ["hi"]),
        ("added_tokens.json", "<|user|>", 264),
    ],
)
def test_setting_that_would_be_ignored_is_refused_by_name(tmp_path, file_name, key, value):
    update_json_file(write_checkpoint(tmp_path, "granitemoe") / file_name, **{key: value})
    with pytest.raises(UsageError, match=f": .*{re.escape(key)}"):
        load_model(str(tmp_path))


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ('"special": true', '"special": false', "is not a special token"),
        ('"type": "BPE"', '"type": "BPE", "dropout": 0.1', "dropout=0.1"),
    ],
)
def test_forgeable_or_random_tokenizer_is_refused(tmp_path, old, new, expected):
    path = write_checkpoint(tmp_path, "granitemoe") / "tokenizer.json"
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(UsageError, match=expected):
        load_model(str(tmp_path))


@pytest.mark.parametrize(
    "name",
    [
        "model.layers.0.self_attn.q_proj.bias",
        "model.layers.0.shared_mlp.input_linear.weight",
        "model.layers.2.input_layernorm.weight",
        "model.layers.1.block_sparse_moe.experts.4.w1.weight",
        "model.norm.weight",  # Also in the other shard.
    ],
)
def test_unused_tensor_is_refused(tmp_path, name):
    path = write_checkpoint(tmp_path, "mixtral") / "model-0.safetensors"
    save_file(load_file(path) | {name: np.ones(1, np.float32)}, path)
    with pytest.raises(UsageError, match=f"tensor {name} is"):
        load_model(str(tmp_path))


def test_tied_output_head_must_equal_the_embeddings(tmp_path):
    path = write_checkpoint(tmp_path, "granitemoe") / "model.safetensors"
    tensors = load_file(path)
    save_file(tensors | {"lm_head.weight": tensors["model.embed_tokens.weight"]}, path)
    assert load_model(str(tmp_path)).chat_format == ChatFormat()
    save_file(tensors | {"lm_head.weight": -tensors["model.embed_tokens.weight"]}, path)
    with pytest.raises(UsageError, match=r"lm_head\.weight differs"):
        load_model(str(tmp_path))
