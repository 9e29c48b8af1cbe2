# Distant generations exhausted a sibling's memory

**Found by** four independent model testers: of revocation, robustness, keys and membership.

**Symptom.** Before the report, a stolen device sent a few hundred uploads or outer commits that each named generation 65,535 of
another ratchet. A sibling needed up to 7 GiB for them. With uploads it panicked at every start, so the revocation stayed pending.

**Cause.** A ratchet retains every skipped secret, and nothing bounded the number of ratchets. Uploads were processed under the
account's mutex, which a report needs.

**Fix.** A keyring retains at most 196,608 secrets. Above that it halves the largest ratchets, first those of stale epochs, and keeps
their lowest generations. An upload that is more than 64 steps away is stored without seeds, until a Welcome or a transfer needs them.

| Rejected option | Reason |
|---|---|
| The service requires a reserved generation | The thief can reserve all of them, and a leaf's generation is encrypted |
| Checkpoints instead of skipped secrets | A checkpoint derives the consumed generations after it |
| Refuse to derive above the limit | The thief would fill it, and make its siblings' later commits unreadable |
| Delete a whole ratchet | One commit that names a sibling's ratchet would delete the secrets of all that sibling's unread commits |
| Skip the uploads of revoked devices | An offline sibling needs those from before the theft for its unread Welcomes |

**Cost.** A device whose skipped and unread generations exceed the limit resyncs the affected groups and reports gaps. By calculation that
takes about 30,000 groups and six weeks offline. Each distant outer commit still costs its 65,536 steps, in the background.

Checkpoints have [since replaced](sibling-input-displaced-secrets.md) the deletion.

**Tests.** `TestDistantGenerationsRetainBoundedSecrets`, `TestDistantUploadIsDerivedOnFirstUse`.
