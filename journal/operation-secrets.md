# Deriving and deleting operation secrets

## Problem

One operation ratchet serves all of a user's groups. A refresh takes 3,000 generations from it on
all cores, and siblings meet them in any order. A device that crashes must be able to derive its own
commit again, yet used secrets must leave the store. The options were compared by reasoning; only
the chosen one was built.

| Option | Result |
|---|---|
| Keep the base secret and derive on demand | No state to save, but no forward secrecy within a derivation epoch, which can last weeks. |
| Delete on derivation, as the draft says | The ratchet joins every group's transaction and serialises them, and each commit needs a disk write before it is sent. |
| Keep a ratchet checkpoint for each run of skipped generations | Compact, but a checkpoint also yields every later generation, including consumed ones. |
| **Derive without deleting, and delete in a separate `Consume`** | The lock covers only a map lookup and the ratchet's advance. A deletion can be saved late; a crash then keeps the secret until its epoch is dropped. |

A skipped generation costs 37 bytes in the store and two HMACs, measured at 0.45 µs each. By
calculation, a sibling that jumps to the cap of 65,536 costs the others 60 ms and 2.4 MB for each ratchet.

## The signing key

The first plan was `DeriveSecret(emulator_epoch_secret, ...)`. Another implementation of the draft
would have to expose that secret, which the draft deletes. The MLS exporter is available in all of them.

## Faults found in review

Each came from trusting a sibling's input, although a sibling may be the stolen device.

- The service cannot check the `epoch_id` and signing key that it certifies. A mismatch stopped the
  siblings' account cursor, so they would never have seen the revocation.
- The inner resync took its tree from the GroupInfo, where the last committer may omit it.
- A new group could require capabilities that no sibling's leaf has, and so stay pending for good.
- A `KeyPackageUpload` could name an existing reference and replace its seed.
- A refreshed leaf inherited the capabilities of the leaf that it replaced.

`device/adversarial_test.go` covers the first three on a running cluster.

One more came from saving the keyring before the account's cursor. After a crash in between, a
replayed resync would have sealed the whole keyring, with the epoch that followed a removal, under
an inner epoch that the removed device knew. Sealing now omits later epochs.
