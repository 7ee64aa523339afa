# A peer whose clock had stopped fenced a node's only process (partly open)

**Found by** a tester of the core, a model. The fix is a model's too, and the labels are model-labelled.

**How it showed.** A machine was paused for 40 s with its clocks, and another node restarted meanwhile. That node became `fenced`.

**Cause.** The peer [remembered the previous process's start](slow-successor-is-fenced.md) on its own clock. After the pause,
the new process's uptime placed its start before that.

**Fix.** A process also sends its start on its own wall clock. The memory fences it only if both orders agree.

**Cost.** If the old machine's wall clock is ahead by more than the time between the two starts, only the request to the
node's address protects the successor. No saved turn depends on these clocks.

**Still open** if the restarted node's wall clock also lags by more than the time between its two starts. On real processes, a pause
of 40 s and a lag of 120 s fenced it; the lag alone did not. Another restart made it ready. The peer sees a process at the node's
address that is older on both clocks, exactly as in `route_address_back_to_unregistered_process`, where that process must be fenced.
A third node's clock could reveal the pause, but each registration would then need that node; this was not built.
`tests/turn_log/test_open_bugs.py::test_paused_peer_does_not_fence_a_node_that_restarts_with_a_lagging_wall_clock` is expected to fail.

**Test.** `tests/turn_log/test_replaced_processes.py::test_peers_whose_clocks_were_paused_do_not_fence_a_restarted_node`, and the
race `restart_while_clock_of_peer_is_paused`.

**Since then** [five replicas, marks and the address check](../turn-log-marks.md) have replaced the mechanisms above. The expected
failure became `restart_with_earlier_clocks` in the simulation.
