"""Assembles a `Model` from a Hugging Face checkpoint."""

from msgspec.structs import replace

from stickymoe.model.chat_framing import CHAT_FRAMINGS
from stickymoe.model.checkpoint_config import read_checkpoint_config
from stickymoe.model.checkpoint_files import (
    METADATA_PATTERNS,
    WEIGHT_PATTERNS,
    fetch_files,
    hash_file,
    list_weight_files,
)
from stickymoe.model.checkpoint_tensors import check_tensors
from stickymoe.model.checkpoint_tokenizer import CheckpointTokenizer
from stickymoe.model.checkpoint_weights import CheckpointWeights
from stickymoe.model.model import Model, compute_fingerprint


def load_checkpoint(name: str, revision: str | None = None) -> Model:
    """Load a directory or repository. Its configuration is checked before any weights download.

    The fingerprint depends on file contents only, so nodes may keep the files at different paths.
    """
    read_checkpoint_config(fetch_files(name, METADATA_PATTERNS, revision), name)
    directory = fetch_files(name, METADATA_PATTERNS + WEIGHT_PATTERNS, revision)
    checkpoint, config = read_checkpoint_config(directory, name)
    framings = CHAT_FRAMINGS[checkpoint.model_type]
    tokenizer_file = directory / "tokenizer.json"
    tokenizer = CheckpointTokenizer(tokenizer_file, framings, config.vocab_size)
    # A checkpoint's files may disagree, so a token ends a reply if any of them says so.
    end_token_ids = {*config.extra_end_token_ids, *tokenizer.end_token_ids} - {config.eos_token_id}
    config = replace(config, extra_end_token_ids=tuple(sorted(end_token_ids)))
    weight_files = list_weight_files(directory)
    check_tensors(checkpoint, weight_files)
    digests = [hash_file(path) for path in (tokenizer_file, *weight_files)]
    fingerprint = compute_fingerprint(checkpoint, framings["default"], digests)
    return Model(
        config, tokenizer, fingerprint, CheckpointWeights(config, checkpoint, weight_files)
    )
