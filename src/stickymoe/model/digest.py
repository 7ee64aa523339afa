"""The `state_digest` of a reply, which exposes arithmetic errors that leave the text unchanged."""

import hashlib

import numpy as np

from stickymoe.model.arrays import Float32Array, UInt64Array
from stickymoe.model.hashing import hash_uint64


def hash_hidden_states(hidden_states: Float32Array) -> UInt64Array:
    """Return, per row, the sum of `hash(channel << 32 | float32 bits)` modulo 2**64."""
    channels = np.arange(hidden_states.shape[-1], dtype=np.uint64) << np.uint64(32)
    hashes = hash_uint64(channels | hidden_states.view(np.uint32).astype(np.uint64))
    return np.asarray(hashes.sum(axis=-1), np.uint64)


def compute_state_digest(state_hashes: UInt64Array) -> str:
    """Digest the state hashes of a reply: one per sampled token, the end token included."""
    return hashlib.blake2b(state_hashes.astype("<u8").tobytes(), digest_size=16).hexdigest()
