import json
import shutil
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from safetensors.numpy import load_file, save_file

from stickymoe.errors import UsageError
from stickymoe.kernels.backend import FastBackend
from stickymoe.model import checkpoint_files
from stickymoe.model.checkpoint_config import CheckpointConfig, read_checkpoint_config
from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.reference import run_dialogue
from stickymoe.model.registry import load_model
from stickymoe.model.weights import LOG2_E
from stickymoe.schema import Turn
from tests.support.checkpoints import CONFIGS, INPUT_IDS, write_checkpoint


@pytest.fixture
def directory(tmp_path):
    return write_checkpoint(tmp_path / "checkpoint", "granitemoe")


@pytest.mark.parametrize("model_type", CONFIGS)
def test_logits_match_transformers(tmp_path, model_type):
    backend = NumpyBackend(load_model(str(write_checkpoint(tmp_path, model_type))))
    logits = backend.compute_logits(backend.compute_hidden_states(INPUT_IDS, 0)) / LOG2_E
    expected = np.load(Path(__file__).parent / "data" / f"{model_type}_logits.npy")
    errors = np.linalg.norm(logits - expected, axis=1) / np.linalg.norm(expected, axis=1)
    # int8 rounding alone gives 3-4% on random weights, and more where it flips a router's near tie.
    assert np.median(errors) < 0.05
    assert np.quantile(errors, 0.9) < 0.1


@pytest.mark.parametrize("model_type", CONFIGS)
def test_kernels_match_numpy(tmp_path, model_type):
    model = load_model(str(write_checkpoint(tmp_path, model_type)))
    turns = [Turn(message="hi é", max_tokens=20, seed=seed, top_p=0.9) for seed in range(2)]
    expected = run_dialogue(model, NumpyBackend(model), turns)
    assert run_dialogue(model, FastBackend(model), turns) == expected


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("hidden_act", "gelu"),
        ("attention_bias", True),
        ("sliding_window", 4096),
        ("rope_scaling", {"type": "yarn"}),
        ("quantization_config", {"bits": 4}),
        ("eos_token_id", 999),
        ("head_dim", 80),
        ("logits_scaling", 2.0),
        ("partial_rotary_factor", 0.5),
        ("is_causal", False),
        ("num_experts", 2),
        ("auto_map", {"AutoModel": "custom.Model"}),
        ("repetition_penalty", 1.1),
        ("num_experts_per_tok", 5),
    ],
)
def test_unsupported_configuration_is_refused(tmp_path, field, value):
    write_checkpoint(tmp_path, "mixtral", **{field: value})
    with pytest.raises(UsageError) as error:
        load_model(str(tmp_path))
    assert f"{field}={value!r}" in str(error.value)


def test_other_architecture_is_refused_before_weights_download(tmp_path, monkeypatch):
    def download_snapshot(_name, allow_patterns, **_options):
        assert set(allow_patterns) <= set(checkpoint_files.METADATA_PATTERNS)
        return tmp_path

    (tmp_path / "config.json").write_text('{"model_type": "llama"}')
    monkeypatch.setattr(checkpoint_files, "snapshot_download", download_snapshot)
    with pytest.raises(UsageError, match="model_type='llama' is not supported; expected granite"):
        load_model("example/dense-model")


def test_failed_download_names_the_model_and_the_alternatives(monkeypatch):
    def download_snapshot(*_arguments, **_options):
        raise OSError("404\nRepository Not Found")

    monkeypatch.setattr(checkpoint_files, "snapshot_download", download_snapshot)
    with pytest.raises(UsageError, match=r"'synthetic-tiny' is not synthetic-small.*404 Repos"):
        load_model("synthetic-tiny")


def test_other_chat_template_is_refused(directory):
    (directory / "tokenizer_config.json").write_text('{"chat_template": "<|im_start|>user"}')
    with pytest.raises(UsageError, match="chat template is not supported"):
        load_model(str(directory))


@pytest.mark.parametrize("file_name", ["config.json", "tokenizer.json", "model.safetensors"])
@pytest.mark.parametrize("is_missing", [True, False])
def test_missing_or_truncated_file_is_named(directory, file_name, is_missing):
    path = directory / file_name
    path.write_bytes(path.read_bytes()[:-10])
    if is_missing:
        path.unlink()
    with pytest.raises(UsageError, match=file_name):
        NumpyBackend(load_model(str(directory)))


@pytest.mark.parametrize(
    ("tensor", "expected_message"),
    [
        (None, "is missing"),
        (np.ones(3, np.float32), r"has shape \[3\], expected \[192\]"),
        (np.ones(192, np.int8), "has unsupported dtype I8"),
        (np.full(192, np.nan, np.float32), "contains NaN"),
    ],
)
def test_invalid_tensor_is_named(directory, tensor, expected_message):
    path = directory / "model.safetensors"
    tensors = load_file(path) | {"model.norm.weight": tensor}
    save_file({name: value for name, value in tensors.items() if value is not None}, path)
    with pytest.raises(UsageError, match=f"model.norm.weight {expected_message}"):
        NumpyBackend(load_model(str(directory)))


@pytest.mark.parametrize(
    ("file_name", "old", "new"),
    [
        ("config.json", b"500.0", b"501.0"),
        ("tokenizer.json", b'"trim_offsets": true', b'"trim_offsets":false'),
        ("model.safetensors", b"\x80\x3f", b"\x81\x3f"),
    ],
)
def test_fingerprint_depends_on_content_but_not_on_path(directory, tmp_path, file_name, old, new):
    copy = shutil.copytree(directory, tmp_path / "copy")
    fingerprint = load_model(str(copy)).fingerprint
    assert load_model(str(directory)).fingerprint == fingerprint
    (copy / file_name).write_bytes((copy / file_name).read_bytes().replace(old, new, 1))
    assert load_model(str(copy)).fingerprint != fingerprint


json_values = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(),
    lambda children: st.lists(children) | st.dictionaries(st.text(), children),
    max_leaves=3,
)


def test_fuzzed_configuration_is_accepted_or_refused(directory):
    config = json.loads((directory / "config.json").read_text())

    fields = *CheckpointConfig.__struct_fields__, "max_position_embeddings", "top_k"

    @settings(derandomize=True, deadline=None, max_examples=150)
    @given(st.sampled_from(fields), json_values)
    def check_field(field, value):
        (directory / "config.json").write_text(json.dumps(config | {field: value}))
        try:
            assert read_checkpoint_config(directory, "fuzzed")[1].expert_bytes > 0
        except UsageError as error:
            assert "config.json" in str(error) or "model fuzzed" in str(error)

    check_field()
