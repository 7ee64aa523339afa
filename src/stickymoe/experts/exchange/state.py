"""The shared state of a node's expert traffic. `Exchange.lock` guards all of it.

A *call* is one expert applied to one row; its index is `row * top_k + rank`. An `ExpertBatch`
holds the calls of some rows at one layer, and the integer sums of their outputs. The batch is
split into one `Request` for each node that computes a part of it, this node included. A request
received from a peer becomes a batch in turn, so serving and relaying share the home's code.
"""

import numpy as np

from stickymoe.experts.exchange.channel import Channel
from stickymoe.native.index_list import IndexList
from stickymoe.native.pointer import Pointer
from stickymoe.native.poller import Poller
from stickymoe.native.struct import Struct
from stickymoe.transport.emulation.link_emulator import LinkState

LOCAL_PEER = 0
NO_PEER = 63
"""Peers are bits of an int64 mask."""
PEER_SLOT_COUNT = 64
"""Connection `c` to peer `p` is channel `p + c * PEER_SLOT_COUNT`."""
NEVER_NS = 2**62
WAKEUP_KEY = -1
"""The poller key of `Exchange.wakeup_fd`; other keys are channel indices."""


class Calls(Struct):
    """The inputs of `run_experts`."""

    row_count: int
    inputs: Pointer[np.uint8]
    topk_weights: Pointer[np.float32]
    topk_ids: Pointer[np.int16]


class ExpertBatch(Struct):
    index: int
    generation: int
    """Increases when the batch finishes, which makes its remaining requests stale."""
    layer: int
    calls: Calls
    sums: Pointer[np.int32]
    is_call_done: Pointer[np.bool_]
    row_peers: Pointer[np.int64]
    """Per row, the mask of peers whose sums were added. The scheduler reads and clears it."""
    pending_call_count: int
    dispatched_rank_count: int
    allowed_peers: int
    is_decode: bool
    sequence_indices: Pointer[np.int32]
    """The sequence of each row of a decode batch. A sequence's rows are adjacent."""
    send_interval_ns: int
    """The batch's requests may wait until this long after their channel's previous write."""
    is_short_first_pass: bool
    """Its requests may go to two nodes of a site at once. The first response counts."""
    has_failed: bool
    start_ns: int
    is_served: bool
    """Whether a peer sent the batch; the `origin_` fields then say where the response goes."""
    origin_channel: Channel
    origin_generation: int
    origin_request_id: int
    # See `accounting.py`. The last three are of served batches.
    part_ns: Pointer[np.int64]
    created_ns: int
    mark_ns: int
    request_link_ns: int
    request_late_ns: int
    compute_ns: int


class Request(Struct):
    index: int
    request_id: int
    """Congruent to `index` modulo the pool size, and never reused. It starts at a random value,
    because a duplicate response may reach this node's next process on a new connection.
    """
    batch: ExpertBatch
    batch_generation: int
    call_indices: Pointer[np.int32]
    call_count: int
    row_count: int
    peer_index: int
    channel: Channel
    channel_generation: int
    excluded_peers: int
    """Peers that refused these calls or were late with them."""
    is_relayed: bool
    is_reissued: bool
    """Other requests own the calls. A response still counts if it precedes all of theirs."""
    is_sent: bool
    link: LinkState
    reserved_ns: int
    """The request's part of `link.pending_prefill_ns`."""
    size_cost_ns: int
    """The estimated time to transfer and compute its rows."""
    issue_ns: int
    sent_ns: int
    hedge_ns: int
    timeout_ns: int


class Peer(Struct):
    connection_count: int
    channel_index: int
    """The channel of the latest request."""
    site_peers: int
    """The mask of the other nodes of its site that may be called."""
    has_spare_bandwidth: bool
    latency_ns: int
    """The mean round trip of requests and probes, without their `size_cost_ns`."""
    deviation_ns: int
    pending_cost_ns: int
    """The `size_cost_ns` of its unanswered requests."""
    min_latency_ns: int
    """The fastest response since Python last set this to 0."""
    overdue_ns: int
    """The age of the last late request, until the peer next responds."""
    last_response_ns: int
    answered_sent_ns: int
    """When the latest request or probe that the peer has answered was sent."""
    last_sent_ns: int
    response_due_ns: int
    """When its next response is expected, or 0 if it has answered the latest frame."""
    last_request_ns: int
    last_probe_ns: int
    relay_index: int
    """The peer that forwards calls to this one, or `LOCAL_PEER` for direct calls."""
    relay_latency_ns: int
    # Set by `choose_replicas` for the batch being dispatched.
    cost_ns: int
    next_hop_index: int


