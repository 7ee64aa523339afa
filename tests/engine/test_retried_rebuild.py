import numpy as np

from tests.support.engines import create_request, start_engines
from tests.support.waiting import wait_until


async def test_retry_of_an_aborted_rebuild_reserves_its_remaining_prefill(tmp_path):
    request = create_request("key", 10, history=np.full(30_000, 65))
    async with start_engines(tmp_path) as (home, *_):
        first_attempt = home.engine.submit(request, lambda _token_ids: None)
        rebuild_s = home.engine.get_load().prefill_backlog_s
        first_attempt.abort()
        retry = home.engine.submit(request, lambda _token_ids: None)
        await wait_until(lambda: home.engine.get_load().running_count == 1)
        await wait_until(lambda: home.engine.get_load().prefill_backlog_s > rebuild_s / 4)
        retry.abort()
