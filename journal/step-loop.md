# The step loop is compiled, sockets included

## Problem

At 290 dialogues per core a 2-core node runs about 42,000 decode token-layers a second, and each
waits for a peer. The design measured 80-87 us of CPU for one TLS echo on uvloop. Any delay on the
event loop (an HTTP request, a garbage collection, the GIL's 5 ms switch interval) is paid 24 times
per token by every peer that calls this node.

## Options

| Option | Assessment |
| --- | --- |
| asyncio drives batches, threads run kernels | Estimated, not built: about 18 Python events per batch and layer (sends, receives, emulator timers, submissions, completions), or a third of a core at 1,200 batch-layers a second. |
| A Python thread with raw `SSLSocket`s | Estimated, not built: 2-3 us of Python per frame, but every frame waits for the GIL. |
| One Numba loop that also calls epoll and OpenSSL | Built. |

The loop needed three pieces of infrastructure (`native/`): raw pointers and C structs, because
Numba's arrays and structrefs carry atomic reference counts; libc calls; and a cache key that covers
a kernel's imports, because Numba's own key covers one file. TLS stays real TLS 1.3: pyOpenSSL does
the handshake and the kernels call `SSL_read` and `SSL_write` of the same library. That depends on
two private attributes (`Connection._ssl` and cryptography's cffi module); the wire tests fail at
once if either moves.

## Measured

One metro of 2-core nodes on a shared 32-vCPU Zen 5 virtual machine, 170 dialogues per core:

- CPU of one node by `perf`: compiled code 45%, kernel 12%, Python 4%, OpenSSL 2%, libc 2%, idle 33%.
- A frame is handled 100-160 us after its emulated arrival, and a peer's request is answered in
  53-144 us (`delivery_delay_ns` and `service_ns` in `/admin/status`).
- The whole loop adds 14-22 ms to a token over the cohort's network floor, attention included.

## Wrong guesses

- I expected 11 us per frame, from the design's loopback figure. In this virtual machine a send
  costs about 22 us (it runs the receiver's TCP stack and wakes its vCPU) and a receive 13 us, even
  with no Python involved. Compiling the loop did not make frames cheap; see `batching.md`.
- I estimated prefill attention at 0.6 ns per position and it takes 1.9. Slices were therefore three
  times as long as intended until the cost model was corrected.
- Numba rejects `elif (index := f()) >= 0` with an error that names no line.

## Cost

A cold compilation takes about a minute, because Numba optimises each callee again in each caller.
