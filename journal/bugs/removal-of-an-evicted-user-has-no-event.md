# The removal of an evicted user had no event

**Found by** an independent model tester of the clients, by reading.

**Symptom.** After `MemberEvicted`, members got no event when that user was removed, undone or deactivated. An application that follows only events showed a reader who had no access.

**Cause.** `listMemberChanges` reports changes of leaves, and an evicted user has none. `RemoveMembers` names the user in a commit's authenticated data, which only
`recordEvictions` read. An undo, a deactivation and `cancel_rejoin` make no commit that names the user.

**Fix for `RemoveMembers`.** Every device reports those names as `MemberRemoved`, unless the user has a leaf. The first idea was to report only the stored evictions that the commit ends.
But their write precedes the event's, so a crash in between would lose the event.

**Fix for the rest.** Each of them closes the epoch, so a commit precedes the next message. A device that has reported `MemberEvicted` calls `get_evictions` after a commit,
and reports `MemberRemovedByService` without a sender for a user who may no longer rejoin. Only the service vouches for that, so a false answer must hide no reader.
The device therefore omits users for whom it has made a deposit in the current epoch, and its next deposit reports `MemberEvicted` again.

**Rejected.** A new kind of record changes `Apply` and the protocol, and devices of 0.2.0 would have to skip it.

**Cost.** The service accepts the name of a user who is already removed, so that user can be reported twice. While an eviction lasts, each device that has reported it makes up to
one request for each commit and 5 s, and a deposit needs a store write. Loading a group reads one more row. None of these was timed.
The event waits for a commit, as for a user with a leaf, and after a restart for the group's next use.

**Tests.** `TestFaultRemovalOfAnEvictedUserHasNoEvent`, `TestFaultDeactivationOfAnEvictedUserHasNoEvent`, `TestRemovalOfAnEvictedUserHasOneEvent` and `TestEndOfAnEvictionWithoutANamingCommitIsReported`.
