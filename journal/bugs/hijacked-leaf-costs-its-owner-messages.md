# A hijacked leaf costs its owner the messages until the report

**Open.** Found by the simulator's checker, which counts these gaps as `hijacked_leaf`.

**Symptom.** A thief commits a random leaf key. The owner's other devices cannot read what colleagues send until the seal or a resync.

**Cause.** Only a sibling can tell a derived key from a random one. While all are offline, senders and the service see the same as after an honest commit.
So whatever they do for a hijack, they must do after every commit that no sibling has verified.

| Option | Result |
|---|---|
| The sender first replaces the unverified leaf from a KeyPackage | Tried, by calling `ReplaceMembers` before `Send`. The owner read the message after a plain hijack. After a hijack with a credential of the thief's own inner commit, the claim failed with `NO_KEY_PACKAGE`, because a leaf's credential epoch never falls (I3). The replacing commit is itself unverified, so alternating senders would commit for every message |
| Hold messages until a sibling has verified the commit | Not built. One sleeping tablet would stop each group in which its user commits |
| Deposit for each user with an unverified leaf | Not built. Before the report the stolen device is a recipient. The service and any former device open a deposit, so a revoked device would read the epochs of a user who is a current member, against P3 |
| Members keep the keys, and deposit after the report | Not built. No bound on that time is known, so no message would have forward secrecy |
| A commit proves that siblings can derive its keys | Not built. The thief can also start the derivation epoch, and other implementations give no proof |

**Why the list is complete.** Take a sibling that is offline from the hijack until after the message. Either the message is refused until it returns, or somebody
keeps the message key for it, or the key is encrypted at once to a key that it holds.

1. Refusing must follow every unverified commit, so one offline device stops the group with no bound. A sender may wait 60 s at most, even after a theft.
2. Whoever keeps the key must do so after every such commit and until an unknown time. That breaks the deletion of message keys, and the service may not hold one at all.
3. The thief can replace every key of the user that changes, so a sender can rely only on a long-lived key, or on a key of each device. The first opens the traffic of current
   members to a later thief. The second gives up one leaf for each user, and with it the product's design.

That leaves refusing the hijack itself. It takes a zero-knowledge proof of HKDF and HPKE in every outer and inner commit, which an OpenMLS sibling cannot give. Even that would
not save the owner these messages: before the report a thief acts as the user, and can leave the group.

The `malformed_commit` gaps are messages that a thief sends without the SDK. It can as well send random bytes, which the service cannot tell from a ciphertext.

**Checker.** `hijacked_leaf` no longer excuses a message after the seal, nor `malformed_commit` one that the SDK sent on a stolen device.

**Cost.** None: there is no fix.

**Test.** `TestFaultHijackedLeafCostsItsOwnerMessages`, an expected failure.
