# The cluster version

## The problem
Replicas replay their logs from different points, so a change of `Apply` must not reach an old entry. 0.3.0 had one flag for "proposed by 0.2.0", which no later release could reuse, and nothing that a rolling upgrade could wait for.

## The design
The placement shard stores one version. Nodes report the range that they support, leaders stamp each entry, and `Apply` reads the stamp. A device announces one integer.

| Question | Options | Choice |
|---|---|---|
| How does the version rise? | Two phases, in which every node first persists the target; one phase | One. A node stores the topology before it stamps with its version, and an earlier program refuses both that topology and a later stamp. No format yet needs a conversion at that moment |
| A new leader has an older topology than its predecessor | Wait for the placement shard; keep the highest stamp in each shard | The row. We first thought that two phases would cover this, but a node that has persisted the target still does not know that the version has risen |
| Under which rules is a ledger entry replayed? | The present ones; those that first applied it | The original ones. Later rules could refuse the command, and a replay then revokes all of the user's devices |
| How is the SDK of 0.3.0 told from earlier ones? None sends a version | By its capability flags; by `account_sequence`; by `is_background` in the first frame | The last. 0.2.0 sends the same flags, and the sequence is zero before an enrolment |
| A hand-written client looks exactly like the SDK of 0.1.0 | Admit both; refuse both | Refuse both, with one field to set as the upgrade step |
| A node of the new release starts beside old ones | Convert and fail to join; ask the peers first | Ask first. It helps only if one of them answers |

The account's `format_version` and the group's `rules_version` stay inside the commands, because old entries have them. The session's capability flags stay too: the SDK of 0.3.0 sends them, and other MLS implementations omit them.

## The first rolling upgrade
0.4.0 supports only version 4. `TestRollingUpgrade` therefore builds its own next release with `go build -overlay`: version 5, and an `Apply` of accounts and groups that writes one more row.
A build tag or an environment variable would have put a test-only version into the product.

It found one fault. A node can log entries of version 5 before it stores the finalized topology. The old program then starts on it, and stopped with `storage failed`, for which
the manual says to repair or empty the disk. It now says that the directory is intact. We had expected failed calls during the handovers, and saw none.

A later release keeps the upgrade rolling only if, until the version has risen, it:
- keeps `peer.protocolVersion` and `diskFormatVersion`, and sends no new method;
- writes no new field of `Topology`, which an old placement leader would drop;
- applies an entry by its stamp, and proposes no new kind of command.

The test's next release changes only `Apply`, so it does not check these. The next release must run it with 0.4.0 as the old program.

## What guards it
`version3-traces.gob.gz` has 112 traces of 0.3.0, chosen for statement coverage from 8,800. It costs 1.6 MB. The fault tests that need a store written by 0.2.0 use a build of it that announces version 3.
