# A disk from before a restore needed a second start

- **Found by** an independent model tester of the ledger fixes.
- **Symptom.** A node of a restored cluster started on its disk from before the restore, while its peers were unreachable. It exited once they answered.
- **Cause.** The node asks only before its storage opens whether the restored cluster runs, because only then can it move the data aside.
- **Fix.** If its runtime or ledger directory shows that it has run in a later restore, the node shuts down and starts once more in the same process. Any other superseded node exits as before.
- **Cost.** None: the second start replaces an exit.
- **Test.** `TestFaultDiskFromBeforeARestoreBesidePausedPeers` in `faulttest/operator`, formerly an expected failure.
