# A revoked device reported a gap

- **Found by** the checker, in a run of `workloads/peak.toml` on many machines: 2 of 359 revoked devices reported a gap for one message, which was appended 50 to 120 ms after the report. Their siblings read it.
- **Cause.** Seals and the lockout run in parallel. A group can wrap a message, and push it, before the revoked device's gateway has ended the session. The device found no entry in the table, as P8 requires, and reported a gap instead of its revocation.
  The history does not record which messages are wrapped. Both groups accepted further messages between the seal and the refresh, so their senders allowed wrapping.
- **Wrong guess.** A cancellation, a lockout or erased keys during decryption count as an undecryptable message, so that an honest device could lose one at `Close`. Decryption takes no context, a failed read of the store is retried, and a closed device commits no transaction.
- **Fix.** A device without an entry syncs its account first, as for a commit whose secrets it lacks. The account records a revocation before any seal, so it refuses a revoked device, which stops with `ErrRevoked`. The reader of deposits and late messages does the same, without a test of its own.
- **Rejected.** A new cause of gaps in the checker would leave the application with a false report of loss. Sealing only after the lockout would delay every seal by up to a lease.
- **Cost.** One account sync for each batch of records that a device cannot unwrap.
- **Test.** `TestWrappedMessageThatOvertakesTheLockoutIsNotAGap` failed in 5 of 5 runs without the fix. In `TestUnusableWrapTableIsAGapAndAnUnavailableOneIsNot`, a device that is not revoked still reports the gap. The peak run was not repeated.
