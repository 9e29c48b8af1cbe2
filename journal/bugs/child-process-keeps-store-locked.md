# A child process kept a closed store locked

- **Found by** CI and two fault tests on a loaded machine.
- **Symptom.** `OpenSQLite` just after `Close` returned `ErrInUse`.
- **Cause.** The lock on the store's inode was released only by closing its descriptor. A concurrent fork holds a duplicate until its exec.
- **Fix.** `Close` unlocks explicitly.
- **Cost.** One system call.
- **Test.** `TestReleaseIsNotDelayedByAnInheritedDescriptor`.
