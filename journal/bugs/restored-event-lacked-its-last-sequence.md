# `korvel device receive` omitted the end of the restored log

- **Found by** an independent model tester, by reading.
- **Symptom and cause.** `last_sequence` was printed only for gaps, so a script could not tell which records a restore had lost.
- **Fix.** `receive` and `listen` print it for `restored` events too.
- **Cost.** None.
- **Test.** `TestRestoredEventHasItsLastSequence`.
