# SyncGroup can refuse a user who was just added again (open)

- **Found by** CI, in one run of `TestFaultRemovedEventNamesWrongSender`, which is now an expected failure with this symptom.
- **Symptom.** After `AddMembers` had returned, the added device got `ErrNotMember` from `SyncGroup`.
- **Cause.** Not traced. No fix was tried.
