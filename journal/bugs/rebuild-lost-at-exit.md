# An exit cancelled the rebuild after a restore

**Symptom.** After a restore, `ListMembers` kept naming a removed user until somebody sent a message. The test failed only at times.

**Cause.** The prompt rebuild was a task of the current connection, so an exit or `Disconnect` lost it. The stored fallback was `RepairTime`, which any new epoch clears.
The failure therefore needed an exit after the rebuild's first commit, its resync. The test now stops exactly there.

**Fix.** `Progress.HasRemovedLeaves` is stored with the RESTORE record, and starts the task whenever the group is scheduled. Asking the service for every
restored group at each start was rejected: it costs a request for each group for ever after one restore.
