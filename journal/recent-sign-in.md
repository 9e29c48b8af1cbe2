# Administrators sign in again, and operators revoke without the provider

## Problem

An administrator's token could revoke, approve and deactivate until it expired, so a stolen help desk laptop could too. A limit on `auth_time` alone
would have made the provider's outage block every revocation within five minutes. And `required_acr` accepted a saved password unless somebody set it.

## A bulk job is checked once

`revoke --file` is a loop of calls in the client, spread over all nodes, and the Admin service keeps no session.

| Option | Verdict |
|---|---|
| One call with the whole list | A node's failure would need a new sign-in in the middle of a recall. Not built |
| The sign-in's nonce commits to the list | The devices are known only after a first sign-in, so each job needs two. Not built |
| A job record, or a MAC, in an account shard | A revocation would depend on a second shard. Not built |
| **A JWT for the token's hash, signed with a data node's certificate** | Chosen. Any node verifies it against the authority, and it needs no shard |

The grant permits only `RevokeDevice`, only with the same token, and for at most an hour. It exists only in the command's memory.

The refusal is `UNAUTHENTICATED`, to which clients of 0.3.0 already answer with a new sign-in.

## The operator's revocation

One shard method accepts three requests: revoke, list the devices, and read the status. The shard takes the audit log's name from the TLS certificate, never from the request.
The method does not test whether the provider is down: a provider that answers the nodes can still be unable to sign anybody in.
`korvel admin revoke` reaches it through another `grpc.ClientConnInterface`, so `--file`, `--watch` and the exit codes needed no second implementation.

I first resolved the user as `korvel quota` does. The test then failed on `Kofi`, because that takes only exact IDs, which nobody has at hand in an emergency. My next version preferred an exact ID,
and a tester revoked the laptop of another organization's `kofi` with it. A plain name is now refused if several organizations have it.

I first left undo out, because it acts only on the changes of a revoked device. It removes members, so it needs a recent sign-in too.
