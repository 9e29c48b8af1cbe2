# A production node joined a trial restore

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A retired initial member's machine ran a trial restore. A restarted gateway joined the trial and served a revoked device.
  A data node with an empty disk joined it too, and the other nodes then stopped as superseded.
- **Cause.** Discovery took the first topology of any cluster, and asked the first initial member first. The operator's commands use the same
  code, and also took any later topology with a higher version.
- **Fix.** `discoverNodes` ignores a restored cluster unless the configured initial members are among its founders. With `seed_members`, it must
  also list one of them or the node itself. After the join, only the same cluster ID counts. Seeds are asked first.
- **Rejected.** A stored cluster ID: a gateway and a new machine have none, and a real restore changes it. Waiting for agreement among the seeds:
  the trial may be the only one that answers.
- **Cost.** A node or command whose configuration was not updated for a restore waits instead of joining.
- **Limit.** A trial on all initial members' addresses, with their IDs, is the same as a real restore to a node whose seeds still name one of them.
- **Tests.** `TestFaultRestartedGatewayJoinsATrialRestore`, `TestFaultEmptyNodeJoinsATrialRestore`, `TestDiscoveryIgnoresATrialRestore`.
- **Failed attempt.** The commands counted their own node as the only seed, so a lost node's configuration did not reach a real restore
  (`TestFaultCommandsOfALostNodeIgnoreARestore`).
