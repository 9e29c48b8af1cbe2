# Checks that could miss a failure

**Found by** an independent model reviewer of the project's tests.

**Symptom and cause.** The checks below passed whatever the product did in some cases, because they lacked an assertion or a fault.

| Weakness | Change | Test |
|---|---|---|
| `korvel-sim` exited with 0 whatever the number of failed calls, and CI reads only that code | A failed call or probe message gives exit code 2 | `TestFailedCallsFailTheRun` |
| With odd seeds, `TestRandomDeviceLifecycles` accepted any gap | Only a device that runs beside a copy of its store may report one. 30 odd seeds passed | That test |
| No fault test compared the replicas of the real state machines | `korvel-sim` on a local cluster and the random tests in `faulttest` end with `CompareReplicas`, which hashes every replica's rows at one log index | `TestUpgradeMakesReplicasEqualAndRevokesNobody` fails through it if the repair is disabled |
| `TestRandomFaults` drew no reboot beside a lost disk, which [three replicas must refuse](reboot-beside-a-down-node-stops-a-shard.md) | A second random test draws it with five replicas, and also leaves one link cut | `TestRandomRebootBesideALostDisk` |
| That left its safety with three replicas to scripted tests | A last round draws it. Shards may stop, but no read may be stale, and an unsafe recovery must keep every acknowledged write | `TestRandomFaults` |
| No random test kept a link cut | Two rounds require progress while a link between nodes, or from the gateway to a leader, stays cut and its ends restart | `TestRandomFaults` |
| No random test replaced nodes in succession | Each replica of a shard is replaced in turn, faster than its segments are copied | `TestRandomSuccessiveReplacements` |
| `TestRandomDeviceLifecycles` believed each successful call | A removal or leave must last until the next addition, an addition must give a leaf, and the colleague must get the siblings' messages | That test |
| A restore that lost the control probes waived the guard against a void test | The stolen state must decrypt a message that the restore kept | `TestLostControlProbeNeedsAnotherDecryptedMessage` |

The first version also failed a run whose restore had lost a probe message, although the receiver reported the gap as documented. Those are now counted apart.

The test of replacements first relied on a `DeadNodeTimeout` of 2 s. With the race detector and four cores shared by about ten test processes, it timed out once with shards
that had no leader, as did an unchanged round of `TestRandomFaults`. We infer that elections starved. It now drains the stopped node instead.

Runs in virtual time still compare no replicas.

**Cost.** None in the product. The added test time was not measured.
