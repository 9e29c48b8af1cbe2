# A device that 0.2.0 had linked lacked the escrow key

**Found by** an independent model tester of the clients.

**Symptom.** A laptop on 0.3.0 linked a phone on 0.2.0, which was then upgraded. After the laptop's theft the phone could not read the
evicted period.

**Cause.** Release 0.2.0 discards the retired signing keys of a link, and nothing sent them again.

**Fix.** A store of an earlier format that lacks the escrow key of one of its credentials makes one inner resync, after it has read the
account's log. A sibling answers with a transfer, so one must connect before it is lost.

**Cost.** One inner commit on such a device.

**Test.** `TestUpgradedStoreObtainsTheEscrowKey`.
