# The status is healthy before a moved ledger is recorded (open)

**Found by** an independent model tester of the ledger fixes.

**Symptom.** Node 3's ledger moved in under 3 s, `membership status` passed, and node 2 stopped at once. A revocation reached nodes 1 and 3, whose ledgers were
then lost. `resume` took node 2 and the former directory for a majority, and readmitted the device, in 8 of 10 runs. With 3 s more before node 2 stopped, in 0 of 11.

**Cause.** The leader of an idle shard learns of the [new opening](bug-ledger-of-a-copied-machine-counts.md) only by its 3 s probe, and then needs a tick.
`ExplainWait` reports neither.

**Fix.** None has been tried. The leader alone cannot report it, because it does not yet know. It could name in its requests the opening that the other copies have recorded, and
the restarted node would report a wait until then. That delays the healthy status after every start by up to about 4 s.

**Test.** None: the reproduction depends on a restart that is faster than the probe, so it would be flaky as an expected failure.
