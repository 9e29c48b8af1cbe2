# A forked Welcome blocked a group

Found by an independent model tester of revocation.

**Symptom.** A thief replaced all leaves with a Welcome whose confirmation tag differed from the commit's. The service then refused every commit of the members, including the eviction.

**Cause.** A joiner did not compare the Welcome with the service's log.

**Fix.** `get_join` returns the commit's tag, and a Welcome with another one counts as malformed, which starts a repair.

**Cost.** One more field in the reply to `get_join`.

**Test.** `TestWelcomeToAnotherEpochWithTheLoggedTreeForksNobody`.
