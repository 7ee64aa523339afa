# Tool calls without constrained decoding

**Problem.** Every agent framework got 400, although Granite can call tools in its own template.

**Definitions and results are messages,** with the roles `tools` and `tool`, and calls are text in an assistant's message. Structured
fields on the stored turn were the alternative. Messages need no change to history digests, length limits, `GET` or `reference`, and a saved reply is
raw text anyway. The cost: a model with another call syntax would see Granite's in old histories, and call ids are not stored.

**The framing is fixed, and the template is only probed,** as for plain turns. A checkpoint whose template renders tools otherwise refuses them.
Rendering each request with placeholders would support more templates, but each also needs its own parser.

**A history's digest normalizes calls.** Clients resend parsed calls, so spacing and key order differ from the sampled text. Without that, the result's
request would miss its home. Calls are rendered with `arguments` first, as Granite writes them, so the whole cache is usually reused.

**Calls are sent at the end of a stream.** A call that turns out malformed can then still be text, and a response's sequence numbers stay a function of its reply.

## With Granite 3.1 1B

Three one-core nodes, temperature 0, one question and one tool, single runs. The OpenAI SDK, LangChain's `bind_tools`, openai-agents (responses streamed and not,
and chat streamed) and LiteLLM each completed a call and answered from its result: 8 of 8 conversations. Where it was printed, the second request's
`cached_tokens` was the whole first turn (255 of 255, 190 of 190, 255 for LangChain). With the home killed between call and result, the answer came from a rebuilt cache.
`reference --verify` passed on the 14 turns that named the end user. The model put the word "account" into the account number in all 8 calls.

Required and named `tool_choice`, `strict` and JSON output came later: see [constrained decoding](constrained-decoding.md).
