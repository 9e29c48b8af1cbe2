# A carried edit was refused after a resync

- **Found by** an independent model tester of the core, in random histories.
- **Symptom.** `RemoveMembers` returned `ErrNotMember` although another member's commit had carried that pending change. `AddMembers` returned
  `ErrAlreadyMember` likewise. `ReplaceMembers` is never carried.
- **Cause.** A call learned of the carrying commit only by applying it. A resync or a Welcome skips commits, and the next attempt then found the tree already changed.
  The tester's history was not available, so this is the cause of the reproduction, and not known to be that of the original run.
- **Fix.** Before it returns `ErrNotMember`, `ErrAlreadyMember` or `ErrKeyPackageRejected` for a signed edit, the call searches the log since its first
  signature for a commit that lists the edit. If the search fails, it returns `ErrOutcomeUnknown`.
- **Cost.** Such a refusal downloads the records that arrived during the call again. The commit that is found is verified by the service, not by the device.
- **Test.** `TestEditSucceedsIfAResyncSkipsItsCarryingCommit`. A proxy corrupts the author's copy of the commit to force the resync.
