# Open loaded the whole inbox

**Found by** an independent model tester of the SDK.

**Symptom.** With 200 MB of unread messages, `Open` needed 300 MB.

**Cause.** It needs only the keys, but `Scan` decrypted and collected every value.

**Fix.** The optional `store.KeyScanner` lists keys alone.

**Cost.** None.

**Test.** `TestOpenDoesNotLoadTheInbox`.
