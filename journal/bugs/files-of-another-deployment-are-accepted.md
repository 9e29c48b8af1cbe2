# Another deployment's backups and ledgers were accepted

**Found by** independent model testers of the operator's tools and of durability.

**Symptom.** A staging backup, or a reused machine's ledger, put staging accounts into production and revoked the devices of a user with the same name.
`backup ledger` on a staging copy reported it as current or, with receipts, fenced production.

**Cause.** No file said which deployment had written it.

**Fix.** Manifests and ledger directories hold a digest of the sender key, and each command checks it before it writes. Unlike a random ID, existing
clusters already have that key, and it is in the secrets that a restore needs anyway. Files of 0.2.0 have no ID, so only the
[comparison of entries](resume-accepts-ledgers-of-another-history.md) in `resume` rejects them.

**Cost.** Backups have format version 2. `backup restore` reads `service-keys.pem`.

**Test.** `TestCommandsRefuseTheFilesOfAnotherDeployment` in `cmd/korvel`.
