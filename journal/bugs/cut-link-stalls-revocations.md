# One cut link stalled revocations

**Found by** an independent model tester of storage, with nftables between real processes.

**Symptom.** With the link between nodes 1 and 2 of three cut, also one way, 37 of 54 revocations were not done in 60 s.
Delivery and `CreateGroup` stopped too, although every shard had a leader and a quorum.

**Cause.** A node sent calls only directly. Leaders on opposite sides of the cut could not exchange seals, reports or
join attempts, and neither node counted as isolated, so both kept their clients.

**Fix.** After a failed dial or a timeout, the peer transport asks up to three other nodes for a tunnel, and runs its
usual TLS connection through the first that works. It changes the route only if a direct dial then fails again, so a
restart causes no detour. Every second it tries the direct link again.

Rejected without building them:

- Forwarding single calls. Push streams, leases, ledger copies and calls to gateways would each need it, with their own
  ordering and failure detection.
- Moving leaders and clients off one end. Both ends see the same symptom, so they need an arbiter, and a node's capacity is lost.

**Result.** One run each, with a user in 3,000 groups, 3 account and 12 group shards, and the cut made just before `Revoke`:

| Cut | `Revoke` returned | Done |
|---|---|---|
| Between nodes 1 and 2, with the phone on node 1 | 0.05 s | 6.0 s |
| Between the phone's gateway-only node and two of three data nodes | 5.5 s | 8.0 s |
| No data node can dial that gateway | 0.02 s | 0.9 s |

**Cost.** The handshake has one more field. Relayed bytes are encrypted twice and pass the relay's link without its
priorities. While a node is down, each of its peers makes up to three more handshakes a second. A route has at most one relay.

**Test.** `TestEveryNodeReachesEveryLeaderDespiteCutLinks` in `internal/cluster`.
