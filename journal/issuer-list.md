# An offline root key signs the issuer keys

## Problems

1. Devices trusted whichever issuer keys a node announced.
2. The next issuer key was on every node, so a rotation after a leak moved to a key that had leaked too.
3. A node started with a file from which a retired key was deleted, and new members then could not join older groups.
4. Two rotations within seconds, which a leak calls for, failed 11 sends with `unknown issuer key`: the second key was listed only when it began to sign.

One signed, versioned list answers 1 and 3. The file holds the list instead of separate blocks, so a key cannot be deleted from it.

## Options for quick rotations

| Option | Verdict |
|---|---|
| Refuse a second rotation for 10 minutes | It forbids what the operator needs. Not built |
| Push the list to devices, and sign once they have it | The SDK of 0.3.0 learns keys only from `Hello`, and an offline command cannot know who has the list. Not built |
| Fetch the list and retry after an unknown key | It helps only new devices, and each caller of a verification needs the retry. Not built |
| **List the next four keys, and refuse a fifth rotation within an hour** | Chosen. It works for old devices and for nodes in any order. With one listed key, `TestTwoQuickRotationsFailNoCall` fails at the first enrolment |

The list has 139 bytes and 33 for each key, so 304 in a new cluster. `Hello` carries it once for each connection, beside the plain keys for old devices.

The upcoming keys are derived from the root key. With random ones, a directory restored from an old backup would have signed a second list of the same version, and
devices would have split between the two.

The design had the placement shard replicate the list. Nodes poll a data node every 10 s instead: the list authenticates itself, so it needs no
consensus, no log format and no place in a backup.

## Choices on the device

- A refused list does not end the session. The device keeps its keys and logs a warning, so a node with a forged list cannot stop it from reporting a theft. Only enrolment fails.
- `Config.RootKey` overrides the stored root key, which is the way to correct a wrong first use.
- A key in an unknown state is not trusted, and signed bytes after the keys are ignored, so a later release can add both.

## Wrong guess

I first kept the times of the rotations in a PEM header. The test of damaged files showed that a header which loses a character is ignored, and with it the limit. They are a block now.

`cluster upgrade` looked only at `secrets/`. A tester brought back an offline copy from before the upgrade, and the command generated a second root and storage key over the
nodes' files. Every command that exports keys now compares the root key with the earlier exports, and `backup create` with a running node's.
