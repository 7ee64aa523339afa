"""The peer methods of parallel prefill. The KV itself travels in `experts.kv_streams`."""

from typing import Annotated

import msgspec

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.transport.rpc.methods import Method

SEGMENT_TIMEOUT_S = 0.8
"""After this time without progress, a home computes the segments itself."""
STREAM_ID_BITS = 62
MAX_DURATION_S = 3600

_Seconds = Annotated[float, msgspec.Meta(ge=0, le=MAX_DURATION_S)]


class PrefillOffer(msgspec.Struct, frozen=True):
    """`speed` and `expert_wait_s` are those of `PrefillNode`."""

    speed: Annotated[float, msgspec.Meta(gt=0)]
    expert_wait_s: float
    backlog_s: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    """The total duration of the node's started prefills."""


class CachedPrefix(msgspec.Struct, frozen=True):
    """Whole blocks of the context, which a peer with a copy of the cache need not receive."""

    cache_key: str = ""
    token_count: Annotated[int, msgspec.Meta(ge=0, multiple_of=BLOCK_SIZE)] = 0
    digest: bytes = b""


class SegmentRequest(msgspec.Struct, frozen=True):
    stream_id: Annotated[int, msgspec.Meta(ge=0, lt=2**STREAM_ID_BITS)]
    start_position: Annotated[int, msgspec.Meta(ge=0)]
    token_ids: Annotated[list[int], msgspec.Meta(min_length=1)]
    prompt_work_s: _Seconds = 0.0
    """The core-seconds of the whole prompt, which set the segment's priority."""
    prefix: CachedPrefix = CachedPrefix()


class SegmentProgress(msgspec.Struct, frozen=True):
    """Sent when the peer's stream is open, and with `expert_sites` when its segment is computed."""

    expert_sites: tuple[str, ...] | None = None
    has_prefix: bool = False
    source_sites: frozenset[str] = frozenset()
    """In the first item: the sites whose results the segment may contain."""


class PrefillNotice(msgspec.Struct, frozen=True):
    """The sender has started a prefill, which its offer does not reflect."""

    duration_s: _Seconds


NOTIFY_PREFILL = Method("prefill.notice", PrefillNotice, type(None))
GET_OFFER = Method("prefill.offer", type(None), PrefillOffer)
COMPUTE_SEGMENT = Method("prefill.segment", SegmentRequest, type(None), SegmentProgress)
"""The home cancels it once it has the KV and the second item."""
