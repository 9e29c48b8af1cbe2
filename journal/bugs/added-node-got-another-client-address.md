# An added node got another node's client address

**Found by** an independent model tester of the operator's tools.

**Symptom.** `cluster add-node` wrote the newest node's `cluster.client_address` into the new configuration. The effect on home gateways was not measured.

**Cause.** It copies that node's settings, and reset every other address.

**Fix.** It leaves the key out, so the default applies.

**Cost.** None.

**Test.** `TestAddNodeCopiesNoClientAddress`.
