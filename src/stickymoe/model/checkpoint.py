"""Assembles a `Model` from a Hugging Face checkpoint."""

from stickymoe.model.checkpoint_config import read_checkpoint_config
from stickymoe.model.checkpoint_files import (
    METADATA_PATTERNS,
    WEIGHT_PATTERNS,
    fetch_files,
    hash_file,
    list_weight_files,
)
from stickymoe.model.checkpoint_tokenizer import CheckpointTokenizer, select_chat_framing
from stickymoe.model.checkpoint_weights import CheckpointWeights
from stickymoe.model.model import Model, compute_fingerprint


def load_checkpoint(name: str) -> Model:
    """Load a directory or repository. Its configuration is checked before any weights download.

    The fingerprint depends on file contents only, so nodes may keep the files at different paths.
    """
    read_checkpoint_config(fetch_files(name, METADATA_PATTERNS)).create_model_config(name)
    directory = fetch_files(name, METADATA_PATTERNS + WEIGHT_PATTERNS)
    checkpoint = read_checkpoint_config(directory)
    config = checkpoint.create_model_config(name)
    framing = select_chat_framing(directory, checkpoint.model_type)
    tokenizer_file = directory / "tokenizer.json"
    tokenizer = CheckpointTokenizer(tokenizer_file, framing, config.vocab_size)
    weight_files = list_weight_files(directory)
    digests = [hash_file(path) for path in (tokenizer_file, *weight_files)]
    fingerprint = compute_fingerprint(checkpoint, framing, digests)
    return Model(
        config, tokenizer, fingerprint, CheckpointWeights(config, checkpoint, weight_files)
    )
