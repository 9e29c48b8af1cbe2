# A lost segment blocked a refresh

**Found by** an independent model tester of storage, who removed a shard's segments from every node.

**Symptom.** A phone whose Welcome was in such a segment could not refresh the group: it was sealed, and still pending after 60 s. Replacements had since
hidden this while a colleague was online. With nobody online it also happened to a phone that had joined and lacked a few archived records.

**Cause.** The service answers `UNAVAILABLE`, so that the records are never a gap, and the transport repeats such a call for ever. The refresh never saw the
errors after which it resyncs.

**Fix.** The refusal has `is_segment_unavailable`. While any call about a group gets it, the refresh gives up its join or fetch and resyncs
(`internal/deviceengine/blocked_reads.go`). The device reads the Welcome and the backlog when the files are back.

**Rejected.** A timeout would hold a slot of the refresh for each group in turn, and would turn joins on a slow link into resyncs. Returning the refusal only
to the refresh's own call is not enough, because that may be waiting for a lock that the background join holds.

**Cost.** A new field of `Error`, and `transport.WithRetryCallback`.

**Test.** `TestRevocationFinishesWhileSegmentsAreLost` in `internal/e2e`.
