# The benchmark's schedule

**Problem.** A standard dialogue lasts over 20 minutes and the window 5, so the load must be
stationary from the first second, and stay so across bursts and the steps of a capacity search.

**Start.** Rejection sampling picks a uniformly random instant of a dialogue, which weights long
dialogues and long think times by their length (0.4 ms per slot). Simulating 10,000 slots for 1,000 s
and scaling to 200,000 gives 1,726 turns/s and 599,000 reply tokens/s; the design assumed 1,730 and
600,000. The mean context is 5,850 tokens (assumed: 5,600), 8.5% of turns are over 16,000, and the
mean loaded history is 6,270. `tests/bench/load/test_schedule.py` compares the first 100 s with the long run.

**Bursts** run the schedule's clock faster at their sites. Wrong first guess: each replacement
dialogue drew a new entry site. A burst then ends its sites' dialogues early and gives their slots to
other sites: `load_factor = 3` for 300 s raised the rate only 2.46 times. A slot now keeps its site,
which has the same marginal distribution, and the rate is within 10% of 3.

**Lead-in.** Arrivals are stationary at once, but open streams are not. Computed from the reply
lengths at 70 ms per token, they reach 38, 62, 76, 88 and 93% of their steady count after 10, 20, 30,
45 and 60 s. A short lead-in therefore flatters the server, and is reported as a deviation.

**Steps of a search.** The schedule pauses while the added dialogues load. Options for the turns that
were running at the pause, of which only the last was built:

- Resend them at once: a sixth of all dialogues would arrive in one instant.
- Resend each when its successor is due: running turns have longer replies than average, which
  would inflate the next step's decode load.
- Treat them as at the start: their tokens become one untimed history turn. A step down from 70 to
  35 dialogues then took 1.0 s to prepare, against 74 s for the first load.

**History load** keeps two requests per server core open. It does not avoid `busy`, because one long
history fills a one-core node's prefill backlog: 330 dialogues took 564 retries on `one-metro.toml`.
In one sample during that load, five of the six homes were over 94% utilized, so the limit stayed.

**Interpretations, all strict.** A 503 counts toward the 1% refusal limit. A turn that is late because
of a held-up turn is held up too. The generator's own lateness counts toward the first token.
