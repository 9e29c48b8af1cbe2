# Evicted users were neither listed nor deactivated

Found by an earlier model review of release 0.2.0.

**Symptom.** `ListMembers` omitted an evicted user who would read the next message. A deactivated evicted user stayed evicted.

**Cause.** Both looked only at leaves.

**Fix.** `ListMembers` asks the service for the evicted users, and a deactivation cancels their rejoins.

**Cost.** One request for each `ListMembers`.

**Test.** `TestReadersIncludeAnEvictedUserButNoLeaver` and `TestDeactivationRemovesAnEvictedUser`.
