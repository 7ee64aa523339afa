"""Lists a shard's keys and tombstones from a quorum, one bounded page at a time."""

import itertools
from contextlib import suppress
from typing import NamedTuple

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.messages import HeadPage, ListShard, Read
from stickymoe.turn_log.core.quorum import request_votes
from stickymoe.turn_log.core.shard_map import exclude_nodes, get_bucket


class KeyPage(NamedTuple):
    keys: list[str]
    """In listing order. A key whose only entry is undecided may be among them."""
    purged_keys: set[str]
    next_after_key: str | None
    """None on the shard's last page."""


async def list_key_page(environment: Environment, shard: int, after_key: str | None) -> KeyPage:
    """Omit no key that had a decided entry or tombstone before the call.

    A listing carries no fences and no timeline, so the votes on a read select the quorum.
    """
    shard_map = environment.shard_map
    replicas = shard_map.shards[shard]
    probe_keys = (f"#probe-{nonce}" for nonce in itertools.count())
    probe_key = next(key for key in probe_keys if shard_map.get_shard(key) == shard)
    probe = Read(probe_key, None, timeline=shard_map.timeline, period=shard_map.period)
    members = replicas.members
    while len(members) >= replicas.quorum_size:
        _, quorum = await request_votes(environment, replicas, dict.fromkeys(members, probe))
        if quorum is None:
            break
        pages = []
        with suppress(UnavailableError):
            for vote in quorum:
                request = ListShard(shard, replicas.epoch, after_key)
                pages.append(await environment.call(vote.node, request))
            return _merge_pages(pages)
        members = exclude_nodes(members, [quorum[len(pages)].node])
    raise UnavailableError(f"no quorum among the turn log replicas {list(replicas.members)}")


def _merge_pages(pages: list[HeadPage]) -> KeyPage:
    """End with the page that ends first: beyond it, less than a quorum has been listed."""
    last_keys = [page.heads[-1][0] for page in pages if not page.is_last]
    end_key = min(last_keys, key=_get_listing_order, default=None)
    heads = [
        (key, head)
        for page in pages
        for key, head in page.heads
        if (head.length or head.is_purged)
        and (end_key is None or _get_listing_order(key) <= _get_listing_order(end_key))
    ]
    keys = sorted({key for key, _ in heads}, key=_get_listing_order)
    return KeyPage(keys, {key for key, head in heads if head.is_purged}, end_key)


def _get_listing_order(key: str) -> tuple[int, str]:
    return get_bucket(key), key
