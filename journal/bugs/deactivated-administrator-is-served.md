# A deactivated administrator could deactivate others

**Found by** an independent model tester of the connectors.

**Symptom.** A deactivated user who was still in the provider's group signed in and deactivated a colleague.

**Cause.** The Admin service checked only the token.

**Fix.** Each call looks the subject up in all account shards. Requiring all to answer would let one unavailable shard block every revocation, so only the approval
of a recovery does. Other calls wait 1 s for a shard, or 200 ms if it has just failed. Skipping it for 5 s instead served the administrator after
the shard had returned, as another tester showed.

That still served the administrator while their own shard was down. Requiring that shard would not help, because only a lookup in all shards finds it.
So a deactivation is confirmed only once every account shard has a copy, and a call needs an answer from any one. Each leader also sends its deactivations
when it is elected and every 10 minutes, which covers earlier releases and rolled-back shards.

**Cost.** One read for each account shard in each call, and at least 200 ms while any is unavailable. A deactivation then takes effect but returns an error.
Leaders scan their accounts. Health and metrics stay readable while no account shard answers.

**Test.** `TestDeactivatedAdministratorIsRefused`, `TestLeaderCopiesDeactivationsToOtherShards` and `TestFaultDeactivatedAdministratorActsWhileOwnShardIsDown`.
