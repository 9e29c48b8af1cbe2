# Deriving a population from the seed

## Problem
Building `peak.toml` [through the API](population-setup.md) took 500 s on 900 cores: about 1 ms of server CPU for each of
30 million memberships, and 1.1 ms of worker CPU for each of the 48 million that online devices hold. The goal was 90 s.
The state has 22 GB, and the machines could be sent only a few hundred MB.

## Design
Each data node computes its own shards and each worker its own devices. Nothing is exchanged.

- A group starts in epoch 0 with all its members, so no commit or Welcome is encrypted or decrypted. Fillers have real
  commit leaves from reserved generations. A parent's key depends on its index, so it is derived once and not once for each filler.
- The rows come from the real state machines, run on small stores in parallel and merged. They are loaded as a restore loads a backup.
- The creation record is expired before the import. Otherwise 2.8 million records would move to segments together,
  in the measured phase. The audit takes the first members from the plan, and the checker is unchanged.
- Secrets depend on the issuer key, which workers need anyway to compute other users' credentials.
- Machines must agree on KeyPackage lifetimes, so time is that of the cluster's certificate authority.
- `mls` and `virtualclient` each export one `NewAssembler`, which needs a token of `internal/assembly`. They used to register their
  constructors from `init` as `any`, which linked them into `korvel` (16 symbols). A build tag would hide the simulator from `go test ./...`.

Tests compare the result with groups built by handshakes and with a population built through the API: equal tree sizes,
commit sizes from every leaf, path keys, indexes and devices.

## Measurements
Single runs. Those not on VMs shared a loaded machine, so only CPU time is given.

| Step | Result |
|---|---|
| One of 9 data nodes, a tenth of `peak.toml` | 51 CPU-s, 730 MB written |
| A data node with 9 million memberships, on a VM of 8 cores | 90 s, 592 CPU-s, of which 141 in the kernel; 15 GB resident |
| One of 26 background workers of `peak.toml` (8,806 users) | 65 CPU-s, 6.0 GB resident |
| One of 799 such workers; one of 150 for siblings | 15 to 23 CPU-s, 1.7 GB; 24 CPU-s, 2.1 GB |
| Live heap for each membership of an online device, after 35 s of traffic | 1.9 KB, against about 4 KB |
| Whole set-up on VMs: `headline.toml`; `zone-loss.toml` | 12 and 14 s; 42 s |
| Whole set-up on VMs: 30% of `peak.toml` on 3 data nodes | 152 s |

So 9 data nodes miss the 90 s. Of the 152 s, 93 were the data nodes' and 55 the first connection of all devices. The data
nodes bound that too, at 7 of 8 cores: each membership enters the cold indexes of three home gateways and of the gateway that
the device reached first. Workers need only 15 s before the cluster is up, so they can start that much before it.

## What did not help
| Option | Result |
|---|---|
| Deriving only the groups that the plan touches | Not built. `peak.toml` touches 90% of them (43% in `peak-short.toml`) |
| Giving an offline owner only the groups that it owns | Wrong. It connects to send probes, learns of a removal from another group, and reports a gap: 82 false violations of P7 |
| Rows in flat buffers, two shards in memory, a GC target of 100%, and one inner leaf for a user of another shard | 0.98 GB resident instead of 2.07 at a tenth, and 2.7 instead of 4.7 kernel seconds, but 53 CPU-s against 51. Kept, because new pages cost more on the VMs |

The rest of a data node's profile is flat: signatures and key generation 30%, the B-tree of the small stores 10%, verifying the
KeyPackages 7%.

## Epoch 0
The SDK used a lockout epoch of zero for no lockout, since a real group has one member then. After a malformed first commit of a derived
group, nobody repaired it and every member resynced. With 3,000 users and 60 such groups, the fix cut the lost commits from 18,164 to 693 and the
messages in gaps from 471 to none. Earlier figures of derived runs with malformed commits include that load.

## The full size
Single runs on virtual machines.

| Step of `peak.toml` | Result |
|---|---|
| One of 9 data nodes, 8 cores | 119 s and 740 CPU-s; next, with transparent huge pages, 85 s and 521 CPU-s. 10 GB resident, 7 GB on disk |
| A worker of 47, 8 cores | 7 to 15 s, 2.7 to 5.8 GB resident |
| A tenth of the users on 3 nodes and 3 workers | Set-up 39 s, of which 16 connecting. Verification 20 s after 170 s of traffic |
| The histories of such a tenth | 100 MB after 170 s. Checking 115 MB took 2.4 s and 0.9 GB |
| A worker of 960, on one core of the shared machine | 14 to 17 s, 0.4 to 0.7 GB of live heap |
| 12,000 users on 36 workers of 1 core and 4 GB | 0.3 cores and 2.7 GB resident each, no failed call, lag p99 9 ms |

So set-up takes about 120 s with 9 data nodes, and misses the goal. The workers are needed for only the last 60 s of it. Computing each shard
once and copying it to its other replicas was not built: by calculation it would move 4.8 GB to each node, and save about 30 s.

## Verification
A worker read the tail of every group of its devices to see whether a push was missing. It now skips a group in which each of
its devices has received as many messages as the plan sends: 179 reads instead of 67,825 with 5,000 users. Auditing a sixteenth of
the untouched groups cut the logs from 68,889 to 29,526, in a run of 50 s.
