# Upgraded devices refused every Welcome from nodes of 0.2.0

**Found by** an independent model tester of the operator's tools.

**Symptom.** After the nodes went back to 0.2.0, upgraded devices reported new messages as gaps, in old and new groups.

**Cause.** A device compares a Welcome's confirmation tag with the one that the service supplies, and 0.2.0 supplies none.

**Fix.** It compares only a tag that is present. The check protects against the author of the Welcome, not against the service, which refuses a commit with an empty tag.

**Cost.** With nodes of 0.2.0, a device does not detect a [forked Welcome](forked-welcome-blocked-a-group.md).

**Test.** `TestFaultUpgradedDevicesAfterGoingBack` in `faulttest/operator`.
