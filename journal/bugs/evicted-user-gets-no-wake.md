# An evicted user got no wake for messages

- **Found by** an independent model tester of the connectors.
- **Symptom.** Five messages that the phone later decrypted caused no wake.
- **Cause.** The recipients were the users with a leaf.
- **Fix.** They include evicted users.
- **Cost.** None.
- **Test.** `TestMessageWakesEvictedUser`, `TestFaultEvictedUserGetsNoMessageWake`.
