# What the archive cannot fix

[Three limits](recover-command.md#what-no-change-here-can-fix) remain. In each, the nodes cannot tell the faulty run from a correct one in which the promises require them to serve.
A change can therefore only stop service in both runs, or narrow the trigger. The options below were judged by reading; none was built.

## The archive is lost with all nodes

The same backup and empty archive also result from a run without the revocation, where the laptop must keep its access. Only devices know the difference, and the test's sibling is offline.

| Option | Why not |
|---|---|
| Devices report the revocations that they have seen | A sibling that has seen one already stops, so that the user recovers the account. The thief can connect first |
| Serve an account only once a sibling has connected | The thief's device cannot be told from that sibling. Waiting for all of them stops each account that has a lost device |
| Require a new sign-in on every device | The laptop would stay in the inner group, and derive the new keys. The safe form is `--revoke-all-devices` |
| Remove `--new-archive` | It is the operator's statement that nothing is missing, and the command refuses without a choice. Every user would recover the account after a lost bucket, even with intact disks |

## Sequences are used again

The copy of the data directories precedes the lost entry, and nothing else was writable afterwards. So a flag "acknowledged without a mark" is in no copy either.

| Option | Why not |
|---|---|
| Acknowledge nothing while the archive and all mark volumes fail | It stops seals and refreshes too, which [left thefts unsealed](bugs/rollback-of-the-last-second.md) |
| Mark a range of entries in advance | An ordinary power loss also leaves the log short of that mark, so each would need `korvel recover` |
| Skip sequences after each reboot of all nodes | Devices would report no gap, and the epoch of a lost commit would still be used twice |

## Replaced nodes serve

Cut off from the archive and their successors, they receive exactly what they would in an outage of the archive, through which lockouts and messages must continue.

| Option | Why not |
|---|---|
| A lease from the archive | Its outage stops the service, and each recovery waits for the lease to end. A lease of hours leaves the thief those hours |
| The recovery dials the former nodes, and those that cannot read the archive stop | It would pass the test, whose former nodes are reachable. But an operator leaves nodes running because they are unreachable, and that case remains. It needs a list of addresses in the archive and a new kind of connection, and lets a trial on a copy of the archive stop production during an outage |
| Devices refuse a replaced cluster | The thief's does not. An honest one that has met the successor already fences it with its receipt |

## No part of the commit marks can go

| Part | Without it |
|---|---|
| All, for devices with log receipts | Any rollback of the last second reuses sequences until a holder connects, and the SDK of 0.3.0 skips those records silently |
| The sync, or the other voters' volumes | A power loss hides such a rollback, or [one slow volume](bugs/rollback-of-the-last-second.md) delays every write |
| The archive as the last resort | Failed mark volumes alone suffice for the reuse |
| The marks of displaced replicas | [A start on empty volumes](bugs/empty-volumes-erase-commit-marks.md) erases the evidence |
| The volumes, with the archive as the only mark | Each message waits for a write to the archive, and its outage alone suffices for the reuse |

## Ten minutes without the bucket
In one run of `TestHeldLongArchiveOutage` at a load average near 70, with 19 messages a second and a revocation a minute, the median refresh took 0.07 s, and one beside a leader's crash 2.4 s.
All revocations were done 0.9 s after the bucket returned.
