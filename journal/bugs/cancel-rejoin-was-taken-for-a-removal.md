# The success of `cancel_rejoin` was taken for a removal

Found by independent model testers of the SDK, of names, of recorded histories and of membership calls.

## Symptoms

- `ReplaceMembers` added a user whom another member had just removed, and removed one who was evicted during the call.
- `RemoveMembers` of a reused address succeeded for its former holder, and the new holder read on.
- `RemoveMembers(evicted, unknown)` returned `ErrNotMember`, but had removed the evicted user.
- Another spelling of an evicted user's ID was refused.
- `Commit` with `UpdateLeaf` and an evicted user returned no position, and in 0.2.0 made no commit.

## Cause

For each user without a leaf, the SDK sent `cancel_rejoin` before it had validated the rest of the change. That request has an effect of its own,
and also succeeds for a user who was removed long ago.

## Fix

The SDK no longer sends `cancel_rejoin`. It resolves every name against the leaves and the service's list of users who may rejoin. The commit that used
to announce the removal afterwards now performs it, together with the call's Adds and Removes. A user in both lists must have a leaf.

One `cancel_rejoin` for all users was rejected, because the commit after it could still be refused.

## Cost

Removing a former member now returns `ErrNotMember`, also when a call is repeated. Authenticated data holds 1 KiB, so the IDs of more evicted users than
that take further commits, after every name has been validated. Devices of 0.2.0 keep the old behaviour.

## Tests

`internal/deviceengine/cancellation_test.go`.
