# `add-node` rewrote relative paths

- **Found by** an independent model tester of the connectors.
- **Symptom.** The new `node.toml` had paths of the operator's machine.
- **Cause.** The template was loaded with its paths resolved.
- **Fix.** It is read with `node.ReadConfig`, which resolves nothing.
- **Cost.** None.
- **Test.** `TestAddNodeKeepsRelativePaths`, `TestFaultAddNodeRewritesRelativePaths`.
