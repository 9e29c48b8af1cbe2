# An administrator's token is bound to a key

## Problem

The account's shard verifies an administrator's token, but a gateway sees each one that it forwards. For 5 minutes, or an hour with a job, it could then revoke,
deactivate and approve recoveries throughout that organization. A test reused the token of a read to deactivate another user.

## Options

| Option | Verdict |
|---|---|
| Only data nodes serve the help desk | A client sends its token before it learns the node's role, and a large cluster's profile lists only gateways. Not built |
| One sign-in for each action, as on a device | A recall has thousands of actions. Not built |
| The provider binds the token to a key | It needs an extension at the provider, and the service sees only ID tokens. Not built |
| The gateway passes each signed call to a data node unread | It needs no comparison of requests, but adds a hop and a failover to every revocation. Not built |
| **The nonce names a key of the client, which signs each request** | Chosen. It needs nothing of the provider, and no state |

The token itself says that it is bound, so a gateway cannot remove the requirement, and cannot use the token at a data node's client port either.
The signature covers the request as the client has made it. The shard compares it with the forwarded one, and resolves its user and its device again.
Reads need no signature, since a gateway can make them with its certificate.

## Wrong guesses

- I had dismissed a key because the gateway serves the console's script. That argues against a console on gateways, which now have none.
- I first covered only the help desk's clients. An administrator who links an own device sends a fresh token with the administrator's claim through a gateway too.
- I then refused only nonces of a device's form, so `korvel admin` of 0.3.0 and any plain API client still gave a gateway a bearer token. Refusing those at gateways would not help: they have seen the token by then,
  and can take it to a data node. Now no node accepts an action with an unmarked nonce. The console never meets a gateway, so it marks its nonce as direct instead of signing.
- I assumed that a device key identifies the account. But the command reads that key from the gateway, which could list another user's device under the typed name. A test then revoked and erased that device.
  The signature and the erasure's nonce now cover the typed user and device, also for each row of a job. That costs a lookup in the account's own shard, or for a name in all.
- That check only asked whether the name matches the device, so a gateway could still choose among namesakes, and for an undo or a review among all revoked devices. The shard now repeats the command's
  whole selection, with a file's age. A retry needs one exception, because its first attempt can make the name ambiguous: a revoked device passes if no active one matches.
- I called every request idempotent, but a repeated approval replaced a later one, such as the correction of a thief's code. Remembering the replaced codes would not stop a gateway that withholds the first request
  and fakes its reply, and a counter would come from the gateway. So the client signs its time, and an approval never replaces a later one of another code.

## What remains

- A gateway supplies the lists from which an administrator chooses, such as a review's entries. For a review it can also pass off an earlier revoked device as a later one of the same name:
  a decision may itself revoke a namesake, so later ones cannot count as ambiguous.
  Counting them passes `TestFaultGatewayRedirectsAReview`, and was reverted: a thief who gives a linked device the stolen one's name would stop the decision after its revocations, before it removes the added members.
  The account would have to record which review has revoked a device.
- A gateway can delay or repeat a signed request for as long as the sign-in counts, which has no second effect. Between two computers, the order of approvals is only as good as their clocks.
- A sibling's approval has no such order: its token does not name the approving device, and each device has an approval of its own. `TestFaultGatewayRepeatsASiblingsApproval` shows both repetitions.
  Ordering by the token's time was not built: a gateway can file the first approval under another sibling before the correction exists. One approval for all siblings would let a thief's device cancel the owner's.
  The nonce must name the approver and a time, and that of the SDK of 0.3.0 names neither.
