# `korvel admin` exited with 1 for invalid UTF-8

- **Found by** an independent model tester, by reading.
- **Symptom and cause.** The argument reached gRPC's encoder, whose internal error has exit code 1 instead of the documented 2.
- **Fix.** The argument check that all subcommands share refuses it.
- **Cost.** None.
- **Test.** `TestAdminRefusesInvalidUTF8AsInvalidInput`.
