# A deactivated administrator could deactivate others

**Found by** an independent model tester of the connectors.

**Symptom.** A deactivated user who was still in the provider's group signed in and deactivated a colleague.

**Cause.** The Admin service checked only the token.

**Fix.** Each call looks the subject up in all account shards. Requiring all to answer would let one unavailable shard block every revocation, so only the approval
of a recovery does. Other calls skip a shard that has not answered within 1 s.

**Cost.** One read for each account shard in each call. While the administrator's own shard is unavailable, calls other than approvals are still served.

**Test.** `TestDeactivatedAdministratorIsRefused` in `internal/e2e`.
