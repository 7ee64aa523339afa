"""The remote methods of placement, and the encoding of their arrays."""

import asyncio
import contextlib
from collections.abc import Mapping

import msgspec
import numpy as np

from stickymoe.errors import ServiceError
from stickymoe.model.config import ModelConfig
from stickymoe.placement.interface import ExpertMask
from stickymoe.placement.planning.problem import FloatArray
from stickymoe.transport.rpc.methods import Method, RequestT, ResponseT
from stickymoe.transport.transport import Transport

_CALL_TIMEOUT_S = 1.0
# A first call also waits for the TCP and TLS handshakes.
_ROUND_TRIPS_PER_CALL = 4


class Inventory(msgspec.Struct, frozen=True, array_like=True):
    """One node's experts, as encoded masks: `served` <= loaded experts <= `reserved`."""

    incarnation: int
    sequence: int
    served: bytes
    reserved: bytes


class GroupView(msgspec.Struct, frozen=True, array_like=True):
    """What a coordinator tells its nodes when it requests their reports."""

    popularity: bytes
    """Empty until the group has had traffic."""
    sites: frozenset[str]
    """The coordinator's group. During a rolling restart, the receiver's may differ."""


class NodeReport(msgspec.Struct, frozen=True, array_like=True):
    """What a node tells its coordinator. The mappings are keyed by site name."""

    uptime_s: float
    served: bytes
    routing_counts: bytes
    rtts_s: dict[str, float]
    delays_s: dict[str, float]
    """The lasting latency of expert calls above the round trip."""
    unconnected_sites: frozenset[str]
    """Live sites to which the node has no expert connection."""
    expert_slots: int
    layer_limit: int
    """The node's own limits. During a rolling restart, the coordinator's topology may differ."""


EXCHANGE_INVENTORY = Method("placement.exchange_inventory", Inventory, Inventory)
GET_REPORT = Method("placement.get_report", GroupView, NodeReport)
ASSIGN_EXPERTS = Method("placement.assign_experts", bytes, bool)  # response: whether it applied


def encode_mask(mask: ExpertMask) -> bytes:
    return np.packbits(mask, axis=1).tobytes()


def decode_mask(data: bytes, model_config: ModelConfig) -> ExpertMask:
    shape = (model_config.num_layers, -(-model_config.num_experts // 8))
    packed = np.frombuffer(data, np.uint8).reshape(shape)
    return np.unpackbits(packed, axis=1, count=model_config.num_experts).astype(bool)


def intersect_masks(first: bytes, second: bytes) -> bytes:
    return (np.frombuffer(first, np.uint8) & np.frombuffer(second, np.uint8)).tobytes()


def encode_counts(counts: FloatArray) -> bytes:
    return counts.astype("<f4").tobytes()


def decode_counts(data: bytes, model_config: ModelConfig) -> FloatArray:
    shape = (model_config.num_layers, model_config.num_experts)
    return np.frombuffer(data, "<f4").reshape(shape).astype(np.float64)


async def call_nodes(
    transport: Transport,
    method: Method[RequestT, ResponseT],
    requests: Mapping[str, RequestT],
    timeout_s: float = _CALL_TIMEOUT_S,
) -> dict[str, ResponseT]:
    """Send each node its request concurrently. Return the responses of those that answered."""
    responses = {}

    async def call_node(node: str) -> None:
        node_timeout_s = timeout_s + _ROUND_TRIPS_PER_CALL * transport.get_rtt_s(node)
        with contextlib.suppress(ServiceError):
            responses[node] = await transport.call(node, method, requests[node], node_timeout_s)

    await asyncio.gather(*map(call_node, requests))
    return responses
