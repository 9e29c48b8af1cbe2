# A byte order mark dropped a retired issuer key

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a rotation, `service-keys.pem` was installed with a byte order mark, an indent or one lost character. The nodes logged `secrets reloaded`.
New members then got no event, and users from before the rotation could not be added.

**Cause.** `pem.Decode` skips a block that it cannot parse, and the first block is an optional, retired key. `ca.pem` lost its first authority in the same way.

**Fix.** All of a node's PEM files are read by one function, which drops the mark and refuses a malformed block. A reload also refuses a file that lacks an issuer key that has signed.

**Cost.** A file with a malformed or commented-out block no longer loads. A restart cannot tell that a whole block is missing, because nodes store no list of keys.

**Tests.** `TestFirstBlockIsLoadedOrRefused` and `TestReloadRefusesKeysWithoutARetiredIssuer`.
