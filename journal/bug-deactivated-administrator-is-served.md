# A deactivated administrator could deactivate others

**Found by** an independent model tester of the connectors.

**Symptom.** A deactivated user who was still in the provider's group signed in and deactivated a colleague.

**Cause.** The Admin service checked only the token.

**Fix.** Each call looks the subject up in all account shards. Requiring all to answer would let one unavailable shard block every revocation, so only the approval
of a recovery does. Other calls wait 1 s for a shard, or 200 ms if it has just failed. Skipping it for 5 s instead served the administrator after
the shard had returned, as another tester showed.

**Cost.** One read for each account shard in each call, and at least 200 ms while any is unavailable. While the administrator's own shard is unavailable, calls other than approvals are still served.

**Test.** `TestDeactivatedAdministratorIsRefused` in `internal/e2e`.
