# Certificates have roles

## Problem

Every node had the same `service-keys.pem`, with the issuer, next issuer and sender private keys, and peers checked one shared name. With a
gateway's files, `korvel backup create` and `backup ledger` exported all 24 shards. Gateways face the internet, and a large deployment has 57.

## Options

| Option | Verdict |
|---|---|
| A second authority, or a second port, for gateways | Two rotations and two firewall rules, and each method still needs a decision. Not built |
| A check in each handler | About 50 handlers, and a new one is open by default. Not built |
| **The role in the subject, and one allowlist that the transport consults before any handler** | Chosen. A new method is closed to gateways until it is listed. A data node's message costs one comparison |

## What a list of methods does not cover

I first thought that the allowlist was enough. Reading the callers showed other ways in which a node believes a peer:

- The handshake's node ID was a claim. A gateway could claim a data node's ID with a higher generation, and so receive its Raft traffic. A gateway's certificate now names its ID.
- A placement report registered any ID, as a data node, and raised the topology's and the cluster's version. `checkReport` bounds a gateway's.
- Nodes adopted a newer topology from any peer, unsafe recovery asked every node for its replica, and any peer could announce a later restore, which stops a node. Only data nodes count now.
- `methodInspect` looks like a read, but stores the epochs in its payload. Gateways may send it only without one.
- Any node saved the provider's keys for the cluster. A gateway could have planted its own, and forged sign-ins during an outage. Only data nodes save them now, so
  a key set that only gateways have downloaded is not kept.

A data node's certificate keeps every right, because that node has all keys and data anyway. Procedures that run on a data node are unchanged.

## What failed

- A gateway panicked at its start: it built the group service, which it never used, with the sender key.
- With a gateway's certificate, `backup ledger` and `backup resume` retried the refusal for 15 to 30 s and then said that no ledger was reachable. The commands now refuse that file at once.

## A gateway could still obtain credentials

A tester changed `signing_key` in an inner commit's request on its way through a gateway. The issuer certified that key, and the reply delivered the credential:
taking the issuer key from the gateways had gained little. I had reviewed which methods a gateway calls, and not which of their fields a device signs.

A separate signature, required from devices of client version 4, would not do, because the gateway reports that version. The device instead puts the request's digest
into its GroupInfo, which it signs anyway and which the shard verifies. The gateway cannot remove it. That costs one more signature for each inner commit.

## The SDK of 0.3.0

I had written that it sends nothing to verify. That was wrong for inner commits: for the sake of restored stores, it endorses each new signing key with its device key.
The shard now requires that endorsement from a gateway, and refuses a key that it has certified before, since a thief holds the old ones.

| What cannot be fixed | Why | Rule |
|---|---|---|
| Enrolment and recovery | The device signs only the GroupInfo, and the signing key derives from a secret that the service lacks. Any key that arrives fits the signed data | Refused through a gateway. A data node has the issuer key anyway, so it serves them |
| The endorsement of a commit that lost its epoch | It names no epoch. A gateway can keep it, and a stolen sibling that is given the commit can derive the key | Open until the device is upgraded. It needs the thief, the gateway and a lost race |

Holding the credential back until the device confirms it does not work: the reply passes through the gateway, and other devices accept the signature. Answering `UNAVAILABLE`
does not either, because that SDK retries on the same node.

## Administrators

A gateway could put any name into `Caller.administrator`. It now forwards the token, outside `Caller` so that no log gets it, and the shard repeats the checks and takes the name
and the organization from it. Reading the callers showed three more ways round that: a gateway could sign its own job grant for an old token, send a device's
requests as an administrator, and store deactivations that lock out the help desk. Data nodes now sign the grants and copy the deactivations.

## What remains

- A gateway that has seen a recent token can reuse it, unless that is [bound to a key](bound-tokens.md).
- A gateway vouches for devices, so it can make a device leave a group.
- It could also make one revoke itself, which cannot be undone. The SDK now signs that request.
  I first exempted the devices of 0.3.0, which sign nothing, because a refusal leaves a device active whose user has asked to revoke it. But that user gets an error, and has a sibling, the help desk and the data nodes,
  whereas the exemption let a gateway revoke every such device of the cluster. An unsigned request through a gateway is now always refused.
