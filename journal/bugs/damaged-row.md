# One damaged row silenced a group, or failed `Open`

**Found by** a model-written scenario, after public reports of damaged stores in other messengers.

**Symptom.** With one flipped bit in a group's state, the group gave no message, gap or error. In a row of progress, it failed `Open`, so the device could not report a theft.

**Cause.** Every transaction of a group first loaded its state, that of a resync too. A scan stopped at the first value that did not decrypt.

**Fix.** The store marks damage with `ErrCorrupt`, and the device discards only what the row held. `docs/sdk.md` has the table.

| Option | Result |
|---|---|
| Treat every failed read as damage | Rejected. A disk that is briefly unreadable would delete the secrets of every group |
| Treat a value that does not decode as damage | Rejected. SQLite values are authenticated, so that is a program's bug, and deleting the row would make it permanent |
| Treat damaged progress as an unknown group | Rejected. The device could follow its Welcome again and deliver old messages twice. The state's row now has a copy of the progress, so nothing is lost |
| Name the group in the inbox's keys, for an exact gap | Rejected. Keys are not encrypted, and would show the unread messages of each group. The gap has a zero `Group` |
| A second copy of the account's row | Built, after a first rejection: it doubles the write that follows every account record, but without it one damaged row prevents the report of a theft |

A tree's chunks load on demand, also outside transactions and through the readers of replaced snapshots, for which a missing chunk is normal.
So the mark is on the reader, and only that of the current snapshot counts.

Wrong guess: an inner resync repairs any damaged derivation epoch. If that epoch held the escrow key and the only sibling was then revoked, the refresh finished, but every
later link failed for its unknown escrow key. Each adopted credential now copies that key's seed into the account's row.

**Tests.** `TestDamagedRowsCostAtMostAGap`, `TestDamagedEventIsAGap`, `TestFailedReadDiscardsNoState`, `TestFaultDamagedRowOfOneGroupIsNeverRepaired`.
