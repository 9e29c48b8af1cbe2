# A volume of a deposed recovery stopped production

- **Symptom.** Production had returned to its own volumes with `korvel recover --keep-disks`. One node then started on its volume of the abandoned recovery, and the other nodes exited as superseded.
- **Cause.** Nodes order clusters by `Topology.RestoreUnixMs`, which was set only at a cluster's creation. The abandoned cluster stayed the later one.
- **Fix.** Each recovery raises that time when it claims the placement shard's chain. A node that has missed that learns it from its peers before it stops.
- **Rejected.** Asking the archive for the owner before stopping needs no clock, but gateways cannot read it, and an outage would bring the bug back.
- **Limit.** The majority's clock must be past the creation of the abandoned cluster.
- **Test.** `TestFaultVolumeOfADeposedRecoveryStopsProduction`.
