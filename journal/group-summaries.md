# Group summaries

A messenger names each conversation by its members. `ListMembers` asks the service for evicted users, so 3,000 groups took 2.9 s. The goal was 50 ms.

| Option | 3,000 groups of two, after `Open` on SQLite, at a load average of 90 on 32 cores |
|---|---|
| Read each tree, without the request | 186-252 ms in parallel, measured with two passes of `GetSafetyNumber`, which does that. It also evicts the groups in use from memory |
| Only what the progress row already had | No names |
| **Up to five members in that row, which `Open` reads anyway** | 4-11 ms for the first call, and 3.3 ms for later ones |

A transaction recomputes them only if it changes the members, so a refresh reads no further leaf. A device without a store, and a store of 0.3.0, compute them at the first call.
A thief gains nothing: the names come from the verified tree. They omit evicted users, who still read, so a page about one group needs `ListMembers`.
