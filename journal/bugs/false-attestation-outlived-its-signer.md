# A stolen device's false attestation outlived its revocation

Found by an independent model tester of revocation.

**Symptom.** A thief attested another escrow key for an evicted colleague. Members who joined later used and attested that key after "done", so the colleague lost their messages.

**Cause.** The service stored any member's attestation unchecked.

**Fix.** It keeps the evicted leaf's key, and refuses an attestation with another key or epoch. Devices still verify the signer, so neither the thief nor the service can do this alone.
Verifying by the commits first would also work, but each joiner would then replay every commit since the eviction.

**Cost.** One row read for each attested user. An eviction by release 0.2.0 has no stored key, and stays unchecked.

**Test.** `TestAttestationMustHaveTheEvictedKeyAndItsEpoch`.
