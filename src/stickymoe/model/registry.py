"""Resolves a model name to a `Model`."""

import contextlib

import msgspec

from stickymoe.errors import UsageError
from stickymoe.model.model import Model, compute_fingerprint
from stickymoe.model.synthetic import SYNTHETIC_MODELS, SyntheticWeights
from stickymoe.model.tokenizer import ByteTokenizer

__all__ = ["Model", "create_synthetic_model", "load_model", "load_pinned_model", "resolve_revision"]


def create_synthetic_model(weights: SyntheticWeights) -> Model:
    fields = msgspec.to_builtins(weights)
    del fields["config"]["extra_end_token_ids"], fields["config"]["max_context_tokens"]
    return Model(weights.config, ByteTokenizer(), compute_fingerprint(fields), weights)


def load_model(name: str, revision: str | None = None) -> Model:
    """Load a synthetic model, a checkpoint directory, or a Hugging Face repository.

    A repository is downloaded on first use. Weights are produced only when they are requested.
    Without `revision`, a repository's cached commit is used, or else its latest.
    """
    if name in SYNTHETIC_MODELS:
        return create_synthetic_model(SYNTHETIC_MODELS[name])
    # Deferred: nodes that serve a synthetic model never import the Hugging Face libraries.
    from stickymoe.model.checkpoint import load_checkpoint

    return load_checkpoint(name, revision)


def load_pinned_model(name: str, revision: str | None, fingerprint: str | None) -> Model:
    """Like `load_model`, but a cached commit with `fingerprint` replaces a failed download."""
    try:
        return load_model(name, revision)
    except UsageError:
        with contextlib.suppress(UsageError):
            if revision is not None and (model := load_model(name)).fingerprint == fingerprint:
                return model
        raise


def resolve_revision(name: str) -> str | None:
    """Return the commit that `load_model(name)` uses, if `name` is a Hugging Face repository."""
    if name in SYNTHETIC_MODELS:
        return None
    from stickymoe.model.checkpoint_files import fetch_revision

    return fetch_revision(name)
