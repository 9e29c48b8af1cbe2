# A Keycloak cookie counted as a second factor

- **Found by** a model, in tests and reviews of release 0.2.0.
- **Symptom.** With the documented set-up, a stolen browser's cookie and the password satisfied `required_acr` for 10 hours.
- **Cause.** Keycloak keeps a level until its Max Age has passed, and the password alone renews `auth_time`. The node sees only the resulting token.
- **Fix.** The [set-up](../docs/identity.md#providers) now has Max Age 0 and no Cookie step ([measurements](recovery-approval.md#keycloak-2656)). Korvel does not detect the old set-up.
- **Cost.** Operators must change an existing realm.
- **Test.** `TestRevocationStepsUpAtKeycloak`, which is skipped without `-keycloak`.
