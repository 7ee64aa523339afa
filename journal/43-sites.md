# Where the time goes on 43 sites, after the redesign of the serving path

## The question

Mirrors, the choice of a node per expert frame, pacing at the entry node, one admission model and five log replicas have replaced
what [full-size.md](full-size.md) measured. Do they hold the SLO at 80 and 145 dialogues per core on machines that are slow at random,
and what fails first now?

One machine cannot answer that. Its noise is our own model, its nodes have one or two cores and 11 peers, and one metro hid the event
loop's saturation before. The smallest cluster that can is 43 sites of two nodes: mirrors and the choice per frame need a sibling.
