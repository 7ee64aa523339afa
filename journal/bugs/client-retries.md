# `ClusterClient` failed on a paused site, and after a long stream

**Found** by a tester; the testers and developers are models. It waited 30, 60 and 120 s at three nodes of one
site and gave up. A stream that broke after 122 s got no retry.

**Cause.** The timeout doubled at each silence, the next URL was in the same site, and the deadline started
with the first attempt.

**Fix.** After silence it tries the farthest URL, and a stream's timeout doubles only once all were silent.
The deadline starts at the first failure, and again when an attempt gets further.

A tester showed that the first version could cycle through half of the list for ever, so URLs with fewer
failures now come first (`test_every_url_is_tried_before_any_is_repeated`).

Another showed the same for a long unstreamed turn. Its first attempt times out after 30 s, before the server's padding begins, and
started the deadline. The duration of a padded attempt now counts as its progress
(`test_the_retry_timeout_restarts_when_a_padded_attempt_lasts_longer`). A tester then paused
the node instead, which that change had excluded; now only the final silence does not count. That first attempt is still wasted: a longer first timeout
would delay the move from a paused node.

**Cost.** A failing call can take its first attempt's duration longer.

**Test.** `tests/client/test_client.py::test_a_silent_site_is_skipped_without_longer_timeouts` and
`test_the_retry_timeout_restarts_only_when_a_stream_gets_further`.
