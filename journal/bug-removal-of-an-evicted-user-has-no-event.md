# The removal of an evicted user has no event (open)

**Found by** an independent model tester of the clients, by reading.

**Symptom.** After `MemberEvicted`, members get no event when that user is removed. An application that follows only events shows a reader who has no access.
`ListMembers` asks the service, and omits the user.

**Cause.** `listMemberChanges` reports changes of leaves, and an evicted user has none. `RemoveMembers` names the user in a commit's authenticated data, which only
`recordEvictions` reads. An undo, a deactivation and `cancel_rejoin` make no commit.

**Not fixed, and not tried.** For `RemoveMembers`, `recordEvictions` could report the stored evictions that the commit ends; the models of events in the checkers must follow.
The other cases need a new kind of record. The error shows one reader too many, never one too few.

**Test.** `TestFaultRemovalOfAnEvictedUserHasNoEvent` in `faulttest/history`, an expected failure. It covers `RemoveMembers`; the other cases were only read.
