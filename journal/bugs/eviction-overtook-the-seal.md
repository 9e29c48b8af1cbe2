# An eviction overtook the seal

Found by an independent model tester of membership calls.

**Symptom.** A laptop asked to leave and was revoked while the account's link to the group stalled. A colleague committed the proposal and sent. The epoch's keys
were deposited for the revoked laptop if the shard had an earlier device list, and otherwise for nobody.

**Cause.** The leader learnt of the revocation from the account and turned the leave into an eviction, but took the recipients from the shard's older minimum.

**Fix.** Before that commit, the leader stores the account's answer as a seal. Refusing the commit until the account's own seal arrives would block the sender during the stall.

**Cost.** One more log entry for each cancelled leave.

**Test.** `TestEvictionBeforeTheSealDepositsForTheSurvivingDevices`.
