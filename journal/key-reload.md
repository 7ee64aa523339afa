# Reloading keys beside the streams

**Problem.** Reloading 200,000 tenants (an 86 MB file) held an entry's event loop for 1.6 s.

A plain thread would not do: `msgspec.convert` holds the GIL for the whole document, and so do the collections that its dicts cause and the
release of the old table. Each tenant is now converted inside the JSON parser's hook, into an object that the collector ignores, and the
thread sleeps for 0.5 ms after each 0.5 ms of work. A child process was not tried: it needs a second format for the table.

`python -m benchmarks.key_reload`, three runs on two shared CPUs: the reload takes 4.8-5.9 s, and a 1 ms timer 1.1 ms at the median, 2-6 ms at
p99 and 69-78 ms at most. The cause of that maximum was not measured; decoding the file's text is one call that holds the GIL.
