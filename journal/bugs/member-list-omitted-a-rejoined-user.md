# `ListMembers` omitted a user who had just rejoined

Found by an independent model tester of the SDK.

**Symptom.** Right after `Open`, the list lacked a user who was evicted at the device's cursor and a member at the head.

**Cause.** It combined the local leaves with the service's evicted users of a later epoch.

**Fix.** The service names its epoch. A device that is behind catches up and asks once more. If it is still behind, it also lists the evictions that it has reported.

**Cost.** Up to two more requests and the backlog, within the same 5 s.

**Test.** `TestReadersIncludeAUserWhoseRejoinIsNotAppliedYet`.
