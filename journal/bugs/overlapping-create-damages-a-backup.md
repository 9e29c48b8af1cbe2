# An overlapping `backup create` damaged a complete backup

**Found by** an independent model tester of the operator's tools.

**Symptom.** A second `create` started while the first ran, and was interrupted after the first had succeeded. `verify` then failed.

**Cause.** The writer looked for a manifest only at its start, and rewrote files in place.

**Fix.** It locks `create.lock` in the directory before that check. The file system must support `fcntl` locks.

**Cost.** A backup directory without `fcntl` locks cannot be used.

**Test.** `TestDirectoryHasOneWriter` in `internal/backup`.
