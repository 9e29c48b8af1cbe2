# The steps for going back to 0.2.0 reused sequences

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With the copied data and ledger directories put back, no shard served. After a reboot they did, and a device dropped a new message without a gap.
- **Cause.** The changelog's step rolled back the ledgers with the data, which 0.2.0 cannot detect, and omitted the runtime directories.
- **Fix.** Only released code runs then, so the fix is the procedure. It starts 0.2.0 with empty ledger directories, which fences every shard, and
  passes the copies to `resume`. Running `resume --all-shards` on the old ledgers also works, but devices could connect before it.
- **Cost.** Every group is rebuilt, as after any restore.
- **Test.** `TestFaultGoingBackToPreviousRelease` follows the procedure.
