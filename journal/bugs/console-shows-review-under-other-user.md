# The console showed one user's changes under another's name

- **Found by** an independent model tester of the console.
- **Symptom.** Changing only the user in the address kept the review, and its buttons.
- **Cause.** The panel was identified by the device alone.
- **Fix.** It is identified by the user and the device.
- **Cost.** None.
- **Test.** `TestConsole/*/review_of_another_user`.
