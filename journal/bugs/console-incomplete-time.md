# The console took an incomplete time of theft for midnight

**Found by** an independent model tester of the clients, in Chromium.

**Symptom.** The administrator typed a time without AM or PM. "Undo all since the theft" also removed a user whom the owner had added earlier that day.

**Cause.** An incomplete time input has the same value as an empty one, and fires no event.

**Fix.** The button first has the browser validate that input, which shows the error and focuses it.

**Cost.** None.

**Test.** `TestConsole/*/incomplete_time`, in both browsers.
