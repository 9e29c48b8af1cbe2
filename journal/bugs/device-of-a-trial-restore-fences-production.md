# A device that has used a trial restore fences production

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** One device synced with a trial restore and then connected to production. All shards were fenced. No data was lost.
- **Cause.** Its receipt has a later incarnation of the same origin, with a valid MAC. Production sees exactly what a cluster sees that starts again after
  a real restore at another site. That one must stop, or it serves revoked devices (P9). So only the operator can tell the two apart.
- **Options.** A new origin for the trial would make production ignore its receipts, but the origin also decides which ledgers are related. An unrelated
  MAC key would leave production unable to recognize the device, whose cursors are above every new sequence: it would drop messages silently.
- **Fix.** `resume --trial` stores a random ID, which is in each receipt's MAC. Other clusters ignore those receipts, and refuse their holder until their next resume of all shards.
- **Open.** A trial that is resumed without the flag still fences production.
- **Test.** `TestFaultDeviceOfATrialRestoreFencesProduction`. It used to expect that production serves the device, and now expects the refusal.
