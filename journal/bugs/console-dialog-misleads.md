# The console's dialogs had misleading text

- **Found by** an independent model tester of the console.
- **Symptom.** Deactivate said that the name cannot enrol again, though another person can. A right-to-left override in a name reversed the sentence.
- **Cause.** The text was wrong, and names were not isolated in it.
- **Fix.** The text says "this person". Bidirectional control characters are shown as U+FFFD.
- **Cost.** None.
- **Test.** `TestConsole/*/bidirectional_override`.
