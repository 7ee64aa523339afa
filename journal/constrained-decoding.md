# Constrained decoding, penalties and log probabilities

**Problem.** Frameworks need JSON output and required or strict tool calls. A mask depends on the reply so far and comes from
llguidance, which Python must call, while the step loop never takes the GIL and the event loop is the bottleneck.

| Option | Judgement |
| --- | --- |
| A worker calls back into Python | The least code, but a whole cohort waits for the GIL. Not built |
| Masks, penalties, `top_k` and log probabilities in the kernel | Each needs a NumPy twin, the mask still needs a thread, and drafts need a mask per row. Not built |
| Export hidden states, and compute logits in a thread | Reads Granite's 50 MB head per token outside the scheduler. Not built |
| **Export logits to one sampler thread** | Chosen. One `Sampler` serves the server and both backends of `reference`; the kernel gains one branch and a copy |

A sequence leaves its cohort with its logits and joins the next with its tokens. An abort in between takes effect after those tokens,
so the `Sampler` never runs ahead of the paused reply that keeps it. The tokens that a lost home had sent are verified as drafts, 16 a pass:
one prefill would need the logits of every row.

The saved turn holds the Lark grammar, not the request's schema, so changing our builder changes no saved reply. Masks are not narrowed to the
canonical tokenization (`no_forcing`), so they depend only on the language, and never call back into Python.

## Cost

`benchmarks/sampler_cost.py`: Granite on one 2-core node, 4 streams of 60 tokens, three alternating rounds. The machine had a load of 35 on 32 cores,
and plain replies alone vary by a half.

| Mode | ms per token | CPU ms per token |
| --- | --- | --- |
| Plain | 31, 27, 41 | 16.2, 14.7, 21.8 |
| `top_k` and a penalty | 38, 43, 40 | 19.3, 22.5, 20.5 |
| `top_logprobs: 5` | 44, 44, 39 | 22.5, 23.2, 20.0 |
| A JSON schema | 20, 20, 18 | 13.3, 12.8, 10.9 |
| Plain, beside as many JSON streams | 30, 29, 25 | |

JSON is faster than plain text, because the text that the schema requires is drafted. That table has the first predictor (below).
With the present one, on a quieter machine, plain took 18, 24 and 23 ms per token, JSON 15, 17 and 16, and plain beside JSON 21, 24 and 25. The other
options lose prompt lookup's drafts and wait for the thread. A mask takes 45 µs on average.

Plain turns, each commit against its parent, three alternating runs. No difference exceeds the noise, which is about 25% for times and 4% for calls:

| | Before the sampler | With it | Before client secrets and tracing | With them |
| --- | --- | --- | --- | --- |
| CPU ms per token, 20-token replies of `synthetic-small` | 2.25, 3.03, 2.33 | 2.44, 2.06, 1.82 | 2.42, 1.72, 2.20 | 2.57, 2.43, 2.18 |
| Python calls per dialogue turn, on three nodes with fake engines | 11,388, 11,276, 11,126 | 10,834, 11,186, 11,173 | 7,908, 7,674, 7,914 | 7,669, 7,984, 7,550 |

## What failed

- **With tools and a schema, Granite never answered.** After a tool's result it wants prose. With prose masked, `<` outranked `{`, and it called the tool
  again: all 9 conversations that got that far failed. Now the first token *without* the mask decides between a call and JSON. Putting the schema in the
  prompt was not tried: it would change the cached prefix.
- **A chain of 3,000 `$ref`s overflowed the compiler's stack and ended the process.** Grammars are now limited in size, and compile on a 256 MiB stack.
- **"llguidance drops the GIL" was a wrong guess for two of its calls.** `compute_ff_bytes`, the first predictor, held it for 0.37 s on the pattern
  `a{1000000000}`. Drafts now come from up to 16 masks that allow only prefixes of one text, and that schema stalls other threads for 1 ms. Consuming a
  token held it for 0.3 s with 9,000 optional properties, which a limit on symbols now refuses. Building the vocabulary (0.16 s) moved to the node's start.

## Frameworks

`benchmarks/agent_frameworks.py` on `granite-metro.toml`, temperature 0, one question: the OpenAI SDK (chat, streamed responses), LangChain (both structured
methods), openai-agents (both APIs) and LiteLLM each made the call and returned the right structured answer, also with the home killed between
the call and its result. That is 14 of 14 conversations, in each of three runs, and `reference --verify` passed on the 28 turns of each.
LiteLLM drops `user` for a model that it does not know.
