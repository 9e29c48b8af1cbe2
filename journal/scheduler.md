# One policy for the group's scheduler

## Problem
The scheduler had one rule for each bug: three overtaken epochs, a suspension of 5 s after 10 s, a repair's turn against invitations, and four exceptions to the pause.
Three streams still starved a `Send` (rejoins, leaves, a sibling's messages), and the suspension made isolated revocations wait up to 5 s for updates that ordinary load had starved.

## Policy
Package `scheduler` states it. Refreshes go first, and one rule limits that: a request that has lost enough time *to refreshes* gets a hold of one epoch.

| Option | Verdict |
|---|---|
| Earliest deadline first over all requests | An update that is old because of overload precedes a fresh revocation, which was the fault |
| Never delay a refresh for an update | Updates time out in a stream of revocations ([bug](bugs/refreshes-starved-leaf-updates.md)) |
| Submit a starved update as a Remove and an Add of the own leaf | The only way in which no refresh waits. Members with the SDK of 0.3.0 refuse such a carried change. Not built |
| Count only the epochs that refreshes have ended | Chosen. In a continuous stream a refresh still waits for one collection and one turn in 10 s |

## What the random schedules found
`TestRandomSchedulesKeepTheBounds` drives the scheduler with nine kinds of call. Its first run failed in 15 of 60 seeds, for two reasons that no script had shown.

- **Repairs took every hold.** After its two turns a repair still outranked the edits, because it needs a turn of its own and they do not. Edits, updates and rejoins waited for the whole run.
  Any member can claim to repair. The three classes now alternate.
- **A sibling's own commit lost to other users' Replacements** for up to 60 s. Letting its turn use the hold did not help, since the other requests took each hold first. It has its own spacing.

The bounds then held in 1,200 seeds. The first version of the test ran for ten minutes: each poll copies the queue, and its model kept 2,500 operations there.

## The three streams
| Stream | Cause | Change |
|---|---|---|
| Rejoins | A rejoin counted as a refresh, and ignored the pause | Only the end of a seal ignores it |
| Leaves | `Send` committed every pending removal first, and such a commit ignored the pause | It commits only those from before the call |
| A sibling's messages | Nobody got a turn | After two refusals, the user's devices send in turn |

## Found in runs of the whole system
| Symptom | Cause | Change |
|---|---|---|
| A sender at 3 s got no hold among refreshes at 0.1 s (27 s, then 12 s) | The leader deleted the idle scheduler between two refreshes | It stays for 10 s after a refusal |
| Holds of 9 s served nobody | Pauses for messages that a due repair refused | No pause while a repair is due |
| Once a device's updates were 60 s behind, all later ones failed too | The oldest call commits, and timed out before its reply | The commit continues while any call waits |
| A member kept a revocation pending for good | Her commits omitted the proposed eviction, but counted as refreshes | Only a covered eviction counts. A held refresh gets a whole turn before the next hold |
| She also blocked the eviction | A commit with `only_ends_epoch` never got a turn | Commits that omit the proposals wait one round trip for it |

An independent model tester found the last two.
It also shortened the pause for a removal by asking first, and passed a starved refresh with other users' Replacements. Each request now extends that pause, and only the holder's own Replacement passes its turn.

In `crashing_leaders` at round trips of 1 s, the shared update took the failed updates from 571 or more to 35. Those devices missed each collection between the faults; we infer that they were reconnecting.
With a revocation each second beside 25 updates a second at round trips of 0.8 s, 18 of 25 revocations took under 130 ms and the slowest 1.7 s, against 4.5 s with the suspension.
