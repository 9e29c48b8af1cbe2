# The console lost clicks while it redrew

- **Found by** an independent model tester of the console.
- **Symptom.** About one click in four did nothing during a large revocation. The same fault failed CI once.
- **Cause.** A poll replaced the element between the press and the release.
- **Fix.** No panel changes while an element is pressed. The test driver also presses again if the layout moved before its press.
- **Cost.** None.
- **Test.** `TestConsole/*/click_during_an_update`.
