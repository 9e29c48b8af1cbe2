# A peer with an old topology preferred an outdated machine

- **Found by** two failures of the control of `TestFaultOutdatedSnapshotMachineReversesARevocation` under load.
- **Symptom.** Two machines had replaced node 3 in turn from one snapshot, and both ran. Node 2 restarted beside a down node, and never found a witness.
- **Causes.** Among equal generations, a peer [prefers the address in its topology](abandoned-machine-displaces-the-serving-one.md). One that had stopped before it stored the second address refused the only node that knew it.
  And its connection for witness queries was exempt from the choice of machine, so it stayed with the first one that it had reached.
- **Fix.** A moved node whose report fails announces its registered address and that topology's version, in the lane that refuses nobody. The side that dials checks the machine in that lane too. The first change alone did not pass the test.
- **Rejected.** The version of the registration in the generation: open connections keep the old number, and each second replacement would wait 30 s instead of 5. Sending the whole topology passed, but would let a refused machine set a peer's targets.
- **Limit.** If the second machine has not registered before the quorum is lost, the peers prefer the first until it is stopped.
- **Test.** `TestFaultPeerWithAnOldTopologyPrefersTheOutdatedMachine` puts the old file back, and fails without the fix.
