# A device that has used a trial restore fences production (open)

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** One device synced with a trial restore and then connected to production. All shards were fenced. No data was lost.
- **Cause.** Its receipt has a later incarnation of the same origin, with a valid MAC.
- **Why it is open.** Production sees exactly what a cluster sees that starts again after a real restore at another site. That one must stop, or it serves
  revoked devices (P9). Ignoring the receipt would also leave the device's cursors in the trial's incarnation, above every new sequence.
  Telling the two apart needs the operator to declare a trial, which is a new mode. No code was tried.
- **Changed.** The refusal of `resume` names this cause too, and the manual says which devices may use a trial.
- **Cost.** None: there is no fix.
- **Test.** `TestFaultDeviceOfATrialRestoreFencesProduction`, an expected failure.
