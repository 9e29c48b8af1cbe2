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

**Failed attempt after a leave.** The same check after the owner's leave on another device would let a thief of two devices hide an added partner's partner. 3346bf3 applied it there, and after an exclusion that an added user
causes, only if a user of the administrator's own organization had added a foreign user in the trace. [That let a thief evade the undo](accomplice-evaded-an-undo-after-a-partnership.md), and is reverted.
Checking that every addition is an invitation found a hole: a commit that covered the service's Remove of an expelled user and added that user again skipped the organization check. It is now an invitation.

**The lock.** The lookup held the group's lock, so an unavailable account shard delayed that group's commits, including refreshes, by up to 5 s for each undo. A seal takes no such lock.
The undo now looks up first, and under the lock only the users who have been added meanwhile.

**Not a bug.** The column BY can name a foreign user. The listed user, who belongs to the administrator's organization or a partner, was a member and saw the same name as `Sender`.

**Cost.** An administrator's list or undo replays each group's change log once more. In the checked groups it needs the account shards of the traced users,
and members must remove the foreign ones.

**Open in 0.3.0.** [Organizations in the member rows](../member-organizations.md) have since addressed each of these.

- If the former partner's user is still a member, or has left, the help desk can undo (`TestFaultFormerPartnersHelpDeskExpelsUsersAfterALeave`, `TestFaultFormerPartnerExpelsUsersAfterALeaveOnTheSameDevice`).
  No rule separates that from a theft. "A's device added a user of B and left, and the partnership ended" is also the log of a thief with an accomplice in B, and ending the partnership is a likely response to that theft.
  Groups have no owning organization, so confining one confines the other. The undo of the theft comes first.
- An undo is audited only in the owner's account (`TestFaultPartnersUndoIsAuditedOnlyThere`). An entry for each expelled user needs a new report in `Apply` of both kinds of shard. That was not tried.
- The list fails without the account shards that it needs (`TestFaultUnavailableAccountShardBlocksTheListOfARemovedOwner`). Taking an unknown user as foreign would present an incomplete list as complete,
  and taking that user as a partner's would break the confinement. A fix has to store organizations in the group.

**Tests.** `TestFaultLeaveOnASecondDeviceEvadesNoUndo`, `TestFaultRemovalOfAForeignUserEvadesTheUndo` and `TestFaultFormerPartnersHelpDeskExpelsUsers` in `faulttest/connectors`, and `TestOnlyAColleaguesRemovalConfinesAnAdministrator` and `undo_organization_test.go` in `internal/group/groupservice`.
