# Home gateways

## Problem

Clients chose gateways at random. Most records therefore went to every gateway, and a device that failed over or woke up arrived
at a gateway that knew nothing of it.

## Options

| Option | Assessment |
|---|---|
| A fixed number of gateways for each organization, by rendezvous hashing | Not built. Ten organizations on three gateways a zone split 4, 3, 3 at best, and one large organization would leave most gateways idle |
| Clients hash the organization over their address list | Not built. They know neither zones nor sizes, and the gateways could not prepare |
| Intervals on a line, in proportion to sessions | Chosen. With 12 gateways and 1, 6 or 10 organizations, every gateway is within 6% of an equal share (`affinity_test.go`) |

The weights are peak counts with a half-life of two weeks. Current counts would move users every night. A silent gateway keeps its
share for 10 minutes, so a zone's loss moves only its own devices.

## What it cost

Figures are from `workloads/zone-loss-small.toml` before its faults, one run each. It has one organization on six gateways, where
homes can save no copies. [controllers.md](controllers.md#home-gateways-and-lazy-commits) has the saving with many organizations.

| | MB/s between nodes |
|---|---|
| Homes take the records of all their users | 7.6, 7.7, 7.8 |
| They take only headers where no member is online | 6.4, 6.5 |

A device that fails over now causes a batched read for those of its groups that changed and have nobody else online on the new gateway.

## Wrong guesses

- I took sessions for load, and gave each organization one contiguous share. On separate machines one of three organizations sent 4 to 6 times
  the bytes of the others, and its homes were the data nodes. Weights by bytes would move users, and load their groups, just when traffic
  rises. Instead an organization now fills at most an eighth of a gateway. With one of ten organizations five times as busy, no gateway is 20%
  above the mean (`affinity_test.go`). A large organization's records go to more gateways in return.
- I ignored clients that cannot be directed. In `zone-loss.toml`, where 64 devices share a connection, they all failed over to a cold
  index: 45,000 membership queries a second on separate machines. Up to 64,000 sessions every gateway now follows them. A local run
  with such connections then had 4 queries a second during the failover. Larger clusters behind one address still start cold.
- A client that adopted the home next to its current gateway during an outage never went back to the lost zone. It now draws one.
- Naming the homes only at authentication left out every client that had connected before the plan was complete.
