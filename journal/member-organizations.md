# Organizations in a group's member rows

**Problem.** Five known issues had one cause: a group did not know its members' organizations.

- A [former partner](bugs/former-partners-help-desk-expelled-users.md) could expel users from a group that its user had left, and the expelled users' organization had no audit entry.
- The help desk's list needed the account shards of the listed users.
- After a restore had lost an account, [the help desk of `default`](bugs/default-help-desk-deactivates-a-lost-account.md) and [a new holder of the name](bugs/foreign-help-desk-approved-a-lost-account.md) had rights over it.

**Chosen.** The reply to `PrepareJoin`, which each join already awaits, has the organization. The commit stores it in the member's row, and a restore reports it to a lost account.
An old command lacks the field, so it applies as before.

**The former partner.** Release 0.3.0 concluded that no rule separates that case from a theft with an accomplice in the partner. That holds for the change log alone. The remaining members differ: after a theft the
owner's colleagues are still in the group, or the thief has removed them. So nobody can undo if all of these hold:

| Condition | Without it |
|---|---|
| The owner is out, and no member belongs to the owner's organization or a present partner | The thief's accomplice stays among the owner's colleagues. While the organization has a member, that member can remove anybody anyway |
| No device of the owner, and no user added through one, has removed such a user | The thief removes the colleagues first, perhaps from a second device |
| A device of the owner has itself added a user who is now foreign | A thief evades the undo with a partner's partner, although no partnership has ended |
| A member remains who did not enter through the owner's devices | A group of accomplices alone could not be undone |

The rule binds the owner's own devices too, which had the same power as the help desk.

| Option | Why not |
|---|---|
| The third condition alone | [Tried and reverted](bugs/accomplice-evaded-an-undo-after-a-partnership.md) |
| The creator's organization owns the group | A theft in a group that a partner has created could not be undone, even with the owner's colleagues in it |
| Look up all members' organizations at each undo | The undo would depend on every account shard |
| Put the organization in the credential | It changes a signed format that devices parse, and tells every member |
| No help desk has rights over an account of unknown organization | Its owner could never recover, and the ID blocks an enrolment |

**What remains.** If a theft happens in a group whose other members all belong to the partner, and the partnership ends before the undo, one of those members must remove the accomplice. The list and the review show that user.
That log is identical to the former partner's. A membership from before 0.4.0 has no organization until the user joins again. An undo looks such users up, first those whom the
owner added, and the members only if one of those is foreign. For a lost account with only such memberships, [an operator decides](bugs/default-help-desk-deactivates-a-lost-account.md).

**Cost.** The organization's name and 3 bytes in each member row and each join of a command. Where the owner is out of a group, a list or an undo replays the group's whole change log once more.

**Tests.** `TestFormerPartnerCannotUndoAndNoThiefCanPoseAsOne` in `internal/group/groupservice`, `confined_undo_test.go` in `faulttest/connectors`, and `lost_organization_test.go` in `faulttest/operator`.
