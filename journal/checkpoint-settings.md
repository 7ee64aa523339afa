# Checkpoint settings and forged role markers

## Problem

Variants of the tiny test checkpoints loaded without an error and ran wrongly. `max_position_embeddings`
and a second end token were ignored, and `[INST]` was spelled as text where the tokenizer has a token
for it. A Mixtral message, or imported `reply_token_ids`, could reproduce the real end of a turn. The
cause was the same each time: the loader read the keys that it knew and dropped the others.

Logs are bound to the fingerprint, which hashes the encoding of `CheckpointConfig`, of the framing and,
for synthetic models, of `ModelConfig`. Adding any field to these would have locked every log.

## Keeping saved turns

| Option | Result |
| --- | --- |
| Refuse such checkpoints | Their logs no longer open. |
| Hash the settings where they differ from the defaults | The same. |
| Apply the settings and keep the fingerprint | Logs open, but saved replies do not verify. Masking one more end token moves the `top_p` threshold, so even a reply without that token can differ. |
| **Save the settings with each turn** | Chosen. One byte per turn for a model with the defaults. It also keeps turns valid when an operator edits `generation_config.json`. |

Peers compare a second fingerprint that includes the settings. The sampling kernel reports every end
token as `eos_token_id`; no end token enters the context, so the engine needed no change.

A log that 0.1.0 wrote for a Mixtral checkpoint with control tokens, 30 extra end tokens and a limit of
1,024 opened, continued and verified with both backends. That run also showed that retries of its turns
got 400 (a forged marker) and 409 (beyond the new limit). Both now return the saved reply. Real Granite
3.1 keeps its fingerprint, and four replies that 0.1.0 generated verify.

## The keys

The lists come from the source of transformers 5.27: both modeling files, the mask, cache and rotary
utilities, `GenerationConfig` and the tokenizer base classes. `checkpoint_settings.py` and
`tokenizer_settings.py` name the refused keys. An allowlist was rejected, because transformers ignores
unknown keys and training tools leave many. These are ignored on purpose:

| Keys | Why |
| --- | --- |
| Dropout, router jitter and losses, `initializer_range` | Training only. |
| `dtype`, `use_cache`, attention and expert implementations, assisted decoding | They select how the same function is computed. |
| `pad_token_id`, `bos_token_id`, `add_bos_token`, `add_eos_token`, `model_max_length`, padding, truncation | `apply_chat_template` and an unpadded `generate` do not use them. |
| `clean_up_tokenization_spaces` | transformers 5 skips it for BPE. Granite sets it. |
| `tokenizer_class`, `legacy` | Their effect depends on the transformers version. `tokenizer.json` decides. |
| Beam parameters | `num_beams` above 1 is refused. |

An absent `max_position_embeddings` means no limit, although transformers defaults to 2,048 for Granite.
A SentencePiece reply keeps its leading space, which transformers strips: saved replies have it.

## Templates

Looking for `[INST]` in the template accepted Llama's `<<SYS>>` format, a custom default system prompt
and a `<think>` suffix. Now Jinja's sandbox renders two probe dialogues, and the output must equal a
framing, apart from Granite's dates and the spaces around `[INST]`. Loading Granite takes 0.6 s, against
0.8 s before (one run each, on a busy machine). With a system message, its prompt ids equal those of
`apply_chat_template`. No real Mixtral or Granite 3.0 checkpoint was available to try.

## Forged markers

Mixtral-8x7B's markers are ordinary text. Spelling a user's brackets with byte tokens would give other
ids, but no assurance that the model reads them differently, so such a message is refused. Imported reply
text is not: only the special `</s>` ends a reply, and a client must be able to resend what the model wrote.

The first design trusted a history's token ids if the call had a `parent_key`. The router clears that
field when the parent's home is down, so branches would have failed only during an outage. The home now
trusts the OpenAI endpoints, where clients cannot send ids.

The first decoder check compared only ASCII tokens, and so skipped exactly the tokens that a wrong
decoder turns into non-ASCII text.
