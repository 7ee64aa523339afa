import pytest

from stickymoe.experts.exchange.state import NEVER_NS, Exchange
from stickymoe.experts.wire.connector import compute_hold_ns
from stickymoe.experts.wire.sockets import plan_poll
from stickymoe.transport.emulation.link_emulator import LinkState
from tests.support.configs import create_topology
from tests.support.engines import start_engines

NOW_NS = 10_000_000
ALL_CHANNELS, URGENT_CHANNELS = True, False


@pytest.mark.parametrize(
    ("is_emulated", "path_rtt_ns", "expected_ns"),
    [
        (True, 50_000, 1_000_000),
        (True, 1_000_000, 850_000),
        (True, 1_500_000, 0),
        (False, 50_000, 0),
    ],
)
def test_hold_time_excludes_the_real_path(is_emulated, path_rtt_ns, expected_ns):
    link = LinkState(is_emulated=is_emulated, rtt_ns=4_000_000)
    assert compute_hold_ns(link, path_rtt_ns) == expected_ns


@pytest.mark.parametrize(
    ("min_hold_ns", "next_delivery_ns", "last_poll_ns", "expected"),
    [
        (0, NOW_NS + 500_000, NOW_NS, (ALL_CHANNELS, NOW_NS + 500_000)),
        (800_000, NEVER_NS, NOW_NS, (ALL_CHANNELS, NEVER_NS)),
        (800_000, NOW_NS + 500_000, NOW_NS, (URGENT_CHANNELS, NOW_NS + 500_000)),
        (800_000, NOW_NS + 1_500_000, NOW_NS, (URGENT_CHANNELS, NOW_NS + 800_000)),
        (800_000, NOW_NS + 500_000, NOW_NS - 400_000, (ALL_CHANNELS, NOW_NS)),
    ],
    ids=["no-emulation", "idle", "due-frame", "hold-limit", "old-poll"],
)
def test_emulated_channels_are_unwatched_for_at_most_their_hold_time(
    min_hold_ns, next_delivery_ns, last_poll_ns, expected
):
    exchange = Exchange(
        now_ns=NOW_NS,
        min_hold_ns=min_hold_ns,
        next_delivery_ns=next_delivery_ns,
        last_poll_ns=last_poll_ns,
    )
    assert plan_poll(exchange, next_delivery_ns) == expected


async def test_open_channels_determine_the_poll_interval(tmp_path):
    async with start_engines(tmp_path, create_topology(link_fields={"rtt_ms": 20})) as (home, *_):
        exchange = home.engine.dispatcher.exchange
        assert exchange.poll_interval_ns == exchange.min_hold_ns == 1_000_000
