# `korvel admin` retried on an isolated node

**Found by** an independent model tester of the connectors.

**Symptom.** With one node of three cut off from its peers, `revoke --file` of 120 rows took over 76 s, exited with 5, and left 5 to 11 devices active.

**Cause.** gRPC's round robin knows only whether a node accepts connections. With 32 concurrent calls, all three attempts of a call could go to that node.

**Fix.** The command keeps one connection for each address. An attempt prefers a node that its call has not tried, then the
one with the fewest failures. A failure also replaces the connection, for a load balancer with one address.

**Cost.** A call to an unavailable shard of a large cluster fails after up to 8 attempts instead of 3.

**Tests.** `TestAdminCallsAvoidIsolatedNodes` and `TestAdminCallsLeaveIsolatedNodeBehindLoadBalancer` in `cmd/korvel`.
