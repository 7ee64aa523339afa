"""The home's side of parallel prefill: which peers are available, and running their segments."""

import asyncio
import contextlib
import logging
import math
import secrets
import time

from stickymoe.engine.executor import Executor, RunningSequence
from stickymoe.engine.load_control.prefill_planning import PrefillPlan
from stickymoe.engine.load_control.prefill_split import PrefillNode, Segment
from stickymoe.engine.parallel_prefill.messages import (
    COMPUTE_SEGMENT,
    GET_OFFER,
    NOTIFY_PREFILL,
    SEGMENT_TIMEOUT_S,
    STREAM_ID_BITS,
    CachedPrefix,
    PrefillNotice,
    SegmentProgress,
    SegmentRequest,
)
from stickymoe.engine.parallel_prefill.progress import wait_while_progressing
from stickymoe.errors import ServiceError
from stickymoe.experts.dispatcher import ExpertDispatcher
from stickymoe.experts.exchange.state import NO_PEER
from stickymoe.experts.wire.kv_streams import MIN_BYTE_NS
from stickymoe.kv_cache.entry import hash_tokens, round_down_to_block
from stickymoe.kv_cache.provenance import Provenance
from stickymoe.tasks import TaskSet
from stickymoe.transport.transport import Transport

logger = logging.getLogger(__name__)

_REFRESH_INTERVAL_S = 4.0
_MAX_PEER_COUNT = 6
_LINK_EFFICIENCY = 0.8
_HALF_SPEED_BACKLOG_S = 0.06
_MAX_BACKLOG_S = 0.25
"""A peer with more would refuse a segment, or start it too late. Then all segments are lost."""


