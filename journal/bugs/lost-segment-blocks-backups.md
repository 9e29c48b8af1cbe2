# A lost segment blocked backups

**Found by** an independent model tester of the operator's tools.

**Symptom.** `backup create` exited with 1 and named the file, until it expired or was copied back from an earlier backup.

**Cause.** A complete backup had every segment that its rows listed. Omitting one that no node supplied would also have omitted one whose only holder was down.

**Fix.** Segments are in the archive, which tells a lost object from an outage. The manifest lists the lost ones, and the commands print them. The continuous backup copies no segment.

**Cost.** One field of the manifest.

**Test.** `TestFaultLostSegmentBlocksBackups`, `TestLostSegmentIsUnavailableAndBlocksNoBackup`.
