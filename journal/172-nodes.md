# 200,000 dialogues on 172 nodes

## The questions

[Half of the cluster](43-sites.md) was 86.5% good at 145 dialogues per core, in one short window with history templates and no burst.

**The trial.** With four nodes per site, do the changes to balancing, placement and the step loop raise that, against 3673ff9 on the same machines,
and which cause of bad turns is next? One machine cannot say: its steal is our own model, and the last detector that passed locally cost 3-6 points on
real machines. Passes stay within a metro, so three metros and their cloud are enough: 64 servers.

**The full-size run.** How many turns are good with 200,000 real histories on `dunmere.toml` and the standard workload, through a topic shift, the loss
of the busiest site and one and a half times the load? Nothing smaller has 171 peers per node, the busiest entry site's rate, or that many histories.
