# A former partner's help desk expelled another organization's users

**Found by** an independent model tester of the clients.

**Symptom.** A contractor added Yaw and was removed. After the partnership had ended, Yaw added Esi. The contractor's help desk ran `undo --all`,
saw Esi in the list, and expelled both, with Esi's unread messages.

**Cause.** Any administrator of the device's owner lifted the exclusion of a removed owner. Group shards know no organizations.

**Fix.** The query names the administrator's organization and its present partners. Where a colleague has removed or undone the owner, the group shard looks up
the users of the trace, under the group's lock for an undo. If one is foreign, the administrator has only the owner's rights in that group.

**Rejected.** Checking every trace makes each undo depend on more shards, and lets an added user block it by adding a partner's partner.
For the same reason the check ignores the owner's own leave, and an undo of a membership that an added user gave the owner.

**Cost.** An administrator's list or undo replays each group's change log once more. In the checked groups it needs the account shards of the traced users,
and one foreign user leaves the removals to the members. A present partner's undo is still audited only in the partner's organization.

**Tests.** `TestFaultFormerPartnersHelpDeskExpelsUsers` in `faulttest/connectors`, and `TestOnlyAColleaguesRemovalConfinesAnAdministrator` in `internal/group/groupservice`.
