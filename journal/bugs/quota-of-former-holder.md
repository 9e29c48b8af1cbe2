# `korvel quota` changed the former holder of a name

**Found by** an independent model tester of the operator's tools.

**Symptom.** After an address had passed to another person, `korvel quota ADDRESS` printed the new quota, and had given it to the former holder.

**Cause.** The command used its argument as an ID, without the resolver of the help desk and the SDK.

**Fix.** It calls that resolver, in the organization of the ID. An ambiguous ID is refused with both choices, and `ID#1` selects the first holder.

**Cost.** The command first resolves the name.

**Test.** `TestFaultQuotaSelectsTheFormerHolderOfAName`.
