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

## Fused stages, and a draft in the first pass

A cohort passed three barriers per layer, although its rows depend only on their own sequence. With small experts a slice now projects, attends and
routes at once. Large models keep the barriers, because each dense slice reads a whole matrix. A prefill chunk keeps the one after its projection.

The first pass used to yield one token, so every reply began with an empty jitter buffer and urgent passes. The prompt's last chunk now carries a draft. Its last
token is a role marker that is never sampled, so the table stores its logits under the end token, which no row follows.

Each was switched off alone, by the method of [node-choice.md](node-choice.md#method), at 80 dialogues per core:

| Variant | Cohort pass, ms | Of that, at the home | Short first pass | Urgent passes | CPU ms per token |
| --- | --- | --- | --- | --- | --- |
| Both | 169.6 ± 3.3 | 21.0 | 159 | 2.4% | 2.03 |
| Not fused | 173.4 ± 2.7 | 23.8 | 160 | 2.5% | 2.10 |
| No first draft | 167.2 ± 2.3 | 20.7 | 155 | 3.0% | 2.04 |

Fusion gains about 3 ms on one core; a prototype gained 6 on two. The first draft costs about 3 ms of the first token and saves a fifth of the urgent passes.
Slots this short cannot attribute a turn's slow gaps; the prototype halved them, from 2.6% to 1.2%.

**Eight cohorts** were timed on a machine of their own: three 8-core sites at 45 dialogues per core, with half the scenario's stalls, in alternating runs of 40 s.

| Cohorts | Pass, ms | Median ms per token | CPU ms per token | Good |
| --- | --- | --- | --- | --- |
| Four | 193 (the host was busy), 168, 166 | 83, 70, 69 | 4.34, 4.04, 3.89 | 99.0-99.2% |
| Eight | 150, 160, 154 | 61, 73, 64 | 3.93, 4.09, 4.22 | 99.0-99.5% |

The end of the extra work between 0.7 and 0.9 utilization was not measured: every run stayed below it.

## What a first pass waits for

On 43 sites at 145 dialogues per core, a short first pass took 185 ms: 93 of configured round trips, 22 on links, 46 of real path, 7 for its KV, 9 computing and 7 waiting for a worker, 2 of
them at peers. So the step loop holds 16 ms of it. The changes below came from reading the code against such tables. **None was timed alone.**

| Before | Now |
| --- | --- |
| Peers' expert requests preceded every slice, and were served in arrival order | A cheap first pass precedes them and skips the yield. Requests are served by their arrival plus their batch's duration, which needs no field in the frame |
| A response waited for any queued request, up to a whole task | Only for a short request of the same caller |
| A worker read the sockets before it wrote its own output, and never while the poller slept | It writes first, and reads even then, because a halted vCPU may take milliseconds to wake |
| A frame over 16 KB was two packets | The socket is corked for it |
| One cohort per core, and 60 µs of spinning | Four cohorts until they are half full, and no spinning ([virtual-machines.md](virtual-machines.md)) |
| A cohort's sequences started in arrival order | The longest starts first |

With [the new draft sizes](draft-sizes.md), reading, corking and the order of sequences, three 2-core sites at 230 per core were 93.6% good, against 81.7% side by side. That is one run on a busy machine, with
unequal interference. Three runs each of the noisy scenario on 32 quiet cores ended before their reports, and show only the host's CPU time: 825-852 s against 855-909.

Not built:

- **One write for several cohorts.** A node sends about 240 requests a second to each candidate, so a wait of 0.3 ms would merge an estimated 7%.
- **First-pass frames ahead of others on a link.** Of 13 ms of link queue per pass, most is the frame in service. The sender would have to shape its traffic, for an estimated 4 ms.
- **Fewer peers per layer.** With at most 32 of 64 experts per site and 384 slots, 1.5 is the minimum, and cohorts call 1.55.
