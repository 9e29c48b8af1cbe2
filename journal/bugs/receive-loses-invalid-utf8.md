# `korvel device receive --json` lost bytes that are not UTF-8

**Found by** a model's reading of the code.

**Symptom.** The plaintext `ff 9b fe` was printed as three U+FFFD and then acknowledged, which deletes it. Without `--json`, the bytes reached the terminal unquoted.

**Cause.** `encoding/json` replaces invalid bytes. The table's check saw each as U+FFFD too, which is a graphic character.

**Fix.** Such a message also has `plaintext_hex`, and a table quotes it with `\x` escapes. `text` stays, so scripts that expect it still work.

**Cost.** None. The output for valid UTF-8 is the same.

**Test.** `TestDeviceCommands` in `cmd/korvel`.
