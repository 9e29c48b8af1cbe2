# A sibling without the escrow key answered a resync first

- **Found by** repeated runs of `TestLinkedDeviceObtainsTheEscrowKeyThatItsApproverLacks`, which is its test.
- **Symptom.** The linked device never got the escrow key, although a sibling that had it was online.
- **Cause.** The first transfer after a resync ends every sibling's duty to send one.
- **Fix.** A device that lacks the key waits 2.5 s before it answers. If the key's holders are slower or offline, the device still gets none.
- **Cost.** That delay, on such devices only.
