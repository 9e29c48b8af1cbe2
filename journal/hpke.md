# HPKE and the KDF

## Problem

An update path is one HPKE encryption for each copath key, up to 5,000, all with the same `info`.
The libraries take one recipient at a time, which rules out hashing `info` once and any batch
arithmetic. For a Welcome, `info` is the whole encrypted GroupInfo.

## Measurements

One core of a heavily loaded AMD EPYC (Zen 4), Go 1.26, range of three alternating runs, with the
vectorised curve code of [curve25519.md](curve25519.md) switched off.

| Operation | Implementation | µs | Allocations |
|---|---|---|---|
| Seal, one recipient | `crypto/hpke` | 117-161 | 104 |
| | CIRCL `hpke` | 79-95 | 118 |
| | `mls/ciphersuite`, on CIRCL's X25519 | 66-85 | 15 |
| Expand to 32 bytes | `crypto/hkdf` | 1.0-1.3 | 10 |
| | `mls/ciphersuite`, HMAC on the stack | 0.36-0.43 | 1 |

Our HPKE is only about 15% faster than CIRCL's by itself. It stays because its batch entry point is
what lets eight recipients share one ladder. Tests exchange ciphertexts with CIRCL in all seven suites.

## HMAC of a short input

Four SHA-256 compressions take 180 ns, and the HMAC took 316-324 ns. Padding the input on the stack, hashing
it in one call and reading the digest from the encoded hash state takes 232-235 ns (two runs each).
Restoring a key's two hashed pad blocks costs 70-73 ns for each compression, so by calculation it gains 5% when a key
is used twice, the usual case. That was not built.

## Not built: one ephemeral key for a whole path

It would remove 2.3 of 13 µs for each recipient, and a transport could then send the key once: 50
bytes for each recipient instead of 82, where upload is the limit of a large refresh. Receivers
would not notice. But RFC 9180 ("KEM Key Reuse") forbids reusing the randomness of an encapsulation, and the
product would no longer be covered by the analysis of the standard.
