# A Keycloak cookie counted as a second factor

- **Found by** a model, in tests and reviews of release 0.2.0.
- **Symptom.** With the documented set-up, a stolen browser's cookie and the password satisfied `required_acr` for 10 hours.
- **Cause.** Keycloak keeps a level until its Max Age has passed, and the password alone renews `auth_time`. The node sees only the resulting token.
- **Fix.** The [set-up](../../docs/identity.md#providers) now has Max Age 0 and no Cookie step ([measurements](../recovery-approval.md#keycloak-2656)). Korvel does not detect the old set-up.
- **Why the node cannot detect it.** The thief's token has the same `acr` as the owner's and an equally fresh `auth_time`, and no standard claim dates each factor.
  `amr` is optional and has no times, so requiring it would refuse theft reports at correct providers. A request parameter does not help, because the thief writes the request.
- **Cost.** Operators must change an existing realm.
- **Test.** `TestRevocationStepsUpAtKeycloak`, which is skipped without `-keycloak`. `TestFaultEarlierSecondFactorCounts` is an expected failure with a mock provider.
