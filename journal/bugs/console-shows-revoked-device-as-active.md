# The console showed a revoked device as active

- **Found by** an independent model tester of the console.
- **Symptom.** With another shard down, the device read "active" for several seconds after its revocation.
- **Cause.** The page waited for all panels, including the search.
- **Fix.** Each panel polls by itself, and an action marks the account as out of date until its next reply.
- **Cost.** None.
- **Test.** `TestConsole/*/slow_search`.
