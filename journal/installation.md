# Python builds, library versions and failures at the start

## Python builds

On conda-forge's Python no cluster became ready, because `socket.TCP_NOTSENT_LOWAT` is missing. A
comparison of `dir()` of 14 system modules between that build and one compiled on Debian 12 found
two more names in use: `os.pidfd_open` and `signal.pidfd_send_signal`, in `bench`. All three are
fixed parts of Linux's ABI, so we use their numbers on every build. Skipping the socket option where
the name is missing would have made latency depend on the build.

## Exceptions in the background

That `AttributeError` was logged for every connection while `up` waited for its timeout.

| Option | Status | Reason |
| --- | --- | --- |
| Every unhandled exception stops the node | Not built | A request that triggers a bug would stop each node at which it is retried. |
| Exit when not ready after a timeout | Not built | A node must keep running while it waits for its peers. |
| Stop on any unexpected exception before readiness, and on that of an essential loop at any time | Chosen | `up` prints the exception, and systemd restarts the node. |

Exceptions from a protocol's callbacks are exempt, since a client could provoke one. The first
version therefore missed the original fault. We assumed that an exception in `connection_made`
reaches the task that awaits `create_connection`, but uvloop's TLS layer reports it as a protocol's.
A test that injects the fault under `up` showed this. The transport now reports a failure to
configure a socket itself.

## Lower bounds

We installed the lowest declared version of everything, and raised what failed.

| Library | Was | Is | Failure below the bound |
| --- | --- | --- | --- |
| aiohttp | 3.10 | 3.14.4 | The first request's headers never time out. Up to 3.13, a body of exactly 4 MiB gets 413. |
| numba | 0.61 | 0.62 | `caching.InTreeCacheLocator` has another name. |
| pyOpenSSL | 25.1 | 25.2 | It lacks `SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER`, so a slow reader closes the channel. |
| cryptography | 43 | 45.0.7 | pyOpenSSL 25.2 requires it. |
| typer | 0.15 | 0.18 | With click 8.5, 0.15.0 crashes in `--help` and 0.16 passes `None` for a missing argument. 0.17.5 needs an older click than huggingface-hub allows. |
| safetensors | 0.4 | 0.4.3 | It cannot read bfloat16. Synthetic models do not show this, so the slow test runs the tests as well as the demo. |
| msgspec | 0.20 | 0.21 | `structs.replace` skips `__post_init__`, so fields are neither validated nor normalized, and OpenAI requests get `turn_conflict`. |
| ml-dtypes | 0.5 | 0.7 | It rounds 14 of the test checkpoint's 1.4 million float64 values to another bfloat16, which changes a recorded fingerprint. Only that test fails. |
| huggingface-hub | 2.10 | 1.22 | 1.21 returns a partial cached snapshot as complete, so the weights would never download. |

Numba and llvmlite change their internals in minor releases, so their upper bounds are the next
minor version. Those of cryptography and pyOpenSSL are the next major version.
