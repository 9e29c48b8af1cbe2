# `REBUILD_REQUIRED` was not final

Found by an independent model tester of recorded histories.

**Symptom.** After a restore, one `SendWithKey` was delivered twice. One copy was refused, the SDK encrypted again, and a delayed copy was then accepted.

**Cause.** The end of a rebuild opened the epoch in which messages had just been refused.

**Fix.** It opens only the next epoch. Having the SDK repeat the identical request would cost nothing, but other clients and release 0.2.0 rely on the refusal being final.

**Cost.** One more commit in each restored group, by its first sender.

**Test.** `TestRestoredGroupAcceptsNoMessageUntilRemovedLeavesAreGone`.
