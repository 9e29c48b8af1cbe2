# `resume` accepted the ledgers of another history

**Found by** an independent model tester of the operator's tools.

**Symptom.** `resume` reported no doubt, and a revoked laptop decrypted new messages. The nodes had the ledgers of a start on empty volumes, of a trial
restore, or from before the backup. Or the survivor of an unsafe recovery had uncommitted entries at the index of the revocation. `backup ledger` called
the copy of another history current.

**Cause.** Ledgers were compared by their indexes alone.

**Fix.** `ledger.ReplayPlan` compares each copy with the shard's own entries before anything is replayed.

| Question | Answer |
|---|---|
| Does one ledger continue another? | It has the other's last entry, byte for byte |
| Are they related at all? | They have the same origin or a common entry |
| Has a later incarnation taken over the restored data? | Each resume records the positions that it has seen, and heads carry them |
| Are the copies older than the data? | Each tick records a position that a majority has stored |

The entries of a branch are applied and appended under new indexes. The replay already checks each account's outcome, so an account that both branches have changed
loses all its devices, and the others lose nothing. A leader archives and refills a copy that is not a prefix of its ledger.

**Rejected.** A hash chain in the entries would not cover the ledgers and backups of 0.2.0. Refusing a branch would revoke a whole shard after an ordinary
unsafe recovery. A first version doubted copies that lacked the backup's last entry. Three tests failed, because audit entries reach the copies up to a second
late, so that rule now applies only to files of 0.2.0.

**Limit.** The ledgers of a trial restore of the same backup cannot be told from those of a real one.

**Cost.** `resume` waits until a majority has stored the new incarnation. To merge a branch, it reads the shard's whole ledger.

**Tests.** `internal/e2e/restore_history_test.go`.
