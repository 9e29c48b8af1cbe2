# The last member's leaf outlived the membership

Found by an earlier model review of release 0.2.0, and the reversed leave by an independent model tester of revocation.

**Symptom.** The last member left or was deactivated, and an evicted user rejoined and sent. The departed leaf's keys decrypted that message. If the leaving device was revoked later,
the finished leave became an eviction, and keys were deposited for that device.

**Cause.** The membership ended without a commit, but the leaf stayed in the tree, and its removal still looked like a pending leave.

**Fix.** The member's row decides that the removal is final, and the group stays sealed until that leaf is out ([undo.md](../undo.md#a-leaf-without-a-member)).

**Cost.** The returning user commits once more before the first message.

**Test.** `TestLeafOfLastMemberSealsTheGroupAfterARejoin`.
