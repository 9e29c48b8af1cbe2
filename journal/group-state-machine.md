# One group's life cycle as a state machine

## Problem

What a device's group did next was decided in four loops and a scheduler, from a status, five flags and ten atomics that were each read at a
different time. Any file could write them through `updateView`. No test could choose an interleaving, and the order of the locks was not written down.

## Design

Package `deviceengine/groupstate` owns the phase, what the service has reported, and which background work runs.

- Stored transitions are methods of `Progress`, applied to a transaction's copy. The phase is private. "Lost with `needsRepair`" is now the phase
  desynchronized, and is stored as before. "Evicted" stays derived, because it needs the account's index, which is stored separately.
- Everything else is an event, and the actions are a bit set, so a push allocates nothing more.
- Blocking work asks for one step at a time: `PlanBackgroundStep`, `PlanRepairStep` and `Activation`. One queue of actions for all callers was rejected on
  paper: each call has its own context, priority and error, and an idle group must have no goroutine.
- `recordQueue`, `secretSlot` and `leafUpdates` are types of their own.

| `deviceengine.group` | Before | After |
|---|---|---|
| Fields | 30 | 13 |
| Locks | 6 | 4. Joins and fetches share one, since they need different phases. One moved to `sendWindow`, which exists only during calls |
| Atomics, without the 5 of `escrowState` | 10 | 0. Seven are deleted, two moved to `sendWindow` and one to `secretSlot` |
| Flags that any file could write | 5 | 0. The machine has a phase, a repair role, two checks, a bit for a running refresh and `isKnownStale`, all private |
| Methods, files | 134, 38 | 122, 37 |
| Bytes | 536 | 472 |
| Bookkeeping for one pushed message, median (range) of 5 alternating runs on a busy machine | 535 ns (527-536), 40 B | 538 ns (534-604), 32 B |

The methods hardly fell. Most are requests to the service with no state of their own, and a wrapper type would only hide them. Commits, sends and the
rounds of a rebuild are still loops outside the machine.

## What writing down the lock order found

A sender's repair held `rebuildMutex` while it waited for a seal's end. That wait may commit, and after a restore a commit takes the same mutex, so `Send`
blocked until its context ended. The wait now follows the unlock (`TestRepairOfARestoredGroupCommitsTheEvictionOfAStaleLeaf`).

## What went wrong

- A regular expression for the renaming turned `(status != active || x)` into `!(IsActive() || x)` in `AreGroupsUsable`, which had no test. It has one now.
- `EnterEpoch` no longer activates a group, and `ImportGroup` relied on that. Only the simulator's tests call it, and they had not been run.
- Every event escaped to the heap. An event whose only field is a pointer is stored in the interface itself, so keeping that pointer leaks the
  parameter for all types. `TestEventsAllocateNothing` found it.

The scripts and the property test together caught each of eight mutations of the machine. The property test alone caught four.
With this change alone, the simulated restart of all nodes recovers in 16 to 20 s (4 seeds), against 19 and 20 s before it, with no violation.
