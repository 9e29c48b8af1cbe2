# Deleted values stayed in the SQLite file

**Found by** an independent model tester of key handling.

**Symptom.** Of 6,000 acknowledged messages, the store key still decrypted 3 or 4 from the closed file.

**Cause.** `secure_delete` does not zero the copies of cells that rebalancing leaves in a page's unallocated region.

**Fix.** Before each checkpoint the writer finds such pages in the log, and zeroes that region through `sqlite_dbpage`. `VACUUM` would
rewrite the whole file each time. A page that an earlier release wrote is cleaned when it next changes.

**Cost.** One read of the log for each checkpoint, and sometimes one more transaction.

**Test.** `TestRebalancedPagesHoldNoDeletedValue`.