class KvRange(Struct):
    """The blocks that hold a range of positions in every layer, and a cursor over their bytes."""

    is_input: bool
    start_position: int
    end_position: int
    layer: int
    offset: int
    frame_id: int


class KvStream(Struct):
    kv_pool: Pointer[np.uint8]
    layer_bytes: int
    block_bytes: int
    block_table: Pointer[np.int32]
    kv_lengths: Pointer[np.int64]
    """The sequence's valid positions per layer."""
    input: KvRange
    output: KvRange
    channel: Channel
    """Output goes to the channel of the latest input."""
    channel_generation: int
    send_ns: int


class ExpertStatistics(Struct):
    expert_calls: int
    remote_expert_calls: int
    remote_waits: int
    """Dispatches in which a decoding sequence waited for a peer, whatever its row count."""
    served_expert_calls: int
    hedged_requests: int
    copied_requests: int
    duplicate_responses: int
    timed_out_requests: int
    refused_requests: int
    sent_frames: int
    sent_bytes: int
    socket_writes: int
    emulated_frames: int
    delivery_delay_ns: int
    """How long after their emulated arrival the `emulated_frames` were handled, in total."""
    served_batches: int
    service_ns: int
    """Time from handling a peer's request to queueing the response, over `served_batches`."""
    decode_expert_wait_ns: int
    """Time from dispatch to the last partial sum, summed over decode rows and layers."""
    responses: int
    response_round_trip_ns: int
    response_lateness_ns: int
    """The round trips of all `responses`, less the emulated delays and the peers' service time."""
    lock_acquisitions: int
    contended_lock_acquisitions: int
    lock_wait_ns: int


class Exchange(Struct):
    lock: Pointer[np.int64]
    now_ns: int
    statistics: ExpertStatistics
    pass_counters: Pointer[np.int64]
    lateness_counts: Pointer[np.int64]

    num_layers: int
    num_experts: int
    top_k: int
    hidden_size: int
    input_row_bytes: int
    max_row_count: int
    max_chunk_rows: int
    """The limit of a prefill batch, which is lower on a thin link."""
    ranks_per_dispatch: int
    """`top_k` for parallel calls, 1 for serial calls."""
    local_job_count: int
    """How many jobs, and so threads, share the local calls of one batch."""
    call_cost_ns: int

    holders: Pointer[np.int64]
    """The mask of peers that hold each expert, by [layer, expert]."""
    routing_counts: Pointer[np.int64]
    peers: Pointer[Peer]
    peer_count: int
    expert_choices: Pointer[np.int64]
    target_requests: Pointer[np.int64]
    call_scratch: Pointer[np.int32]

    batches: Pointer[ExpertBatch]
    free_served_batches: IndexList
    finished_batches: IndexList
    """Home batches whose sums are complete, or that failed."""
    requests: Pointer[Request]
    request_capacity: int
    free_requests: IndexList
    remote_requests: IndexList
    local_requests: IndexList
    congested_link_count: int
    next_timer_ns: int
    hedge_credit: float
    hedge_credit_per_request: float

    kv_streams: Pointer[KvStream]
    open_kv_streams: IndexList
    next_fragment_ns: int

    channels: Pointer[Channel]
    open_channels: IndexList
    bit_counts: Pointer[np.uint8]
    frame_sums: Pointer[np.int32]
    poller: Poller
    urgent_poller: Poller
    """Watches only `wakeup_fd` and the channels whose `hold_ns` is 0."""
    min_hold_ns: int
    """The least positive `hold_ns` of an open channel, or 0."""
    poll_interval_ns: int
    last_poll_ns: int
    wakeup_fd: int
    next_flush_ns: int
    next_delivery_ns: int
