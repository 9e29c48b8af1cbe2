# An abandoned machine displaced the one that served

**Found by** an independent model tester of the ledger fixes.

**Symptom.** Two machines had replaced node 3 in turn from one snapshot. While node 2 was down, the first booted again, and every shard stopped.

**Cause.** The [choice by address](replaced-machine-stops-shards.md) made node 1 drop the verified machine for the unverified one.

**Fix.** Among equal generations, peers prefer the address in the topology. A machine whose address sorts later takes over only after 5 s of silence.
Undoing the choice by address would have let two such machines stop shards with no other fault.

**Cost.** A second replacement from one snapshot waits 5 s after the first has stopped, or still 30 s if its address sorts first.

**Tests.** `TestRegisteredMachineIsPreferredAmongEqualGenerations` in `internal/peer`, and `TestFaultOutdatedSnapshotMachineStopsAQuorum`.
