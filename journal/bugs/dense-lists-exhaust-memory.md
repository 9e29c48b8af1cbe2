# Lists of empty elements exhausted a node's memory

**Found by** an independent model tester of limits and bad input.

**Symptom.** Four commits of 8 MB, each with 4 million empty path nodes, killed two of three nodes under the documented memory cap.

**Cause.** A list element of 2 bytes became a struct of 48, before any count was checked. An audit found the same in proposals, extensions and a Welcome's secrets,
in the repeated fields of requests, and in carried changes and attestations, which devices decode too.

**Fix.** The number of elements is bounded by the size of the encoding, in two places: `mls.ParseMessage` and `wirefield.CheckListElements`.
A limit for each list would not bound nested lists, and could make a stored leaf unreadable. An update path has at most 16 nodes.

**Cost.** `mls` no longer parses a commit of more than about 20,000 Removes; the service never accepted one. A gateway makes one more pass over a request above 64 KiB.
The leader still parses a commit before it checks the sender's membership.

**Tests.** `TestMessageWithDenseListsIsRefusedBeforeItIsExpanded` in `mls`, `TestRequestWithDenseListsIsNotForwarded` in `internal/gateway`,
and `TestDenseListOfCarriedChangesIsNotDecoded` in `internal/pendingchange`.
