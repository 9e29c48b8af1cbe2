# A link after a revocation asked for two sign-ins

**Found by** reading.

**Symptom.** The replacement of a stolen laptop showed the provider's page twice, as did every later device of that user.

**Cause.** The nonce binds the account's revocation count, and an unknown key must not learn that count. So a new device signed in with 0, and got the count in the refusal.

| Option | Verdict |
|---|---|
| Send the count before the sign-in | It tells anybody that a user has reported a theft. Not built |
| Send an encrypted count | One more request and a key. Not built |
| Drop the count from a link | A token could repeat a request that a recovery has cancelled. Not built |
| **Accept 0 if the token is younger than the latest revocation** | Chosen |

**Fix.** I had taken the count for a proof of freshness, but it is predictable: it only makes a token single use. A node refuses a token until a minute before its `auth_time`, so one whose
`auth_time` is over a minute after the revocation was not used before it. The leader then puts the present count into the command, and `Apply` compares that as before. It works with the SDK of 0.3.0 too.

**Cost.** A sign-in within a minute of a revocation is still repeated. So is that of a recovery without approval, which revokes every device and should not depend on a clock.

**Test.** `TestLinkAfterARevocationNeedsOneSignIn`.
