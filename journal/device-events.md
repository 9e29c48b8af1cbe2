# Device events

## Problem

A thief who has the user's sign-in can link a device of its own. No sibling's application learnt of that, or of a revocation, unless it polled `ListDevices`.

## Options

| Source | Verdict |
|---|---|
| The account's log, as the device applies it | The obvious one, and wrong. The log keeps 4,096 records, omits a revoked device's bodies after 1 MiB, and a sibling that cannot follow one inner commit skips the later ones. The thief controls all three |
| The inner tree before and after | Verified, but it has no names, and misses a device that was linked and revoked while the sibling was offline |
| Polling the list | A request for each device and period |
| **The list, when the inner tree or the revocation count differs from what was reported** | Chosen. Device rows are never deleted. It costs one request for each sibling and change, and none otherwise |

The store keeps the reported active keys and revocation count, so that state does not grow with the revocations. It changes in the transaction that stores the events.

## Attacks on paper

| Attack | Result |
|---|---|
| Link, then fill the log or break the inner group | The sibling resyncs, and finds a leaf that it has not reported |
| Link, read, and revoke the new device | The count has risen, and the list has both facts. Two events |
| The service omits the device from the list | The leaf is reported without a name. A service that also withholds the inner commit splits the account, which it always could |
| The service invents a device | A false alarm |
| Many links, to bury one | The quota of links bounds them, and each needs a sign-in |
| A name such as that of the owner's phone, or with markup | The event has the ID and the approver. The name stays text in the terminal and the example chat |
| Delaying the refresh | The request runs in its own task, behind the refresh's requests in the client's queue |
