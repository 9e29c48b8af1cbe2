# Messages that are logged after a join

## Problem

The service accepted a message up to three epochs late. A member who was added in between had no key for it, and neither
had a device that was linked in between. Both reported a gap.

## After an Add

| Option | Assessment |
|---|---|
| Put the past epochs' keys in the Welcome | Not built. With the service's help the joiner could read messages from before its Add, and an external commit has no Welcome |
| Refuse the message, and send the missed commits with the refusal | Correct, but senders starve |
| That, and pause ordinary commits for a sender that is refused twice | Chosen |

A first refusal pauses nothing, because in most groups the second attempt succeeds. A pause has a fixed length, which the
sender derives from its round trip, so an accepted message does no extra work on the leader. Each pause is followed by as
much time without one. A member who abuses pauses can therefore take only half of the time of ordinary commits.
That rationing and the extensible pauses below are deleted: an epoch now has one pause ([pending-changes.md](pending-changes.md)).

At 5203d39, `go test ./internal/deviceengine -run MeasureSends -add-count 250 -v` offers 25 Adds a second for 10 s, while four senders send
one message after another. Three runs each, on 32 cores with a load average of 70 to 100:

| Design | Round trip | Messages | Median | Maximum | Adds a second |
|---|---|---|---|---|---|
| No pause | 50 ms | 8, 8, 8 | 10.2-11.0 s | 14.0 s | 25.0 |
| No pause | 120 ms | 4, 4, 41 | 12.7 s, 11.6 s, 0.56 s | 13.8 s | 25.0, 25.0, 14.9 |
| Fixed pauses | 120 ms | 61, 60, 60 | 710-712 ms | 727 ms | 24.9-25.0 |
| Extensible pauses (kept) | 50 ms | 221, 218, 231 | 183-191 ms | 251 ms | 24.9-25.0 |
| Extensible pauses (kept) | 120 ms | 108, 108, 108 | 375-385 ms | 458 ms | 24.7-25.0 |

The first design let a sender share a pause only if enough of it remained. Senders that one commit had refused arrived a
few milliseconds apart, so all but the first waited for the next pause. A sender that arrives early in a pause now extends it.
A message then takes three round trips.

With 30 senders (one run) the medians were 197 and 513 ms, and the single committer reached only 23 and 18 Adds a second. It
needs twice its average rate between pauses.

## After a link

A link makes no outer commit, so the service cannot refuse anything. The transfer now carries the unused keys of past epochs.
For a group of two after three updates, that raises it from 794 to 2,670 bytes. Above 22 MiB the approver resyncs enough groups,
which ends their past epochs, so that the transfer fits without a loss.

## After many joins

A member's row held its last seven joins, and earlier messages were a gap. An unbounded row would be rewritten whole at each
join. Instead a copy of the row is stored whenever a join leaves it, and expires after one retention period. Only a reader that
is more than seven joins behind looks for those copies.

## Round trips above a second

A pause was at most 1 s, so that no request outlasted the router's timeout. With a sender at 1.7 s and about 10 joins a second, a test had not ended after 50 s.
Pauses now reach 5 s. A paused commit gets a conflict after 2 s, and a sender whose pause cannot start within 2 s asks again at its next refusal.
The same test then ended after 27 s, set-up included. A round trip above 5 s can still starve.

## Late messages after a lockout

The checker excused every message between a malformed commit or a hijacked leaf and the user's next join. That hid two kinds that can be read: those of
an evicted period, and those that a member sent in an earlier epoch before it saw the commit. A test showed that after a malformed commit nobody at all read
the second kind, because every device had deleted its state.

| Option | Verdict |
|---|---|
| Every commit closes the earlier epochs | Senders in busy groups would lose most races |
| Keep the whole state of a lost group | Every user of the state would have to tell it from a current one |
| Keep only the unused message keys, and read the log up to the next join with the reader of deposits | Chosen |

That fetch omits the commits' bodies, since each member of a repaired group would otherwise download the resync too.

In 45 s runs with random node faults and 17 revoked users, 8 of whose thieves caused lockouts, the stricter checker failed 8 of 12 seeds. After the fix it
passed those 12 and 9 more. Nine runs with 40 Adds a second under random faults had no gap of any cause.
