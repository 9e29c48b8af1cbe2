# The device's clock

## Problem

Devices dated KeyPackages, checked other users' lifetimes and aged their secrets by their own wall clock.

| Device clock | Result at 169307f |
|---|---|
| 2 h or 120 days ahead | `Enrol` failed: the service refused `not_before` |
| 2 h behind | `AddMembers` failed: the device refused a colleague's new KeyPackage |
| 120 days ahead for one maintenance run after a link | The previous epoch was deleted with its 32 KeyPackages, and the next invitation was a gap |

A last-resort package also lasted 83 days and was renewed with 30 left, so an offline user could become uninvitable in a month.

## Options

| Option | Outcome |
|---|---|
| A wider skew allowance | Moves the limit, and does nothing for deletion |
| The time in `Hello` | Devices share connections, so a `Hello` can be hours old when a session starts |
| The time in the authentication reply, plus monotonic time | Chosen. Every reconnect renews it. Delay and suspension make it late, which only postpones a deletion |
| A one-year last-resort package, and epochs kept for a year | Keeps superseded secrets four times as long |
| The same, but the service drops a replaced package after 30 days | Chosen. The device starts an epoch's 90 days when the service reports a current last-resort package |
| Renewal with 300 days left | A client that uploads 83-day packages would be asked to renew without end. Renewal is by age instead |

## Tests and wrong guesses

A clock hook would not notice a remaining call of `time.Now`. The tests run the device in a `synctest` bubble, whose clock is really
different, against real nodes. A blocked socket read stops a bubble's clock, so the connection polls.

The first fix assumed that the authentication's handler runs before any later reply. It runs in its own goroutine, and one
run of the test read the device's clock and deleted the epoch. A call now waits for the first sample.

Idempotency keys, added meanwhile, had the same fault.

## Packages of 169307f

Nodes are upgraded first. They ask a device of 169307f for a new last-resort package, which again lasts 83 days. Renewal by age then
kept that package for 53 days after the device's own upgrade, so a user could still become uninvitable in a month. The service now
reports a short lifetime in a field of its own, which only an upgraded device reads.

A user who never connects an upgraded device stays limited to the 83 days. The lifetime is signed with a key that only that user's
devices hold, and RFC 9420 requires the inviter to check it.

## A node's wrong clock

Deletions then trusted one gateway's wall clock instead. With it 8 days ahead, a device deleted its idempotency keys and sent a message
twice. With 90 days, it would delete derivation epochs. An account's leader likewise expired Welcomes for new devices and membership tombstones.

| Option | Outcome |
|---|---|
| Delete only if the device's clock agrees | A device whose clock is behind never deletes a secret |
| Count the device's own running time | A phone application runs for minutes a day |
| A clock in the account's shard, advanced by measured time as in group shards | Chosen, for nodes and devices. It starts at the wall clock, so stored dates stay valid. It costs one command a minute for each shard, and downtime postpones deletions |
