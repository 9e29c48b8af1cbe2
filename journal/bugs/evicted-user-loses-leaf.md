# An addition took the leaf of an evicted user

**Symptom.** In a group of 8,192, an Add after an eviction filled the group. The evicted user's rejoin was refused, with neither messages nor a gap, and
`Sync` and `ApproveLink` failed for the whole account. An account's 32,768 slots had the same flaw.

**Fix.** Both limits count evicted users, including those whom the same commit evicts.

- Exempting rejoins from the member limit was rejected: repeated evictions and additions would grow a tree without bound, and it must fit in a frame.
- A counter in the group's row would lack the evictions of earlier releases. The leader instead reads the member rows for a commit that adds a leaf, unless the group has never removed anybody.
- An account that an earlier release has overfilled accepts the rejoin. So does such a group, up to 16,384 leaves, since it takes no addition meanwhile.
  Beyond that, the calls for the whole account skip it until a member leaves.

**Tests.** `TestFaultEvictedUserCannotRejoinAFullGroup`, `TestEvictionKeepsItsSlot`, `TestEvictedUserRejoinsAFullGroupThatTakesNoAddition`, `TestRefusedRejoinFailsNeitherSyncNorLink`.
