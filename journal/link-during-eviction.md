# A link during an eviction

## Problem

A user was evicted while linking a device, after an unsafe recovery, and the new device reported a gap. Reading the code showed two causes.

- A group shard learns of a new device after the link, and only if the account then has a pending revocation or a known eviction.
  A deposit that is made before that, or after a rebuild's eviction that the account has not heard of, omits the device.
- A rebuild evicted a skipped user by requiring a revocation count above the leaf's. No Welcome meets that, so one that arrived after
  the proposal did not cancel it.

## Options

| Option | Result |
|---|---|
| Tell the shards about the device before the inner commit | They would encrypt to a device whose link may never finish. Not built |
| A sibling passes the deposit's key on | A new inner message, and the sibling must be online. Not built |
| Before the transfer, refresh each stale leaf and resync each restored group | Chosen. No group then has a reason to evict the user. A later revocation or restore reads the device list after the link |

The sibling checks that condition again before each attempt of the inner commit. The price is that a link waits for the refresh, and costs one
resync for each group that has not been rebuilt since a restore. The eviction of a skipped user now ends with that user's next join.
