# Binding accounts to subjects

## Problem

An account belonged to whoever signed in under its name. A renamed user could not revoke, a new holder of an address recovered
the old account, and a deactivated user enrolled again under another spelling. The exact name is also the account's shard key, and is in
every credential and leaf, so it cannot change.

## Decision

The first name stays as the user ID. The account stores a digest of issuer and subject, and the latest name. Apply checks the binding in
the command that needs the sign-in, so the ledger carries it with no entry of its own, and a revocation calls no other shard.

## Finding an account by subject or name

| Option | Verdict |
|---|---|
| Shard by the folded name | Moves every stored account, and does not find a renamed one. Not built |
| Directory rows, sharded by subject and by folded name | An enrolment needs three shards instead of all. It also needs writes across shards, their repair after a crash or a restore of some shards, and a backfill that all shards must finish first. Not built |
| Each shard indexes its own accounts, and a lookup asks all | Chosen. The help desk's search needs that index anyway, and it changes in the account's own command |

The cost is one read for each account shard (8 by default) in a new enrolment. Skipping an unavailable shard would let its deactivated
users enrol again, so that needs [proof](directory-keys.md) that it has no such account. The lookup is not atomic with the enrolment, so a
[reservation](bugs/one-subject-gets-two-accounts.md) orders the enrolments of one subject.

The search index holds each suffix of a name that starts at a word. Indexing single words would make `kofi@example.com` filter the
rows of one word, and `example` has a row for everybody. With suffixes a search reads only matching rows.

## Wrong first ideas

- Binding an old account to any spelling of its name. Where a provider tells `KOFI` from `kofi`, that would be a new way to take over an account.
- Letting a reused address mean its new holder. Members and senders are listed by ID, so an application that replies to the former holder
  would reach the new one. Letting it mean the ID has the opposite fault. The claim is refused until the former account is deactivated.
- A list of former issuers for a change of provider. Entra ID's subjects also depend on the client ID, so the setting is a version.
- Assuming that the simulator stays within an organization because its groups do. Its set-up claims and its stale adds picked any local user.

## Step-up

With `required_acr = ["mfa"]`, Keycloak 26.5.6 issued a token that the node refused unless the request had `acr_values`. With that parameter,
enrolment, linking and revocation succeeded.
