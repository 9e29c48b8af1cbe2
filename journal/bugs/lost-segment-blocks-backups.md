# A segment that every replica has lost blocks backups (open)

**Found by** an independent model tester of the operator's tools.

**Symptom.** `backup create` exits with 1 and names the file, until it expires or is copied back from an earlier backup.

**Cause.** A complete backup has every segment that its rows list.

**Why it is open.** Omitting a segment that no node supplies would also omit one whose only holder is down, and report that backup as complete.
A manifest that lists the omitted segments needs a new version of the format, and a decision of the operator. Neither is built.

**Cost.** None: there is no fix.

**Test.** `TestFaultLostSegmentBlocksBackups` is expected to fail.
