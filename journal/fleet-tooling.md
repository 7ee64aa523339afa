# Running load tests on many machines

**Problem.** The first run on 43 sites used untested shell scripts that patched the coordinator, had
no timeouts, and ran one build. Sets of machines differ by more than most gains, so a run needs a
control on the same machines.

| Choice | Rejected | Why |
| --- | --- | --- |
| One command per machine and step | A controller with SSH, or an agent | It works with any runner, and opens no way to run commands |
| Shard 0 prints each fault, and the operator schedules it | A listener that kills on request | The same. The lead-in gives a minute's notice, and the table shows a late fault |
| One archive with every build, their libraries and kernels | Installing on each machine | Machines may have no package index. Compiling takes 75-165 s of every machine |
| Templates are shipped, and kernels cross-compiled for Zen 3 and 4 | Computing both on each server | I expected 15 s for the templates. On Zen 3 they took 85-110 s, after 130-160 s of compiling, on every rented machine |
| The first build generates the load for all | Each build's own generator | A change to the generator is no gain |

Two mistakes were found before the first large run. Every shard sampled every node's status, although
only shard 0's samples were used. And `wait` blocked on every generator, so a runner that returns when
all machines have would have shown a planned fault only after its time.

It has run only with processes on one machine: two real builds from a real archive, with templates and
two generators, and a wiped site in `tests/bench/test_fleet.py`.

## The steps for 43 sites

With two nodes per site there are 86 servers of 8 cores. Allow a generator of 8 cores per 12,000 dialogues.

```sh
python -m benchmarks.fleet bundle build/fleet new=. old=../control      # 2-4 minutes; 170 MB
python -m benchmarks.fleet configure build/fleet --topology scenarios/dunmere.toml \
    --nodes-per-site 2 --generator-count 8 --history-templates --hosts $(cat hosts.txt)
```

Do that before renting machines. Copy `build/fleet/bundle`, `build/fleet/configuration` and `scenarios`
to all of them. Run each line on every machine, and let it return everywhere before the next:

```sh
M="python3 build/fleet/configuration/machine.py $INDEX /tmp/fleet $OUTPUT_DIRECTORY"
$M install
$M start new-1 new
$M load scenarios/flat-workload.toml,55040,90 scenarios/flat-workload.toml,99760,90 \
    --lead-in 45 --drain 10 --verify-fraction 0.005 --no-resume
$M wait                  # if it prints a `fault` step, run that, and wait again
$M wait --all-shards
$M stop
$M start old-1 old       # and so on, in alternation
```

Then copy the output directories back, and run `python -m benchmarks.fleet report reports DIRECTORY...`.
A server writes about 10 KB a minute, and a generator an estimated 1.3 MB per load. For a contract run, leave out
`--nodes-per-site`, `--history-templates`, the loads' seconds and the options of `load`. A control
needs the templates' commit, and 8a7cc97 needs `--no-resume`.
