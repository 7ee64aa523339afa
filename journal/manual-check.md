# Following the manual as a newcomer

**Question.** Can a reader who wrote none of the documents follow the README from a fresh clone and from an installed
wheel, and does the running system contradict any statement?

**Result.** Every command that was tried ran as written, and the system contradicted no statement of the README. The
other pages had the seven imprecise passages below, which are corrected. The commands ran at 662f37a, on two CPUs of a
busy machine, with `--base-port` added. At 2c38ad4, the corrections were read and `make demo` ran again.

## What was followed

| Page | Steps |
| --- | --- |
| README and getting started, from a clone | `make demo`, `up`, `status`, `chat`, both views of the page in Chromium, the `curl` turn and `reference --verify` |
| The same, from a wheel in a new environment | `demo` with an empty cache, `up`, `chat`, the OpenAI example, and Granite's `up`, `chat` and `reference --verify` |
| Dialogue API, OpenAI API, limits | Every example, with tools and structured output on Granite. About 90 further requests compared limits, status codes, headers and fields. |
| Configuration | The example topology with `plan`, and nine invalid variants of it |
| Operations, recovery | `init` with HTTPS, `serve` from installed copies of the nodes' files, `drain`, rolling restarts, adding and retiring a site, the `keys` commands with SIGHUP, and `recover` after two of three disks were wiped |
| Backup | Seven sites into three, a truncated file, and a cluster that was not empty |
| Monitoring | The admin routes apart from `rebalance`, the status fields, every metric name of the page and of the alert rules, and `promtool check config` |
| Load testing | A short `bench`, a trace, two shards with `bench-merge`, a short `capacity --api chat`, and the aiperf command |
| Changelog | The upgrade from 8a7cc97, by its four steps and by `up`. The saved dialogue continued in both. |
| Component pages | Their figures were compared with the constants of admission, mirrors, membership, placement and the turn log. |

| Statement | Measured |
| --- | --- |
| The first run compiles for a few minutes | 124 s on two CPUs, and 167 s for the whole demo |
| The default cluster uses about 3 GiB | 2.6 GiB of proportional set size, and 4.1 GiB as the sum of resident sizes |
| Granite's nodes are sized for about 8 GiB | 4.5 GiB and 8.0 GiB, after a few turns |
| Granite is a 2.7 GB download | 2.5 GiB in the Hugging Face cache |

## What was found

| Passage | The system |
| --- | --- |
| `stop` is "up to 16 strings" | The dialogue API takes only a list. |
| "The next `up` reopens them" | Only with the same options: unlike `init`, `up` remembers none. |
| `trace` seemed to need a `traceparent` | It is present without one. |
| `down` means no status within five seconds | It is also shown for a refused connection or an untrusted certificate. |
| `up` writes `cluster.json` | So does `init`. |
| `Retry-After` is from 1 to 25 s | That holds for overload. A tenant's rate limit gave 60 s. |
| The short `bench` command is a first look | It offered three turns, so one late token printed `FAIL`. |

About 30 ordinary mistakes were tried on the commands, such as a port in use, a stopped cluster, a misspelled key and a
skipped `upgrade`. The messages named the cause, except for an omitted `--topology`. Two bugs were fixed, with tests:

- Restarting the Granite cluster without `--topology` was refused with the advice to use `--change-model`. The message
  now names the omitted option first.
- At 80 columns, `--help` truncated three options of `keys limit` and an environment variable of `serve`. Typer's plain
  help would also fix that, but it truncates the commands' summaries instead.

Four minor bugs became [known issues](../docs/known-issues.md): two after the removal of a site, `up` on a directory of
`init`, and the report of a burst that lies after a shortened window.

## What was not checked

- `make test`, and every capacity and speed figure
- The download and conversion of Granite, because both were cached
- systemd, several machines, `--change-model`, certificate renewal and retention
- guidellm, the agent frameworks, the prepared experiments beyond `--help`, `benchmarks.fleet` and the audit
- Upgrades from 4ef07f7 and 5d0fafb
