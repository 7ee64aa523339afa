"""Damaged downloads and damaged digests never change a model's fingerprint or weights."""

import hashlib
import random
import shutil
from pathlib import Path

import numpy as np
import pytest
from huggingface_hub import constants, snapshot_download

from stickymoe.errors import UsageError
from stickymoe.model import checkpoint_files
from stickymoe.model.registry import load_model, load_pinned_model, resolve_revision
from tests.support.bit_flips import flip_bit, flip_random_bit
from tests.support.checkpoints import write_checkpoint

REPOSITORY = "example/tiny-moe"
REVISION = "a" * 40


class FakeHub:
    """Downloads `source_directory` into the layout of the Hugging Face cache."""

    def __init__(self, root):
        self.source_directory = root / "source"
        self.source_directory.mkdir()
        write_checkpoint(self.source_directory, "granitemoe")
        self.snapshot_directory = root / "snapshots" / REVISION
        self.snapshot_directory.mkdir(parents=True)
        (root / "blobs").mkdir()
        self.downloaded_names = []
        self.is_online = True
        for path in self.source_directory.iterdir():
            content = path.read_bytes()
            blob_name = hashlib.sha1(f"blob {len(content)}\0".encode() + content).hexdigest()
            if path.suffix == ".safetensors":
                blob_name = hashlib.sha256(content).hexdigest()
            (root / "blobs" / blob_name).write_bytes(content)
            (self.snapshot_directory / path.name).symlink_to(f"../../blobs/{blob_name}")

    def download_snapshot(self, name, allow_patterns, revision=None, force_download=False, **_):
        if force_download:
            if not self.is_online:
                raise OSError("no route to host")
            (file_name,) = allow_patterns
            self.downloaded_names.append((name, revision, file_name))
            content = (self.source_directory / file_name).read_bytes()
            (self.snapshot_directory / file_name).write_bytes(content)
        return self.snapshot_directory


@pytest.fixture
def hub(tmp_path, monkeypatch):
    fake_hub = FakeHub(tmp_path)
    monkeypatch.setenv("STICKYMOE_CACHE_DIR", str(tmp_path / "cache"))
    monkeypatch.setattr(checkpoint_files, "snapshot_download", fake_hub.download_snapshot)
    return fake_hub


def damage_without_new_version(path, monkeypatch):
    """Flip a bit as a failing disk does: the timestamps stay."""
    status, get_status = path.stat(), Path.stat
    flip_bit(path, 8 * (status.st_size - 4))
    monkeypatch.setattr(
        Path,
        "stat",
        lambda self, **options: (
            status if self == path and not options else get_status(self, **options)
        ),
    )


def test_download_with_a_flipped_bit_is_replaced(hub):
    fingerprint, generator = load_model(REPOSITORY).fingerprint, random.Random(0)
    paths = sorted(hub.snapshot_directory.iterdir())
    for path in paths:
        flip_random_bit(path, generator)
        assert load_model(REPOSITORY).fingerprint == fingerprint
    assert hub.downloaded_names == [(REPOSITORY, REVISION, path.name) for path in paths]


def test_a_partly_cached_snapshot_is_completed_at_its_revision(hub, monkeypatch, tmp_path):
    fingerprint = load_model(REPOSITORY).fingerprint
    path = hub.snapshot_directory / "tokenizer.json"
    removed_path = path.rename(tmp_path / path.name)

    def download_snapshot(name, allow_patterns, revision=None, local_files_only=False):
        if not (local_files_only or path.exists()) and revision == REVISION:
            removed_path.rename(path)
        return hub.snapshot_directory

    monkeypatch.setattr(checkpoint_files, "snapshot_download", download_snapshot)
    assert load_model(REPOSITORY).fingerprint == fingerprint


def test_damaged_download_is_named_when_it_cannot_be_replaced(hub):
    for directory in hub.snapshot_directory, hub.source_directory:
        flip_bit(directory / "tokenizer.json", 0)
    with pytest.raises(UsageError, match=r"tokenizer\.json does not match .* after a new download"):
        load_model(REPOSITORY)
    hub.is_online = False
    with pytest.raises(UsageError, match=r"tokenizer\.json is damaged.*no route to host"):
        load_model(REPOSITORY)


def test_cached_digest_with_a_flipped_bit_is_computed_again(hub, tmp_path):
    name, generator = str(hub.source_directory), random.Random(0)
    fingerprint = load_model(name).fingerprint
    for _ in range(8):
        flip_random_bit(generator.choice(sorted(tmp_path.glob("cache/digests/*"))), generator)
        assert load_model(name).fingerprint == fingerprint


def test_download_damaged_after_hashing_is_replaced_before_conversion(hub, monkeypatch):
    expected = load_model(REPOSITORY).weights.load_vocabulary().embeddings
    damage_without_new_version(hub.snapshot_directory / "model.safetensors", monkeypatch)
    model = load_model(REPOSITORY)
    assert not hub.downloaded_names
    assert np.array_equal(model.weights.load_vocabulary().embeddings, expected)
    assert hub.downloaded_names == [(REPOSITORY, REVISION, "model.safetensors")]


def test_local_weights_damaged_after_hashing_are_not_converted(hub, monkeypatch):
    load_model(str(hub.source_directory))
    damage_without_new_version(hub.source_directory / "model.safetensors", monkeypatch)
    with pytest.raises(UsageError, match=r"model\.safetensors has changed"):
        load_model(str(hub.source_directory)).weights.load_layer(0)


@pytest.mark.parametrize("has_main_ref", [False, True])
def test_a_complete_cache_needs_no_hub_however_it_was_filled(tmp_path, monkeypatch, has_main_ref):
    def read_cache(*arguments, local_files_only=False, **options):
        assert local_files_only
        return snapshot_download(*arguments, local_files_only=True, **options)

    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr(checkpoint_files, "snapshot_download", read_cache)
    root = tmp_path / "models--example--tiny-moe"
    (snapshot := root / "snapshots" / REVISION).mkdir(parents=True)
    write_checkpoint(snapshot, "granitemoe")
    (snapshot / "tokenizer_config.json").write_text("{}")
    if has_main_ref:
        (root / "refs").mkdir()
        (root / "refs" / "main").write_text(REVISION)
    assert load_model(REPOSITORY).fingerprint == load_model(str(snapshot)).fingerprint
    assert resolve_revision(REPOSITORY) == REVISION


def test_the_recorded_commit_precedes_a_cached_one_with_equal_weights(hub, monkeypatch, tmp_path):
    later = shutil.copytree(hub.source_directory, tmp_path / ("b" * 40))
    (later / "generation_config.json").write_text('{"eos_token_id": 77}')

    def download_snapshot(_name, revision=None, local_files_only=False, **_options):
        if revision == REVISION and local_files_only:
            raise OSError("not cached")
        return hub.snapshot_directory if revision == REVISION else later

    expected = load_model(REPOSITORY)
    monkeypatch.setattr(checkpoint_files, "snapshot_download", download_snapshot)
    assert load_model(REPOSITORY).peer_fingerprint != expected.peer_fingerprint
    model = load_pinned_model(REPOSITORY, REVISION, expected.fingerprint)
    assert model.peer_fingerprint == expected.peer_fingerprint
