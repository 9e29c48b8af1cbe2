# The console missed or confused users

- **Found by** a model, in tests and reviews of release 0.2.0.
- **Symptom.** `kofi` was out of reach among 30 `Kofi.…`, and "jose" and "obrien" found nobody. The former holder of an address had no note, so the wrong laptop
  could be revoked. A reload lost the time of the theft, and a date without a time was ignored.
- **Cause.** The search had no ranking or pages, and compared accents and apostrophes. The page did not show that a name was reassigned. The time was only in one input, which needed both parts.
- **Fix.** The current holder of the exact name is first (`internal/account/user_search.go`), results have pages, search terms omit accents and apostrophes, and former holders are marked.
  The date and time are separate inputs, kept for each device in `sessionStorage`. A date alone means 00:00.
- **Cost.** New fields in the search request and its matches.
- **Test.** `TestConsole`, scenarios "search", "search pages", "former holder" and "undo".
