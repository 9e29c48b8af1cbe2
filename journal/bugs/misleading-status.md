# Bug: metrics, the status and the commands misled an operator

## Revocation gauges

Only a leader's workers fed them, so they fell to 0 when a quorum was lost, and the alerts on them resolved.

| Option | Verdict |
|---|---|
| Omit them without a leader | The leaders of other shards still export 0, which `max` returns |
| Every replica reports | Sums triple, and a lagging follower pages for a finished revocation |
| Replicas that know no leader report their stored state | Chosen. Nothing changes in a healthy cluster |

A stalled disk is a likely cause of a lost leadership, so the read has a timeout of 1 s, after which the gauges are absent.

## Zones

A shard is degraded if one zone has most of its targets although the data nodes allow a better placement. Counting zones is not enough: with five
replicas, zones of 3, 1 and 1 nodes allow none. Counting only live nodes would hide the very case of a dead zone. A drain is not refused, because
planned work on a zone needs it. The metric uses the targets, which every node has, so it clears when the last move starts. The status shows moves until they end.

## The wall clock

A gateway answered with its own clock until its first poll, and the account service used it always.

- Sending no time until then leaves a device with a wrong clock uncorrected for its whole connection.
- Polling before the listeners open fails after a stop of all nodes, when no peer is up yet.
- Chosen: an authentication polls once the account's shard has answered, if no majority has agreed yet.

Correcting only the admission of KeyPackages was the first idea, but claims compare with the command's time stamp. Once that is corrected, every
comparison with a stored time must be too. Otherwise a leader that is a day ahead takes a new revocation for one that is due for eviction. The test with a clock
that is a day behind then found a second admission, that of a link request.

## Joining after a restore

A node ignores a restored cluster whose founders are not its `initial_members`, which keeps it out of a trial restore. That check stays. The cause was
that the procedure edited the installed files and not the cluster's directory, so `set-initial-members` and `remove-node` now edit that.
