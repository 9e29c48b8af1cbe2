# Each discovery discarded the signing keys

- **Found by** an independent model tester of the connectors.
- **Symptom.** While only the provider's `jwks_uri` answered 503, valid tokens failed on all nodes after 10 minutes.
- **Cause.** A successful discovery replaced the cached provider with one whose key set was still empty.
- **Fix.** `refreshProvider` replaces it only after downloading the keys too (`internal/signin/provider.go`).
- **Cost.** A withdrawn key stays valid while the key endpoint is down.
- **Test.** `TestFaultDiscoveryDiscardsKeysWhileKeySetIsDown`, which takes 10 minutes, so CI omits it.
