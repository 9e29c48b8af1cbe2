# Offline members lost the messages after a malformed commit

Found by an earlier model review of release 0.2.0.

**Symptom.** A sibling, a recovered device or a returning user sent after a malformed commit, and offline colleagues could not decrypt that.

**Cause.** Only a device that had itself failed on the commit repaired the group.

**Fix.** A sender that joined by external commit waits for a confirmation or repairs, and a revocation puts its device's commits in doubt.
[group-repair.md](../group-repair.md#senders-that-never-saw-the-commit) has the options and costs.

**Cost.** That wait, and the repairs after a theft.

**Test.** `internal/deviceengine/repair_completion_test.go`.
