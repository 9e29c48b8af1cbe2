# Revocations in each round trip block sends

**Fixed** by [wrapped messages](../wrapped-messages.md). Found by [the fault test](../fault-test.md), where it causes most failed calls.

**Symptom.** While a group's members are revoked more often than once in a sender's round trip, that `Send` waits, and times out. No message is lost.

**Cause.** A sender encrypts for the epoch that it last heard of, so its message arrives one round trip after that state. P8 refuses it if any seal came in between, because the
newly revoked device has that epoch's keys. No order of commits helps. A deposit or a repair needs further round trips between the same two seals.

| Option | Verdict |
|---|---|
| Delay new seals until the waiting messages have passed | The only complete remedy, and P8's wording allows it. Rejected: the group would go on encrypting to a device that is known to be stolen, the acknowledgement would wait too, and any member could claim to be starved |
| Send the message with the commit that ends the seal | Saves one round trip of two, and still needs one without a seal. Not built |
| Repair while the group is sealed | On full links each further theft would repeat a repair of 200 leaves. Not built |

**The fault test.** In run 3 [on one machine](../fault-test.md#the-whole-schedule-on-one-machine), 1,646 of the calls that timed out before second 147 were sends in four hot groups, and 643 were updates there.
The group with 40 commits a second accepted no message after second 40. From second 62 on its requests took 1 to 30 s, against a revocation every 0.9 s. In another
hot group, each of the five intervals between seals after second 72 ended while its senders were still repairing or depositing.

**No regression was found.** We ran the fault test's revocations in two hot groups in virtual time, with round trips of 0.6 s and without the limits on bandwidth, once with each build. At f5ac510 sealed sends
took 7.2 s at the median and 30 s at most, and at 47f2f36 8.0 and 34 s. No call failed. That does not measure the CPU time or the bytes of each sender's deposit.

**`epoch N is not after epoch N`** in that run's logs is no fault. A call in an inactive group first asks for a join, because the account's index may lag. With no later one, the service returns the
user's latest join, which the device has already passed. The devices that logged it most were those of the two small groups that remove their own senders.

**Test.** `TestFaultRevocationsInEachRoundTripBlockSends`.
