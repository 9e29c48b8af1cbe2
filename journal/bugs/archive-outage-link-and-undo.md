# A link and an undo during an outage of the archive

Both bugs were found by reading, and then reproduced.

## An interrupted link returned early
A revocation cancels the link's inner commit, whose reply waits for the archive. The next attempt found the new leaf, which a push had delivered, and returned success.

**Fix.** `ApproveLink` ends with a second `prepare_link`, whose reply waits for the ledger once the device is linked. That costs one round trip and one command for each link.

| Option | Why not |
|---|---|
| Do not cancel the commit | It holds the account's lock, which the refresh needs |
| Rely on the `prepare_link` that starts the next attempt | The cancelled commit can apply after it. That is all that the SDK of 0.3.0 gets |

**Test.** `TestInterruptedLinkSucceedsOnlyWithTheArchive`.

## An undo stopped after 768 groups
The client had 32 requests of 24 groups in flight. The service applied them and delayed its replies, so no further request started. A review also undid the additions of one device after another.

**Fix.** A request releases its slot after 1 s, and a review handles its devices concurrently. On an in-process cluster without its archive, all 1,600 additions of a thief were undone
within 5 s (one run, a busy machine). Removing the limit would send up to 1,366 requests at once to a healthy cluster too.

A selective undo still starts its reinstatements only after the replies for its additions, so those wait for the archive.

**Test.** `TestDelayedRepliesBlockNoOtherGroup`.
