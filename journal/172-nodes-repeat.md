# The second full-size run

## The questions

[The first run](172-nodes.md) needed 15% more tokens per node, with 1.8 of 8 vCPUs idle.

**One metro.** Which of the step loop's settings, and which of its traffic, make a pass wait while CPUs are idle? One machine cannot say: it has no tunnel, and
its wakeups are fast. Passes stay within a metro, so its 20 nodes are enough. All nodes rotate among the variants together, every few seconds, under one saturating load.

**Full size.** With those changes, how many turns are good with 200,000 real histories, through a topic shift, the loss of the busiest site and one and a half times the load?

**A rehearsal on one metro** comes between the two: do the final defaults, without any variant, hold the standard workload's burst, and keep their good turns at 1.5 times the turns?

**A control on one metro** follows. The full-size run has none, and sets of machines differ. How much of the gain is the code's? Both builds run on the same 20 machines.
