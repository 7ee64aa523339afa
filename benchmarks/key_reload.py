"""The event loop's delays while the keys of many tenants are reloaded.

python -m benchmarks.key_reload [TENANT_COUNT]
"""

import asyncio
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from stickymoe.config.api_keys import ApiKeys, KeyStore, Tenant, hash_key
from stickymoe.config.files import write_json_file

TICK_S = 0.001


async def measure_reload(store: KeyStore) -> None:
    task, times_s = asyncio.create_task(store.reload_keys_in_thread()), [time.monotonic()]
    while not task.done():
        await asyncio.sleep(TICK_S)
        times_s.append(time.monotonic())
    task.result()
    p50_ms, p99_ms, max_ms = np.percentile(np.diff(times_s), [50, 99, 100]) * 1000
    print(
        f"{times_s[-1] - times_s[0]:.1f} s; a 1 ms timer took {p50_ms:.1f} ms at the median, "
        f"{p99_ms:.1f} at p99 and {max_ms:.0f} at most"
    )


def main(tenant_count: int) -> None:
    names = (f"tenant-{index}" for index in range(tenant_count))
    tenants = tuple(Tenant(name=name, key_hashes=(hash_key(name),)) for name in names)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "api-keys.json"
        write_json_file(path, ApiKeys(admin_key_hashes=(), tenants=tenants))
        store = KeyStore(path)
        for _ in range(3):
            uvloop.run(measure_reload(store))


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 200_000)
