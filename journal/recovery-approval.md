# Recovery after a theft

A thief with a saved password could run `recover` after the revocation, take all groups and revoke the phone.

| Option | Outcome |
|---|---|
| Store pending requests for the approver to select | Rejected on paper: the thief fills the list, and the help desk can select the wrong entry |
| The approver types the new key's fingerprint | Chosen. Nothing is stored before the approval, so a checksum block catches typing errors and a wrong user |
| One approval for each account | Rejected on paper: a thief with an active device overwrites the help desk's |
| A hold only after `revoke` | Too little. A user with one device reports by recovering, and a thief can revoke the laptop before its owner does |

An approval replaces the token's revocation count, which a thief with a device can raise during each sign-in. The hold first used the
leader's wall clock, because a leader that is days ahead refuses the token by its `auth_time`. That missed a leader that is behind at the report,
and a token that another node verifies. It now uses the retention clock, so an outage or a restore lengthens it.

## Thousands of recoveries

After a wipe of a fleet, a third of its users have no device, and the attacker may have their passwords.

| Option | Outcome |
|---|---|
| Lift the hold for the users of a job, or approve every waiting request | Rejected on paper: the first to sign in gets the account |
| Issue a one-time token for each user | Rejected on paper: a list of bearer secrets, which must reach people whose mail may be read |
| A list of users and codes | Chosen. A code names one key, so the list is no secret, and approves no other device |

Nobody looks at one row of 17,000, so the service refuses the rows that need a look: two codes for a user, a user with an active device, whom the recovery would cost
that device, and a code that would replace an earlier approval. The last two are checked in `Apply`. One shard verifies the signature of the whole list.

## Keycloak 26.5.6

The first attempt to reproduce the reused second factor failed, because the test realm has no Cookie step. With the cookie and
the password, 14 of 24 requests were accepted when the flow had that step and the second level had Max Age 36,000 s. None was
accepted with Max Age 0, or without the step. The manual asks for both.

## The provider's keys

A file on each node would not serve a gateway without a disk, or a node that saw no token before the outage. So the keys are a row
in one account shard, saved in the background and read only when a download fails.
