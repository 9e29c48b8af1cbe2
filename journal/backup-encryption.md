# Backups are encrypted

`grep` found user names and memberships in a backup, which usually lives on less protected storage than the nodes.

| Option | Verdict |
|---|---|
| The archive's cipher | It seals whole objects in memory, and a shard's rows can be many gigabytes. Not used |
| age with an X25519 recipient | Anybody who knows the public key can write a backup that restores. Not used |
| A key derived from the sender key | Every gateway before 0.4.0 held it. Not used |
| **age's stream, with the file key wrapped under a new storage key and the file's name** | Chosen |

The manifest keeps the checksums of the stored bytes, so `backup verify` needs no key, as before. A restore also authenticates each chunk, which
refuses a file of another shard or backup, and a truncated one, even with a matching checksum.

Formats 1 and 2 still restore, so whoever can write the backup's directory can replace it with an unencrypted one. The cost in throughput was not measured.
