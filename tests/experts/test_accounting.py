import pytest

from stickymoe.bench.report.time_breakdown import average_phases
from tests.support.engines import create_request, start_engines

TOKEN_COUNT = 20


async def test_the_parts_of_every_pass_add_up_to_its_duration(tmp_path):
    async with start_engines(tmp_path) as nodes:
        engine = nodes[0].engine
        await nodes[0].generate(create_request("short", 20, max_tokens=TOKEN_COUNT))
        await nodes[0].generate(create_request("long", 600, max_tokens=1))
        counters, statistics = engine.dispatcher.get_pass_counters(), engine.get_statistics()
    passes = average_phases(counters, "pass")
    assert (passes["first_short"].count, passes["first_long"].count) == (1, 1)
    decode_count = counters["pass_cohort_count"] + counters["pass_urgent_count"]
    assert decode_count == statistics["decode_rows"] > 0
    for name, phase in passes.items():
        assert sum(phase.parts_ms.values()) == pytest.approx(phase.total_ms), name
        assert phase.parts_ms["home_attention"] > 0 and phase.parts_ms["peer_compute"] > 0
    buckets = [count for name, count in counters.items() if name.startswith("response_lateness")]
    assert sum(buckets) == statistics["responses"] > 0
