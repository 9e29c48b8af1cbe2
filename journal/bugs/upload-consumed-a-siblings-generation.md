# An upload consumed a sibling's generation

**Found by** an independent model tester of key handling.

**Symptom.** A stolen laptop sent uploads that named the phone's inner leaf. The offline tablet then could not read a group that the
phone had created, including a message sent after the revocation was done.

**Cause.** A device deletes the generation that an upload names, and nothing bound that to the uploader.

**Fix.** The account's leader requires the newest derivation epoch and the caller's leaf. Devices cannot make that check in general, because
they lack the trees of transferred epochs. An epoch's leaves never change, so `Apply` is unchanged. The retry of a logged upload still succeeds.
Uploads that an earlier release has logged are not checked.

**Cost.** A read barrier for each upload. An upload that races an inner commit gets `STALE_CREDENTIAL`, and the SDK repeats it.

**Test.** `TestUploadMustNameOwnLeafOfCurrentEpoch`.
