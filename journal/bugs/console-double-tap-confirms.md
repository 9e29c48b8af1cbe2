# A double tap on Revoke also confirmed it

- **Found by** an independent model tester of the console.
- **Symptom.** On a phone, the dialog's button opened under the finger.
- **Cause.** The button accepted a click at once.
- **Fix.** The dialog's buttons ignore the pointer, and look disabled, for 0.7 s. The keyboard is not delayed.
- **Cost.** 0.7 s for each confirmation by pointer.
- **Test.** `TestConsole/*/double_tap`.
