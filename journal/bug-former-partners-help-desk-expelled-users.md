# A former partner's help desk expelled another organization's users

**Found by** an independent model tester of the clients.

**Symptom.** A contractor added Yaw and was removed. After the partnership had ended, Yaw added Esi. The contractor's help desk ran `undo --all`,
saw Esi in the list, and expelled both, with Esi's unread messages.

**Cause.** Any administrator of the device's owner lifted the exclusion of a removed owner. Group shards know no organizations.

**Fix.** The query names the administrator's organization and its present partners. Where a colleague has removed or undone the owner, the group shard looks up
the users of the trace, under the group's lock for an undo. Over a foreign user, the administrator has only the owner's rights.

**Failed attempt.** At first one foreign user confined the administrator in the whole group. An independent model tester's thief removed such a user, and thereby hid an accomplice of the administrator's own organization.
Another showed that foreign users whom an earlier undo had reinstated must count as remaining members, or the help desk could let its own user rejoin (`TestFaultFormerPartnerReinstatesItsUser`).

**Rejected.** Checking every trace makes each undo depend on more shards, and lets an added user block it by adding a partner's partner.
For the same reason the check ignores the owner's own leave, and an undo of a membership that an added user gave the owner.

**Cost.** An administrator's list or undo replays each group's change log once more. In the checked groups it needs the account shards of the traced users,
and members must remove the foreign ones. A present partner's undo is still audited only in the partner's organization.

**Open.** The former partner's help desk keeps its rights if its user has left, or is still a member. A check after a leave would let a thief of two devices hide an added partner's partner.
`TestFaultFormerPartnersHelpDeskExpelsUsersAfterALeave` is an expected failure.

**Tests.** `TestFaultRemovalOfAForeignUserEvadesTheUndo` and `TestFaultFormerPartnersHelpDeskExpelsUsers` in `faulttest/connectors`, and `TestOnlyAColleaguesRemovalConfinesAnAdministrator` in `internal/group/groupservice`.
