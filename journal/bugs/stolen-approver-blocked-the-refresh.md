# A device that the thief had linked could never refresh

**Found by** three independent model testers: of keys, revocation and membership.

**Symptom.** A user began to link a phone before reporting the stolen laptop, which approved it. The phone then revoked the laptop, and the
groups stayed pending. The Welcome had led to another inner group or epoch, or the transfer had marked a group as removed at sequence 2^30.

**Cause.** The new device compared neither with the service's logs. A resync refused any inner group that did not continue the forged one.

**Fix.** If the Welcome's group ID or epoch is not that of the logged commit, the device stores the commit's group ID and resyncs into that group.
Failing the link would have left an active device without keys. Each transferred cursor is compared with the group's head and the account's index.
A state that contradicts them, or does not decode, is discarded, so the group resyncs and reports a gap.

**Cost.** One small request for each group in `Link.Wait`. A device that an earlier release linked this way must be revoked and linked again.

**Test.** `TestRevocationAfterLinkByStolenApprover`.
