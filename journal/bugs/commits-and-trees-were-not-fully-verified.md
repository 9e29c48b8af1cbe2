# Commits and past trees were not fully verified

- **Found by** a model, in tests and reviews of release 0.2.0.
- **Symptom.** A Remove with a wrong membership tag made its target leave. Two members reached one epoch authenticator with different proposers
  or `authenticated_data`. An evicted reader accepted a message of a forged tree.
- **Cause.** Accepting abridged commits disabled the check of the tag. Nothing bound the abridged content to the complete commit's. The reader did not link past trees to its own state.
- **Fix.** The committer's leaf has a [hash of the content](../abridged-commits.md#two-contents-under-one-transcript-hash) (`mls/commit_binding.go`). A removed member checks the tag,
  and so does everybody for a commit without that hash. A returning device accepts only trees from which the commits lead to its rejoin.
- **Cost.** 37 bytes in a leaf whose commit had six or more recipients. `mls.Config.MinAbridgedRecipients` replaces `AcceptsAbridgedCommits`.
- **Test.** `TestWrongMembershipTagIsRefused`, `TestCommitterCannotSignOtherContentInTheAbridgedForm`, `TestCompleteCommitMustMatchItsBinding`,
  `TestEvictedReaderRefusesAMessageOfAForgedTree`.
