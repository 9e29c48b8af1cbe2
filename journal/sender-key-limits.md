# A sender must not outrun its receivers

## Problem

A receiver advances a ratchet by at most 16,384 generations, and keeps the newest 1,024 skipped keys. `Send` encrypted at
once and then waited for the network. Each of these was acknowledged to the sender:

| Case | Unreadable |
|---|---|
| 2,000 sends wait out an outage, and are retransmitted in random order | 927 |
| Two siblings with 1,100 each | 61 |
| 17,000 sends are abandoned, then 20 are sent, with or without a restart | All 20 |

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Raise the receivers' limits | Moves the threshold, and lets any member impose more work and storage |
| Retransmit in order | Retries and forwarding between nodes reorder too. It does nothing for abandoned sends |
| Use an abandoned generation again | The first ciphertext may have left, so this repeats a key |
| Count the sends in flight | Forgets abandoned sends at a restart, and knows nothing of siblings |
| Bound the keys that the sender's own ratchet retains | Needs no new stored state |

The own ratchet already retains each sending key until its message is in the log, and each key that a sibling's message
skipped. That is the set of generations that a receiver may have to skip, and it only shrinks after an encryption. The sender
stops at 960 and reads the log. If more than 736 remain, it commits, which starts new ratchets. At most 512 sends are in
flight, so only abandoned sends cause that commit.

Also found: each concurrent `Send` that needed a commit could make its own, and each refused one fetched the log. They now
share both.

## Cost

Messages a second from one device with a store in memory, on a 50 ms round trip. Three alternating runs each, on 32 cores
with a load average near 100.

| Concurrent calls | Before | After |
|---|---|---|
| 1 | 17, 18, 19 | 17, 18, 19 |
| 64 | 944, 1,104, 1,089 | 884, 1,102, 1,090 |
| 256 | 2,308, 3,173, 2,838 | 1,930, 2,999, 2,769 |
| 2,000 | 2,343, 2,562, 2,405 | 2,502, 3,371, 3,112 |

No run needed a commit. The bound is that of Korvel's receivers. Another implementation that keeps fewer skipped keys can
still lose reordered messages.
