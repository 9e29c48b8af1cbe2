# `EventRemoved` named the wrong colleague

Found by an independent model tester of the SDK.

**Symptom.** In a busy group, about half of these events had a `Sender` who had not removed the user.

**Cause.** The event named the committer, who may only have carried the change.

**Fix.** It takes the author from the commit's `EventMembersChanged`.

**Cost.** None.

**Test.** `TestRemovedEventNamesTheAuthorOfACarriedRemoval`.
