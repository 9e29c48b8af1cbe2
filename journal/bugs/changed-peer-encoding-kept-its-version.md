# The encoding between nodes changed, and its version did not

**Found by** a model's review of the changes since f5ac510.

**Symptom.** None was observed. By reading, nodes of f5ac510 and of later commits accepted each other, although the docs promise that different protocols are refused.

**Cause.** The verification epoch went into the upper bits of a Raft message's reject field, which f5ac510 decodes as a boolean. It would take each
acknowledgement to a verified leader for a rejection. It also refuses the new lane. `protocolVersion` stayed 3, because both commits belong to release 0.3.0.

**Fix.** The version is 4, which also covers the calls that sync a commit mark and query an epoch.

**Cost.** An upgrade from an earlier build of 0.3.0 needs all nodes stopped together, as one from 0.2.0 does.

**Test.** `TestPeerOfAnEarlierProtocolVersionIsRefused` in `internal/peer`.
