# A link delayed a revocation

**Symptom.** With `store.Memory` and 30,000 groups, a revocation during a link took 200 to 303 s, against 16 to 19 s without one.

**Cause.** The export scanned the store once for each group, and a scan of `store.Memory` visits every key. It held the mutex that the inner Remove needs.
A revocation cancelled the link's context, but the export never read it.

**Fix.** One scan for all groups, and a check of the context before each group. Either alone is too little: a slow disk makes a linear export long too.
Exporting outside the mutex was rejected, because the export must match the inner epoch that the link's commit ends.

**Test.** The first version of `TestFaultLinkExportDelaysARevocation` had 30,000 groups and took over 10 minutes. It now has 100 groups, each of which costs
the export a second, and counts the scans. It takes 2 s, and fails for each of the two causes.
