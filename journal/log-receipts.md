# A receipt for every record

## Problem

A history receipt names a ledger position, which rises once a second, and came only with commits and account updates. Volumes that were rolled
back with their ledgers could lose messages unnoticed. A device whose cursor was at the lost record 42 then skipped the new record 42.

## What a receipt names

| Option | Result |
|---|---|
| The Raft index and the history hash | The archive's design. It misses the smallest loss: a new leader's empty entry takes the lost command's index, and its nonce comes after that. Fixing it needs the index of the last command before each election, which a restarted replica does not know. |
| The record's group, sequence and digest | The check would read old segments, and fails after the retention. |
| **A count of the service's commands, and the nonce of the leader that proposed the last** | Chosen. It is Raft's index and term, with a random term. It needs nothing of Raft, and survives a backup. |

I expected the count to cost a write for each message. The store merges the writes of a batch, so it costs one for each batch.
Each leader applies one more command before it serves, which adds one Raft round to a failover.

The nonce must come from `Apply` on every replica. A leader that stamped its own would, once deposed, name its successor's commands with it, and that receipt would fence the cluster.

## Bytes

A history receipt has about 50 bytes, and would have about 65 with the count and the nonce. So log receipts are separate, and history receipts remain for the check after a resume.
A log receipt has 19 bytes with its tag, and 23 after a restore: the shard, the count, a 4-byte nonce and an 8-byte MAC. The origin is in the MAC's key, not in the receipt.
The MAC is one AES block. Sending the nonce once for each connection would save 4 bytes, and needs state for each connection and shard.

A push carries the gateway's latest receipt, and not that of its record. So the record cache, abridged commits and catch-up need no change, and a
catch-up has one receipt for each frame. Clients of release 0.3.0 get none in pushes.

## Who checks

| Option | Result |
|---|---|
| The authentication waits for all shards | One unavailable group shard would block every device, and so every revocation. |
| The device checks when it sees a new nonce | Each failover would cost a request from every connected device. |
| **The gateway checks, and asks the shard only for an unknown nonce** | Chosen. One reply lists the last 32 leaders. Until it arrives, that session gets notifications instead of that shard's records, and its requests carry the receipt. |

The gateway caches only what the shard says of its own log. Caching "this receipt passed" would let a forged one, which the shard ignores, excuse a lost one with the same nonce.

## Cost

| Measurement | Before | After |
|---|---|---|
| The leader's check and receipt for one request (`BenchmarkLogReceiptOfAReply`, 3 runs) | | 147 to 255 ns, 1 allocation |
| Server cores for 407 messages and 7,335 pushes a second to 9,749 connections (`benchmarks/delivery -rate 400`, 2 runs each, alternating) | 1.45, 1.28 | 1.31, 1.44 |

The machine was busy, so the second row shows only that the cost is below its noise of about 12%. At 40,000 messages a second the first row is 1% of one core.

## Limits

Sequences are still used again until the first holder of a lost receipt connects. A receipt tells a member how many commands its shard has applied.
At first it told any unknown key too, which could poll that count for the shard of a named account. The refusals of the three requests that such a key can make now have no receipt, and report no write.
