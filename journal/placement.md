# Placement across zones

## The problem
With one of three zones down for 75 s, 16 of 25 shards had two replicas in one zone. At the planned size that outage would start a copy of 22 TB and fill the other disks.
The planner also left a zone for no reason: once a zone's spare node had `maxMovesPerNode` incoming replicas, the next best destination was in another zone.

## Options
| Option | Result |
|---|---|
| Rebuild anywhere, and report it (0.3.0 and early 0.4.0) | Three replicas again, but a copy in both directions for every outage, and no zone redundancy |
| Never create a majority in one zone | With five replicas as 2+2+1, a lost region still copies one replica across regions |
| Never leave the zone | Five racks of one node each would never rebuild |
| A `region` above the zone | A second hierarchy in every file and command |
| **Move unasked only within the zone, or to a zone without a replica** | Chosen. It covers both cases with one rule |

The cost: during the outage a shard has two replicas, so one more failure or reboot stops it. `KorvelReplicasNotRebuilt` reports that, and `--allow-zone-majority` is the operator's choice.

Maintenance is an end time in the node's record, so a forgotten one expires. A node that misses more log than its peers retain still gets snapshots.

## All addresses change at once
No node then knows a current address of any other, and the archive is the only thing that they share. A data node that cannot register its new address for three report intervals
writes it there, and reads those of its peers. A node that has not moved never reads them, so a copy of its volume at another site cannot attract it.

## The nearest gateway
Each user has one home gateway in each zone, and a client kept the zone of its first, random address. Two thirds of the clients of three regions thus paid 60 ms more.
Racing all addresses at each dial would triple the handshakes of a reconnect storm, and the fastest zone of one region would get every client. A client instead probes its homes
once, well after its start, and only if its own handshake took over 20 ms. It moves only for a gain of 20 ms.
