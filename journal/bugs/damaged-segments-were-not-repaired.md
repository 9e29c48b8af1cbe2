# Two kinds of damaged segment were never repaired

**Found by** an independent model tester of storage, with `strace` fault injection and edited files.

**Symptoms.** If `open` of the leader's segment returned `EIO`, the status stayed healthy, and in 0.2.0 an offline reader got 0 of 20 messages.
A segment with trailing zeros was still damaged after 26 passes of the scrubber, and reads took up to 40 s. Reading from another replica had
since hidden both from devices, but the shard silently had one copy fewer.

**Causes.** `isDamage` counted `EIO` only for `read`. `VerifyFile` checked only the first `Size` bytes, while a table is read from its real end,
so each report of the damage was cleared again.

**Fix.** Wherever the operation only reads, `EIO`, `EBADMSG` and `EUCLEAN` of any system call are damage. That includes the scrubber's
checks of `state/` and `log/`. `isDamage` itself still ignores `open`, because Pebble's background errors include the creation of files, and
a write error must not quarantine the state. `durable.VerifySegment` also compares the size.

**Cost.** One `stat` for each segment and pass.

**Tests.** `TestSegmentThatCannotBeOpenedIsReplaced`, `TestStateFileThatCannotBeOpenedIsQuarantined` and `TestSegmentWithTrailingBytesIsReplaced` in `internal/cluster`.