class SegmentClient:
    def __init__(
        self,
        transport: Transport,
        dispatcher: ExpertDispatcher,
        executor: Executor,
        kv_bytes_per_token: int,
        provenance: Provenance,
    ) -> None:
        self._provenance = provenance
        self._transport = transport
        self._dispatcher = dispatcher
        self._executor = executor
        self._kv_bytes_per_token = kv_bytes_per_token
        self._peers: dict[str, PrefillNode] = {}
        self._refresh_s = -math.inf
        self._busy_until_s: dict[str, float] = {}
        self._tasks = TaskSet()
        transport.register_notification(NOTIFY_PREFILL, self._record_notice)

    async def close(self) -> None:
        await self._tasks.cancel_tasks()

    def list_peers(self) -> list[PrefillNode]:
        """Return the peers' latest offers. Only this refreshes them, so an idle node is silent."""
        if time.monotonic() >= self._refresh_s:
            self._refresh_s = time.monotonic() + _REFRESH_INTERVAL_S
            self._tasks.spawn_task(self.refresh_offers())
        return [
            peer._replace(speed=peer.speed / (1 + backlog_s / _HALF_SPEED_BACKLOG_S))
            for peer in self._peers.values()
            if (backlog_s := self._estimate_backlog_s(peer.name)) < _MAX_BACKLOG_S
            and self._dispatcher.get_peer_index(peer.name) != NO_PEER  # It may be lost.
        ]

    async def refresh_offers(self) -> None:
        nodes = self._dispatcher.list_nearest_peers()[:_MAX_PEER_COUNT]
        peers = await asyncio.gather(*(self._request_offer(*node) for node in nodes))
        self._peers = {peer.name: peer for peer in peers if peer}

    async def compute_segments(
        self, sequence: RunningSequence, plan: PrefillPlan, cache_key: str
    ) -> bool:
        """Return whether `sequence` has received the KV of all segments, or has ended."""
        reports = {segment: asyncio.Future[tuple[str, ...]]() for segment in plan.segments}
        # The last cached token is always sent, so no segment returns before the home's own load.
        token_count = round_down_to_block(max(plan.num_cached_tokens - 1, 0))
        prefix = CachedPrefix(cache_key, token_count, hash_tokens(sequence.token_ids[:token_count]))
        calls = [
            self._tasks.spawn_task(
                self._call_peer(sequence, segment, plan.prompt_work_s, prefix, report)
            )
            for segment, report in reports.items()
        ]
        try:
            # A peer ends its call some time after its segment, which is no failure.
            while awaited := [
                call
                for call, segment in zip(calls, plan.segments, strict=True)
                if segment.end_position > sequence.kv_lengths[-1]
            ]:
                futures: list[asyncio.Future[None]] = [sequence.first_update, *awaited]
                if any(future.done() for future in futures):
                    break
                timeout_s = SEGMENT_TIMEOUT_S + plan.layer_timeout_s
                if not await wait_while_progressing(sequence, futures, timeout_s):
                    logger.info("prefill segments timed out", extra={"timeout_s": timeout_s})
                    break
            if sequence.kv_lengths[-1] >= plan.segments[-1].end_position:
                # Tokens are streamed meanwhile. The KV has another connection, and may be faster.
                await asyncio.wait(reports.values(), timeout=SEGMENT_TIMEOUT_S)
        finally:
            for call in calls:
                call.cancel()
            await asyncio.wait(calls)
        for segment, report in reports.items():
            peer_site = self._transport.config.get_node(segment.node).site
            sequence.segment_sites.update(report.result() if report.done() else [peer_site])
        missing = [item for item in plan.segments if item.end_position > sequence.kv_lengths[-1]]
        statistics = self._executor.scheduler.statistics
        statistics.parallel_prefills += 1
        if not missing or sequence.first_update.done():
            return True
        statistics.failed_parallel_prefills += 1
        self._peers.pop(missing[0].node, None)
        return False

    def _record_notice(self, node: str, notice: PrefillNotice) -> None:
        backlog_s = self._estimate_backlog_s(node) + notice.duration_s
        self._busy_until_s[node] = time.monotonic() + backlog_s

    def _estimate_backlog_s(self, node: str) -> float:
        return max(0.0, self._busy_until_s.get(node, 0.0) - time.monotonic())

    async def _request_offer(self, node: str, rtt_s: float) -> PrefillNode | None:
        try:
            offer = await self._transport.call(node, GET_OFFER, None, SEGMENT_TIMEOUT_S)
        except ServiceError:
            return None
        if offer.backlog_s >= _MAX_BACKLOG_S:  # Beside decode, it lasts longer than estimated.
            return None
        self._busy_until_s[node] = time.monotonic() + offer.backlog_s
        site = self._transport.config.get_node(node).site
        link = self._transport.get_link_state(site)
        byte_s = max(link.ns_per_byte * link.sender_count, MIN_BYTE_NS) / _LINK_EFFICIENCY / 1e9
        token_s = self._kv_bytes_per_token * byte_s
        is_remote = site != self._transport.config.address.site
        return PrefillNode(node, offer.speed, offer.expert_wait_s, rtt_s, token_s, is_remote)

    async def _call_peer(
        self,
        sequence: RunningSequence,
        segment: Segment,
        prompt_work_s: float,
        prefix: CachedPrefix,
        report: asyncio.Future[tuple[str, ...]],
    ) -> None:
        """Keep the segment's stream open until cancelled, or until the peer fails."""
        node, start_position, end_position = segment
        stream_id = secrets.randbits(STREAM_ID_BITS)
        token_ids = sequence.token_ids[start_position:end_position].tolist()
        with contextlib.ExitStack() as stack:

            def handle_progress(progress: SegmentProgress) -> None:
                self._provenance.add_local_sites(progress.expert_sites or progress.source_sites)
                if progress.expert_sites is not None:
                    report.set_result(progress.expert_sites)
                    return
                stack.enter_context(
                    self._executor.open_kv_stream(
                        sequence,
                        stream_id,
                        sent_positions=range(
                            prefix.token_count * progress.has_prefix, start_position
                        ),
                        received_positions=range(start_position, end_position),
                        peer_index=self._dispatcher.get_peer_index(node),
                    )
                )

            request = SegmentRequest(stream_id, start_position, token_ids, prompt_work_s, prefix)
            try:
                await self._transport.call_stream(node, COMPUTE_SEGMENT, request, handle_progress)
            except ServiceError as error:
                self._peers.pop(node, None)
                logger.info("prefill segment failed", extra={"peer": node, "error": str(error)})
