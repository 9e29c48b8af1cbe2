# Repeating a failed rotation locked every client out

**Found by** an independent model tester of the operator's tools.

**Symptom.** `cluster rotate-authority` failed on a missing `node.pem`. The operator repaired that, repeated the command and installed its files. No device trusted the nodes any more.

**Cause.** The failed command had already rotated, so the second skipped an authority. `rotate-issuer-key` had the same order.

**Fix.** A rotation is refused while a directory has the files of an earlier one. The error names the command that finishes it.
A second tester showed that this misses a last node whose files are all absent, so the command now also writes every node's files once before it rotates.

**Cost.** A rotation issues each node's certificate twice, and needs every node's files.

**Test.** `TestRepeatOfAFailedRotationDoesNotRotateAgain` in `internal/deployment`.
