# When a revocation is acknowledged

**Problem.** P6 allows the acknowledgement only when no gateway can still serve the device. The goal is
250 ms, and the lease term is 2 s.

| Option | Time to acknowledge, by calculation | Decision |
|---|---|---|
| Wait one term after every revocation | 2 s | Misses the goal. Not built |
| Wait for each gateway's next two periodic renewals | Up to two renewal periods | Misses the goal. Not built |
| Ask each holder to renew now; its next request confirms the cursor | Two round trips and one log entry | Built |

**One expiry per gateway is wrong.** The first sketch stored (confirmed cursor, expiry) per gateway. Under a
one-way partition a gateway's requests arrive and its replies do not, so it extends its expiry forever and never
confirms. The table therefore stores an expiry per granted cursor. A grant that already carries the revocation
delays nothing, and the older grant lapses after one term. `TestGatewayThatLosesRepliesDelaysOneTerm` keeps this.

**Truncated grants were dropped.** A grant with only some of the missing revocations must not extend the lease,
which adds a state to both sides. A gateway that is more than 16,384 revocations behind ends its sessions instead.

**The acknowledgement is a log entry.** Kept in the leader's memory, it would save one entry, but status could go
back from acknowledged to recorded after a failover.

**A new leader waited 2.1 s**, a term and 5% for clock rates, before it acknowledged anything, even after a planned
handover. Sending the lease table to the successor would need the old leader to stop granting first, and a proof that no
other leader came between. Instead the shard stores the set of gateways that may hold a lease: one log entry before a
gateway's first grant and one after its last has expired. A new leader waits only until those have confirmed, which on
the tests' simulated clock takes no time. A gateway that died with the old leader still costs the 2.1 s.

**That wait began at the election.** When a zone is cut off, the account's leader and a gateway are lost together, so
the lockout took the election (0.6 to 1.1 s) plus 2.1 s. One took 3.7 s on separate machines, against a goal of 3 s.

| Option | Decision |
|---|---|
| A term of 1.2 s | Leases would lapse in every election. Not built |
| Count from the new leader's own last heartbeat | Wrong: the old leader may have granted leases with the third replica meanwhile |
| Each vote says how long ago its sender led or heard a leader, and the winner counts from the latest such time | Built. A grant's quorum and the electing quorum share a member. A vote without the field, or a restart, counts as now |

The election now overlaps the wait, so the floor after a partition is one term. Only durations cross the network.
