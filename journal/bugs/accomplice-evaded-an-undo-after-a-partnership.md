# An accomplice evaded the undo once a partnership had ended

**Found by** an independent model tester of the help desk, in checking 3346bf3.

**Symptom.** A thief added Mallory, of a partner. She removed the owner, added him again, undid that addition, and added Trudy. The partnership then ended.
After `undo --all`, both were `needs administrator` and read new messages.

**Cause.** 3346bf3 [confined the help desk](former-partners-help-desk-expelled-users.md) if a user of its organization had added a user who is now foreign, on the premise that no thief can cause that.
The thief's own addition becomes such a one when the partnership ends.

**Fix.** The rule is reverted. Only a colleague's removal of the owner confines the help desk.

**Rejected.** Keeping the rule for the owner's leave on another device. A thief of two devices would still evade the undo, and so would any thief whose victim leaves the group.

**Cost.** A former partner's help desk can again expel users after its user has left on another device, which is a known issue.

**Tests.** `TestFaultAccomplicesUndoEvadesTheUndoAfterAPartnershipEnds`, `TestOwnersLeaveConfinesNoAdministrator`.
