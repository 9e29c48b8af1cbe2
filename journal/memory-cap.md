# Limits under a memory cap

**Problem.** The budgets bound the bytes of requests and of unread output. Trying every limit on a node capped at 1 GiB
(`internal/node/limitstest`) showed what they miss.

| Finding | Fix |
|---|---|
| 40,000 pipelined reads of 4 to 7 MiB killed the node. A request costs 4 KiB of the budget, so thousands of responses were being built before any counted as output. The earlier test, with 1 MB responses, had passed. | One fetch and one account read for each core at a time. The peak is now 415 to 626 MB. |
| One idle connection with no account held the whole quota of unenrolled sessions, which blocked every enrolment, link and recovery on the node. | The oldest such session ends, instead of the newest being refused. |
| One device filled the node's budget with account synchronisations, which have priority. | A session has priority for 8 such requests. |
| Connections without a session stayed open for ever. The console had no limit on connections or on the time for a body. Any client could make a node call the sign-in provider without pause. These came from reading the code. | See docs/limits.md. |

Charging each read its largest possible response at the gateway was rejected without building it: 4 MiB for a fetch would
leave 64 fetches in flight on a node, and most return a few hundred bytes.

**Wrong guess.** Decoding looked like the larger risk. A million empty KeyPackages in 2 MB, or a million Remove proposals in
7 MB, peaked at 585 and 439 MB with no change.
