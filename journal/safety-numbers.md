# Safety numbers

## Problem

The service issues every credential, so it can put a leaf in any user's name into a group. Users had no way to check. The number must survive links and
revocations, although each of those changes the leaf's signing key, and the service must not change it unnoticed.

## Options

| Number | Verdict |
|---|---|
| Hash of the signing key | Sound, but changes with every link and revocation |
| Hash of the escrow key, which the credential already has and a recovery replaces | The first guess, and **worthless**: the service copies that public key into a credential for its own signing key |
| The same, trusting that each leaf is signed by its predecessor | Resyncs, repairs and new groups have no predecessor |
| The escrow key signs each signing key, and colleagues fetch the signature | No bytes in trees. But the service withholds it by being unavailable, so either an attack is silent or an outage is an alarm |
| That signature in the credential | 0.3.0 parses one format, and would deposit message keys for a wrong escrow key |
| **That signature in a component of the leaf** | Chosen. No request, no change in the service, and other MLS implementations ignore it |

It adds 70 bytes to a leaf of an account that has had a link or revocation, and one signature for each derivation epoch. The first credential needs none.

A leaf without a valid signature is not refused: that would let a sibling with the SDK of 0.3.0, or a thief, block a refresh. It has the number of its own signing
key instead, so there is no third state that an attacker could aim for.

## Who gets the event

Verifying every leaf would add a signature check to each member of each join, and every user would get false alarms from leaves of 0.3.0. A number that
nobody has compared proves nothing either. So a device tracks only the users whose number its application has read, and other devices do no work. One recovery gives one
event, not one for each shared group. The hook is where a transaction enters an epoch, which commits, Welcomes, resyncs and imports share.

That hook had two holes. An evicted user reads messages of epochs that the device never enters, so each of those now has its sender's leaf checked.
And the number was adopted before its event was published, so a second group could deliver the new leaf's message first. Both now happen under one lock.

## Attacks on paper

| Attack | Result |
|---|---|
| The service forges a leaf in one of many groups, before the comparison | The call reads every group, and lists that one |
| It does so between that pass and the start of the tracking | A second pass follows |
| It adds the leaf, sends, and restores the real one while the member is offline | Each epoch is checked. If it withholds those records instead, the member gets a gap and no message |
| It gives the user's own device a credential with another escrow key | The device already refuses one that it does not hold. Without an escrow key the number changes, which colleagues see |
| It poses as the approving sibling of a new device | That device shows another own number than the real sibling |
| A thief strips the signature | A false alarm until the refresh. Simulator action `change_safety_number` |
| A revoked thief uses the escrow key, with the service | **Succeeds.** Any number that survives a revocation rests on a secret which the thief had. A chain of signing keys does not help, since the thief forks it. A recovery ends this |
