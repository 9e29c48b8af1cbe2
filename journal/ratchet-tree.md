# The ratchet tree

## Problem

A revocation creates one commit in each of 3,000 groups, often on a device that has just started. The
service validates and stores each one. Any step that is linear in the group's size dominates: at 5,000
members with a full tree, mls-rs and OpenMLS take 44-62 ms to create a commit that has 13 encryptions.

Unless stated, figures are from one core of a shared AMD EPYC machine under heavy load, for 5,000
members with short credentials (178 bytes a member in the RFC encoding).

## Decisions

**Immutable nodes that hold encoded content.** A node has two children, the encoded LeafNode or
ParentNode, its hash, its member count and two credential-type bit sets. The count finds the leftmost
blank leaf, and the bit sets answer "does everyone support this credential type", without a scan. A
parsed tree takes 429 bytes a member, the index included. Decoded leaves were not built: the structure
alone has about 300 bytes of slice headers.

**Blank subtrees are nil, with a process-wide hash table.** The hash of a blank subtree depends on its
leaf indexes, so extending a tree of 4,096 leaves would otherwise hash 8,191 nodes, each time.

**Snapshot and deltas.** A delta is the new nodes with their hashes: 1,662 bytes for a commit, applied
in about 4 µs with no hashing. A snapshot is paged by three levels and loads on demand: loading a group
takes 7 µs, and creating a commit on a full tree reads 6,489 of the snapshot's 1,823,442 bytes. One
stored row for each node was rejected without being built, because it needs 14 writes a commit and
reference counts for old epochs.

## The uniqueness index

Keys and identities must be unique. The index is an immutable trie of 8-byte entries (fingerprint,
field, node), 29 bytes a member, updated from the difference between two trees.

The first version built it on first use and did not store it. The guess was that one linear pass for
each load would not matter. It did: it read and pinned every leaf, which defeated the paged snapshot on
a device with thousands of groups. First commit processed after a load, seven alternating runs:

| Index | Bytes read | Median | Maximum |
|---|---|---|---|
| Rebuilt from the nodes | 1,663,417 | 10.5 ms | 12.1 ms |
| Stored in the snapshot | 174,929 | 0.83 ms | 2.4 ms |

That read is still linear, at 32 bytes a member, once for each load. Paging the index would gain little
at this size: a commit's 28 changed entries fall in most of its ten 16 KB chunks.

Storing it required a stable fingerprint, so a seeded `maphash` became truncated SHA-256. A stored
random seed would have made the replicas' snapshots differ. A member can now find colliding keys at 2^32
hashes each, so candidates are compared through a map, which keeps the check linear in their number.

Fuzzing found within a second that a corrupt stored entry indexed an array out of range. An invalid
stored index is now rebuilt.

## Pruned trees

A resync needs only the copath resolution: 4,071 bytes instead of 1,228,830 on a full tree. With a blank
interior it saves almost nothing: 808,794 instead of 889,765. Every leaf in the resolution must be sent
whole, because its key is authenticated only through the hash of the leaf. Sending bare keys was
rejected, because the service could then substitute its own and read the path secrets.

## What remains in a commit

Creating a commit in 100 members with a full tree, with its GroupInfo, state and delta, takes 224-250 µs.
A profile attributes 41% to HPKE, 19% to key derivation, 18% to three signatures and 4% to the key
schedule. Cryptography is thus the roofline, and removing everything else would gain at most a fifth.
With the first, scalar cipher suite, the same code took 799 µs (see curve25519.md).
