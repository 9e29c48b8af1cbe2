# The history checker missed an eviction by a repair

- **Found by** a model developer, in a run of `TestHeldHistories/busy_groups`.
- **Symptom.** "D7 a proposed removal has a cause" for a user whose leaf was not stale. The user rejoined within 1 s.
- **Cause.** A repair after a theft got `NO_KEY_PACKAGE` for that user, and so [had the user evicted](../../docs/repair.md). The checker did not know that cause.
- **Fix.** It accepts a proposal after a device got that error and named the user in `skipped_users`, both during that membership.
- **Cost.** None: only tests changed.
- **Test.** None repeats the case. The saved history has the error and that device's next `LeaseRepair`, but not the request's fields.
