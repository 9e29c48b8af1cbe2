# A restore erased audit entries

**Found by** models that examined release 0.2.0.

**Symptom.** Entries after the backup were missing, and a revocation had the times of its replay.

**Cause.** The ledger had only the commands that decide access.

**Fix.** It also has the audit entries that their replay would not repeat.

**Cost.** More ledger entries, whose size was not measured.

**Test.** `TestRestoreKeepsTheAuditLog` in `internal/account`.
