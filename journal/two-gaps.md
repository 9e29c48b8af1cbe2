# Two gaps that remain

P7 reports both as gaps. We argued that neither can be removed, and a model that had not written the argument checked it. One half stood.

## The evicted period of a user who has lost every device
**The argument stands, if the user has no secret outside the devices.** A recovering device has only a sign-in, and the service can issue itself the same credential. Whatever that device
can obtain, the service can too.

| Option | Why not |
|---|---|
| Colleagues hand over the keys later | They must keep message keys after use, and would give history to a forged recovery |
| Block the group until the user returns | One lost user would stop every group |
| A recovery code, whose key the siblings endorse as a recipient of deposits | It breaks no promise, but needs the user to keep the code. Not built |

## A hijacked leaf, before the report
We had argued that the thief is the user until the report, and could as well leave the group. **That does not show that the gap is unavoidable:** after a leave the user is no member, senders see it,
and an undo lists it, while a hijack is silent. The argument shows only that a fix cannot keep a thief from denying the owner those messages.

| Option | Why not |
|---|---|
| A zero-knowledge proof that each leaf derives from the inner group | It breaks no promise, but is impractical at 2,000 commits a second |
| Senders deposit each epoch's keys for every user whose latest leaf no sibling has verified | Those epochs lose forward secrecy for every user with an offline sibling, and a node with a former device would read them with no visible eviction |
| Leaf keys that anybody can derive from a public key of the derivation epoch | That epoch's secret would then yield every leaf key, used or not. The thief could still choose a commit secret that siblings cannot derive |
| Encrypt each commit secret to the siblings' [catch-up keys](catch-up-keys.md) | Nobody else can check the thief's ciphertext. If colleagues encrypt instead, each device is in effect a leaf, and a backup opens every later epoch |
| A sibling countersigns each leaf | No device could commit while its siblings are offline |

So this gap is a trade-off against forward secrecy, and we keep the secrecy.
