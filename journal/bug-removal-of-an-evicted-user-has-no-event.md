# The removal of an evicted user had no event (partly open)

**Found by** an independent model tester of the clients, by reading.

**Symptom.** After `MemberEvicted`, members got no event when that user was removed. An application that follows only events showed a reader who had no access.
`ListMembers` asks the service, and omits the user.

**Cause.** `listMemberChanges` reports changes of leaves, and an evicted user has none. `RemoveMembers` names the user in a commit's authenticated data, which only
`recordEvictions` read.

**Fix.** Every device reports those names as `MemberRemoved`, unless the user has a leaf. The first idea was to report only the stored evictions that the commit ends.
But their write precedes the event's, so a crash in between would lose the event.

**Cost.** The service accepts the name of a user who is already removed, so that user can be reported twice.

**Still open.** An undo, a deactivation and `cancel_rejoin` make no commit that names the user. A fix needs a new kind of record, or a query after each commit of a group with
an evicted user. Neither was built. The error shows one reader too many, never one too few.

**Tests.** `TestFaultRemovalOfAnEvictedUserHasNoEvent` and `TestRemovalOfAnEvictedUserHasOneEvent`. `TestFaultDeactivationOfAnEvictedUserHasNoEvent` is an expected failure.
