# Design journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes
the code at the time of writing, so a later one may replace it. The [manual](../README.md#documentation) describes
today's product.

[`bugs/`](bugs) has one report per bug, [`runs/`](runs) the output of large runs, and [`patches/`](patches) rejected
variants and test rigs.

## Results at scale

- [200,000 dialogues on 172 nodes](172-nodes.md)
- [The second full-size run](172-nodes-repeat.md)
- [Why the second full-size run missed its aims](172-nodes-misses.md)
- [Where the time goes on 43 sites, after the redesign of the serving path](43-sites.md)
- [Where the time goes: 8a7cc97 on 43 sites](full-size.md)
- [SLO capacity of two metros on Zen 5 machines](capacity-on-vms.md)
- [SLO capacity on one machine](capacity.md)
- [The baseline commit](baseline.md)
- [The failures of scale, measured together](failures-of-scale.md)
- [The default policies against their alternatives](policy-comparison.md)
- [Scaling to 43 sites and to separate machines](scaling.md)
- [Scheduling on virtual machines whose hosts are oversubscribed](virtual-machines.md)
- [Why a node delivered 87% of its tokens with two vCPUs idle](variants.md)
- [What the fixes since 5d0fafb cost together](cost-of-fixes.md)
- [Request paths](request-paths.md)

## Arithmetic, models and kernels

- [Exact arithmetic](exact-arithmetic.md)
- [Calibration of the synthetic models](synthetic-calibration.md)
- [Checkpoint settings and forged role markers](checkpoint-settings.md)
- [Register tiles](register-tiles.md)
- [Expert GEMM](expert-gemm.md)
- [Prefill attention](prefill-attention.md)
- [Decode attention](decode-attention.md)
- [KV blocks are allocated in runs](block-allocation.md)
- [What bounds a worker's time per token](worker-profile.md)
- [How far the kernels are from their limits under load](kernel-limits.md)
- [Granite's throughput and latency](granite-throughput.md)
- [Granite's capacity on the support workload](granite-capacity.md)

## The step loop, speculation and pacing

- [The step loop is compiled, sockets included](step-loop.md)
- [How idle workers sleep, spin and wake](worker-wakeups.md)
- [Cohorts, send intervals, prefill priority and pacing](batching.md)
- [Exact speculative decoding](speculative-decoding.md)
- [Predicting draft tokens](draft-prediction.md)
- [How large a reply's drafts are](draft-sizes.md)
- [Pacing at the entry node](token-pacing.md)
- [Parallel prefill](parallel-prefill.md)
- [Long messages](long-messages.md)

## Experts and placement

- [Expert placement: objective and search](expert-placement.md)
- [Live placement: coordination and safe steps](live-placement.md)
- [Gather site](gather-site.md)
- [Choosing a node for each request](node-choice.md)
- [Bytes and packets per token](expert-bytes.md)
- [Hot experts, slow sites and lossy links on running clusters](hot-experts.md)
- [Slow sites](slow-sites.md)
- [Lossy links: duplicate responses](lossy-links.md)

## Load control and homes

- [One admission model](admission.md)
- [Overload](overload.md)
- [Home selection](home-selection.md)
- [Mirrors, moves and selection on machines that are slow at random](mirrors.md)
- [Mirrors at other sites, and a second node for a refused turn](partners.md)
- [Good turns in an overload, and what mirrors cost](overload-goodput.md)
- [Handover](handover.md)
- [Home-site loss](site-loss.md)
- [Restarts and drains](restarts.md)

## The KV cache

- [KV spill: file layout, direct I/O and page faults](kv-spill.md)
- [KV eviction](kv-eviction.md)
- [Memory growth](memory-growth.md)
- [Short turns beside 1 GB caches](large-caches.md)
- [Shared prefixes](shared-prefixes.md)
- [Copies of caches without the event loop, and what fills memory and disk](cache-copies.md)
- [Deleting a dialogue's caches](cache-deletion.md)

## Turns, streams and the OpenAI API

- [Turn lifecycle and token path](turn-lifecycle.md)
- [The stored turn](stored-turn.md)
- [A reply that survives a break](reply-resumption.md)
- [Resuming, following and cancelling a reply](stream-control.md)
- [Finding a turn that is between two homes](finding-a-turn.md)
- [Framing a stream for an HTTP/1.0 proxy](stream-framing.md)
- [One dialogue per OpenAI request](conversation-identity.md)
- [Conversations with identical text, and end users](conversations.md)
- [Finding the dialogue of a resent history](openai-histories.md)
- [Deleting a request that is not saved](request-revocation.md)
- [Tool calls without constrained decoding](tool-calls.md)
- [Constrained decoding, penalties and log probabilities](constrained-decoding.md)
- [Client secrets](client-secrets.md)
- [Unconfirmed turns and typed text on the built-in page](page-drafts.md)

## The turn log

- [Turn log protocol](turn-log-protocol.md)
- [Simulating the turn log](turn-log-simulation.md)
- [Turn log storage](turn-log-storage.md)
- [Fencing and replica replacement](turn-log-fencing.md)
- [Five replicas, marks, quarantine and the address check](turn-log-marks.md)
- [One command chooses between histories](turn-log-recovery.md)
- [Whether the known losses are closed](turn-log-losses.md)
- [What five replicas cost](turn-log-five-replicas.md)
- [Damage in the turn log](turn-log-damage.md)
- [The turn log on a full or failing disk](turn-log-full-disk.md)
- [What grows with the log's age, and healing](turn-log-growth.md)
- [Expiry of tombstones](tombstone-expiry.md)
- [Expiring idle dialogues](retention.md)
- [Backup and restore](backup.md)

## The event loop and the network

- [CPU time and latency outside the workers](event-loop.md)
- [A busy event loop starves the disk threads](gil-starvation.md)
- [Entry processes](entry-process.md)
- [The control loop's frames on an average node](control-frames.md)
- [Packets outside the experts](packets.md)
- [Membership: link-state gossip on a fixed overlay](membership.md)
- [Link emulator and large payloads](link-emulator.md)

## Operations

- [Python builds, library versions and failures at the start](installation.md)
- [Process supervision and provisioning](process-supervision.md)
- [Reloading keys beside the streams](key-reload.md)
- [Changing a cluster's model](model-change.md)
- [A node that computes wrong bits](node-integrity.md)
- [Metrics and per-reply sites at little cost per token](observability.md)
- [Which latency locates a slow site](peer-latency-metrics.md)

## Load generation and tests

- [The benchmark's schedule](load-schedule.md)
- [Sizing the load generator](load-generator.md)
- [Reporting only the load that was offered](offered-load.md)
- [Reproducing slow machines on one machine](noisy-scenario.md)
- [Running load tests on many machines](fleet-tooling.md)
- [The independent audit](audit.md)
- [Independent check of 0.2.0](independent-check.md)
- [Following the manual as a newcomer](manual-check.md)
- [A fast and deterministic test suite](test-suite.md)
- [Second reading of the changed fault tests](test-review.md)
