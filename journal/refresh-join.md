# Joining at a refresh

**Problem.** A sibling that can follow a group refreshes the leaf by an ordinary commit, which needs the previous epoch's init secret. A thief can make an outer commit that the phone
follows and an offline tablet cannot. The tablet then lost every message until its return, including those after done. A test confirmed one way, and reading gave a second:

- The thief omits the [sealed epoch](catch-up-keys.md) of its inner commit, uses that epoch in a group, and expires the account's log.
- It uses one generation in two groups. Each sibling follows the commit that it reads first, and the other only while it has that secret in memory.

| Option | Decision |
|---|---|
| Siblings seal the epochs of each other's commits too | Rejected: it is quadratic, needs a bounded queue that a thief can fill, and misses the reused generation |
| Refresh by resync wherever the revoked device has committed | Rejected: that is most groups of an honest laptop, and each resync needs a tree and a confirmation |
| A [recovery entry](recovery-entries.md) | None is due, because the phone has verified the commit |
| The init secret in the `DerivationInfo`, as in an external commit | Rejected: siblings of 0.3.0 refuse that leaf |
| The init secret in the authenticated data | Rejected: carried changes use that, and it misses a refresh by Update |
| The init secret in another component of the leaf | Built |

The component is `init_secret XOR DeriveSecret(seed, "Korvel Init Secret Mask")`, with the seed of that operation's path encryption. An operation secret is used once (I7). The thief
knows the init secret, and so learns only the mask. A device that has lost the group, and whose account lists a higher revocation count, scans the log for that leaf and joins there.
It tries one leaf for each revocation count.

**Cost.** 37 bytes in a leaf from a refresh, until its next update. A device that has not consumed that operation secret can derive the refresh's epoch from the log, as with a resync or a Replacement.
A device that has lost a group across a revocation downloads the records up to the refresh.

**Still a gap.** The messages between the thief's commit and the refresh, as for any hijacked leaf.

**Tests.** `TestSiblingJoinsAtTheRefreshAfterAWithheldEpoch`, `TestSiblingJoinsAtARefreshWithNoSecretOfTheGroup`.
