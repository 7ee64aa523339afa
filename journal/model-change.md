# Changing a cluster's model

**Problem.** The manifest refused any other model, because saved token ids are meaningless in another vocabulary.

| Option | Result |
| --- | --- |
| Convert the records | Log slots are never rewritten, and the earlier replies could no longer be verified |
| Keep ids if the tokenizers are equal | Saves nothing, since the KV is rebuilt anyway, and `reference` would need both tokenizers to know a context |
| Serve both models for a while | Twice the expert memory, and a model in every cache key and expert call |
| **Chosen:** another model's turn is text | A context is a function of the present model and the saved text. No step needs the earlier model, except its verification |

Records of log formats 1 and 2 name no model. The shard map has their fingerprint, but entry processes have no shard map, so the manifest
records the first model and `node.json` carries it. A restore checks it, since a new cluster would otherwise take those ids for its own.

The price is one restart of all nodes. A replay cannot resume at a token count, and has no `logprobs`: both need the earlier tokenizer.
