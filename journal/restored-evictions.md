# The keys of a restored eviction

**Problem.** A deposit's inner layer is encrypted to the keys of the evicted leaf. If the user has recovered since the backup, no device has those, and the messages until its return were a gap.
A [fallback key](bugs/rebuild-evicts-a-recovered-user.md) in the Remove proposal covered only the evictions that the rebuild itself commits. It missed
[an eviction in the backup](bugs/restored-eviction-costs-a-recovered-user-messages.md), and [one by an ordinary commit](bugs/leaf-update-before-a-rebuild-evicted-a-recovered-user.md) before the rebuild.

**Chosen.** The last step of a rebuild is a *key update*. The service lists each evicted user whose account has an escrow key that the eviction lacks, and signs the list as the group's external sender.
The rebuilder commits it as authenticated data. Members then replace the fallback key, from that epoch on, and only for an eviction that they have verified. The service ends the rebuild only when no leaf
awaits its eviction and the list is empty, so it no longer matters which commit has evicted a user.

| Party | Why it gains nothing |
|---|---|
| The service | It needs a rebuilder, who has just offered to add whichever KeyPackage it hands out. Senders report `MemberEvicted` |
| A thief or a proxy | Neither has the signature. The service refuses an old update unless each key is still current |

| Option | Why not |
|---|---|
| The rebuild adds each evicted user from a KeyPackage | It fails for a user without one, and needs the evicted leaf's credential epoch (I3) |
| The service names the key in its list of recipients | A compromised node could read every group with an evicted user, without a restore |
| An unsigned list that the service checks at admission | A proxy could give the rebuilder its own key and fake the acceptance |
| A signature for one epoch | The rebuilder would lose its commit lease after each conflict |
| Forbid ordinary commits to evict before the rebuild | Tried three times, and each time another caller was found |

**Cost.** Nothing unless a user has recovered. Then one commit for each 896 bytes of names and keys, about 15 users.

**A rebuilder with the SDK of 0.3.0** commits no key update. The service let it finish, so even the messages of newer senders were a gap (`partial_rebuild_test.go`).
Such a rebuild now stays pending as a *partial rebuild*, for newer SDKs only. The first of them rebuilds the group again, unless no key update is left, as after the user's rejoin.

| Option | Why not |
|---|---|
| Refuse the old SDK's finish | A group without a newer member online would accept no message |
| Prefer a newer rebuilder for the lease | The same gap whenever none is online |
| A sender commits only the key update | One commit instead of a Welcome for each member, but the service would get a key in without a rebuild. The case is too rare to pay for that |

**What remains.** The SDK of 0.3.0 reads no key update, so its own deposits have only the old keys. Another member could deposit for it only if a key update applied to earlier epochs, which would open them to a compromised node.
