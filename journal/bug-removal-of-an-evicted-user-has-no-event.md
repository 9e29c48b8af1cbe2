# The removal of an evicted user has no event (open)

**Found by** an independent model tester of the clients, by reading.

**Symptom.** After `MemberEvicted`, members get no event when that user is removed. An application that follows only events shows a reader who has no access.
`ListMembers` asks the service, and omits the user.

**Cause.** Events come from commits and deposits. An evicted user has no leaf, so a removal, undo or deactivation changes only a row of the group shard.

**Not fixed.** An event needs a new kind of record, or must be inferred from the recipients of the device's next deposit, which a device that only reads never makes.
Neither was tried. The error shows one reader too many, never one too few.

**Test.** `TestFaultRemovalOfAnEvictedUserHasNoEvent` in `faulttest/history`, an expected failure.
