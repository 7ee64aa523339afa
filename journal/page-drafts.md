# Unconfirmed turns and typed text on the built-in page

**Problem.** Stop closes the connection, but after the last token the turn is saved anyway. The page
returned the message to the input, Send got `turn_conflict`, and the page advised to send again,
which saved the message at the next index. Stop dropped the message if the input held a draft, and a
reload dropped both. A failed history load showed the same view as a new dialogue.

| Option for a turn without `complete` | Status | Reason |
| --- | --- | --- |
| Read the history right after Stop | Not built | The turn can be saved after that read, and the node may be down. |
| Keep the seed, so that Send repeats the request | Not built | It still conflicts once a draft is appended or `max_tokens` changes. |
| Keep the turn on the page, with Retry and Edit buttons | Not built | Edit leads to the same conflict, so it only adds states. |
| Remember that the index is unconfirmed, and check it at each history load | Chosen | The page passes an index only by `complete` or by a load, so one rule covers Stop, errors and reloads. |

A load removes the saved message from the start of the input only if it is unedited. Otherwise the
page shows the saved turn and keeps all of the text.

The running turn's message and the draft are stored as one string, in the form that the input has
after a Stop, so a reload needs no recovery code. Local storage would survive the tab, but would
leave users' text on a shared computer. The page asks before it is closed instead.

A new dialogue and a deleted one both get 404, so the page stores how many turns it has seen.

A proxy's HTML error page failed JSON parsing and counted as a broken connection, so a 413 was
retried forever. Such a response is now judged by its status.
