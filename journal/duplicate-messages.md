# Finding duplicate messages

## Problem

A retried message must get its original sequence, and a second message with the same generation ID
must be refused. Both must hold across leader changes, and an epoch can have any number of messages.
The budget for everything is 20 µs of CPU for each message and replica, of which storing the message
itself takes 6 (`message-storage.md`).

## Options

| Option | Cost | Verdict |
|---|---|---|
| A key for each generation ID | One more write, one read of an absent key and one deletion for each message | Not built |
| A set of the epoch's IDs in memory | Unbounded memory, and a scan of the whole epoch on a cache miss | Not built |
| Search only the records after the sender's cursor | No key; usually no read | Chosen |

A sender has processed the log up to its cursor, so its own earlier copy or a sibling's collision can
only come after it. Apply compares fingerprints of those records and reads one only on a match.
The fingerprints are a cache that Apply refills from the records, so the result is the same on every
replica; `TestDuplicateDetectionMatchesAModelWithAnyCache` checks that. For a cursor more than 2,048
records behind, the leader searches a snapshot and proposes the message again.

A retry flag in the request could not skip the search: the router resends without setting it, and the original can
arrive after the retry.

A message writes one key. The head is that of the last record, and retention needs one queue entry
for each group rather than for each message.

## Failure: trusting the generation ID

The service cannot verify a generation ID. In the fault test two stolen devices used one key under two IDs, and nobody read the
second message. Tests then showed that a thief can do the same to an honest sibling's message in flight, also by skipping over
1,024 generations, after which receivers have deleted that key.

| Option | Verdict |
|---|---|
| Receivers keep consumed keys for a while | Weakens forward secrecy, misses the skip, and does nothing for other implementations' receivers |
| The sender reads the log before `Send` returns, and repeats the message | A round trip for each message, and receivers still report a gap |
| Refuse a message if another device of the user has sent after its cursor | A copy of the store has the same device key |
| The same, by a random tag of each process | Chosen |

An accepted message was thus encrypted by a ratchet that had seen every other holder's earlier messages.
A record grows by 4 bytes, and a fingerprint from 4 to 12.
With 16-bit hashes, in 8 bytes, false matches sent a lagging sender's search back to the store.

We expected no cost for honest siblings, whose concurrent messages collided on the generation anyway. That holds only while each has one in flight.
Below, three siblings send to one group at random times for 8 s, on 50 ms round trips. Each cell has the ranges of the median and the maximum of
`Send`, in ms, over three runs on a shared machine. The maximum was mostly backoff, which after this refusal is now limited to 50 ms instead of 4 s.

| Messages a second | Generation ID only | With the tag | With the tag and that limit |
|---|---|---|---|
| 10 | 53-55; 223-454 | 53-55; 230-235 | 53-55; 225-233 |
| 30 | 61-106; 647-1,460 | 105-111; 2,614-4,783 | 106-108; 677-1,266 |
| 100 | 108-113; 4,956-10,287 | 231-244; 10,346-12,169 | 167-175; 1,153-1,620 |

One case remained. A sender whose ratchet is ahead, after abandoned sends, can follow a skip that exceeds the other members' limit.
All its later messages were then unreadable. It now commits first after any sibling's message that fills its ratchet's 1,024 retained keys.

## Failure: the first cache entry

The first entry had a map of sender names and kept up to 4,096 fingerprints for every group. In
profiles of a node under `benchmarks/throughput`, Apply took 16.8% of the CPU, and the sender lookup
alone 6.3%, because each step was a CPU cache miss. With name hashes and 16 fingerprints inside the
entry, growing only on demand, Apply took 9.4%. Each figure is one profile on a busy machine.
