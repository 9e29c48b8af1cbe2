# Checks that could miss a failure

**Found by** an independent model reviewer of the project's tests.

| Weakness | Change | Test |
|---|---|---|
| `korvel-sim` exited with 0 whatever the number of failed calls, and CI reads only that code | A failed call or probe message gives exit code 2 | `TestFailedCallsFailTheRun` |
| With odd seeds, `TestRandomDeviceLifecycles` accepted any gap | Only a device that runs beside a copy of its store may report one. 30 odd seeds passed | That test |
| No fault test compared the replicas of the real state machines | `korvel-sim` on a local cluster and the random tests in `faulttest` end with `CompareReplicas`, which hashes every replica's rows at one log index | `TestUpgradeMakesReplicasEqualAndRevokesNobody` fails through it if the repair is disabled |
| `TestRandomFaults` draws no reboot beside a lost disk, which [three replicas must refuse](bug-reboot-beside-a-down-node-stops-a-shard.md) | A second random test draws it with five replicas, and also leaves one link cut | `TestRandomRebootBesideALostDisk` |

The first version also failed a run whose restore had lost a probe message, although the receiver reported the gap as documented. Those are now counted apart.

Runs in virtual time still compare no replicas.
