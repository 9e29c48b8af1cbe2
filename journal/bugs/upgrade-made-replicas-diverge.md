# The upgrade from 0.1.0 made replicas diverge

**Found by** an independent model tester of the operator's tools, with default settings and no fault.

**Symptom.** After the documented upgrade, an account shard was `fenced (its data is older than its ledger)`. The advised `backup resume` revoked both devices
of a user who had reported nothing, and a later one lost that user's acknowledged recovery.

**Cause.** 0.2.0 appended ledger entries for the commands of 0.1.0 too, and each replica replayed those from its own flush point. The replicas got different ledger
positions, and the one with the lower position fenced when it led. The resume then repeated old commands on that replica alone, found other outcomes, and revoked.
This release had changed `Apply` in the same way again.

**Fix, failed options and cost.** See [old log entries](../old-log-entries.md). A shard that 0.2.0 has already fenced still needs `backup resume`. Devices that a resume
under 0.2.0 has revoked stay revoked if that state served last.

**Tests.** `TestUpgradeMakesReplicasEqualAndRevokesNobody` and `TestVersion2CommandsApplyAsTheyDid` in `internal/compatibility`.
