# Vectorised X25519 and Ed25519

## Problem

Scalar multiplications were about 90% of an HPKE encryption, and `headline.toml` has a calculated
CPU time of 1.0 s on the sibling's four cores, against a goal of 2 s. They also dominate commit
admission and the simulator's background devices.

## Measurements

One core of a shared AMD EPYC (Zen 4) under heavy load from other processes, Go 1.26. Microseconds,
range of three alternating runs. `go test -bench . ./mls/ciphersuite/...` repeats the rows of the
code that remains, `GODEBUG=cpu.avx512f=off` selects AVX2, and `GODEBUG=cpu.avx2=off` the fallback.

| Operation | Standard library | CIRCL | edwards25519 | IFMA |
|---|---|---|---|---|
| Shared secret, 1 | 53-61 | 38-46 | | 19-20 |
| Shared secrets, 8 | | 304-369 | | 53-63 |
| Public key, 1 | | 25-33 | 22-23 | 11-13 |
| Public keys, 8 | | 207-257 | | 18-22 |
| Sign 400 bytes | 28-29 | 28-30 | | 12-15 |
| Verify 400 bytes | 62-66 | 63-72 | | 23-30 |

The gain of this change alone, in package `mls` with 100 members:

| Operation | Fallback | IFMA |
|---|---|---|
| Create a commit, full tree | 827-1,113 | 246-283 |
| Create a commit, blank interior | 7,121-8,886 | 1,413-1,729 |
| Process a commit, full tree | 230-330 | 119-144 |
| Admit a commit, full tree | 230-342 | 104-105 |

## AVX2

The guess that recent servers all have IFMA was wrong: the next machine was a Zen 3, where none of
the above applied and a batch cost 70-75 µs for each recipient. Two limbs of radix 2^25.5 are
exactly one 51-bit limb, so four-lane AVX2 kernels can share the memory format, the table and the
curve code. Same loaded Zen 4 and method, through package `ciphersuite`:

| Operation | Fallback | AVX2 | IFMA |
|---|---|---|---|
| Encrypt to 64 recipients | 4,258-5,404 | 2,262-2,756 | 836-950 |
| Derive 8 key pairs | 220-256 | 86-90 | 28-30 |
| Sign | 31-43 | 17-23 | 13-16 |

Four AVX2 ladders take about as long as two of CIRCL's, so one or two points, and therefore every
decryption, stay with CIRCL. Verification at first stayed with the standard library. ARM processors, and so
phones, use the fallback for everything; they were not measured.

## Design

The first plan was only an eight-lane ladder for batches. But decryption and verification come one
at a time, and there are far more of them than commits created. So there are two layouts on the same
field macros: eight independent computations in 512-bit registers, and the four coordinates of one
computation in 256-bit registers. A fixed-base multiplication of fewer than eight scalars spreads
its 64 table windows over the idle lanes: 4-6 µs for one, 12-14 µs for eight, before the inversion.

The kernels are assembler macros. avo was not tried: it would add a dependency and thousands of
generated lines, and five fixed register banks need no register allocator.

## Roofline

A ladder step is 5 products and 4 squares, 370 IFMA instructions, so 94,000 for a ladder. With the
additions, carries and reductions it is about 800 vector instructions a step. Assuming two 512-bit
instructions a cycle at 3 GHz gives 34 µs, against 48 µs measured without the inversion. A batch
encryption costs 13-14 µs for each recipient on one core. That recipient's 82 bytes take 13 µs at
50 Mbit/s, so with four cores the upload is now the limit.

## Tried or estimated, and not kept

| Option | Result |
|---|---|
| The eight-lane ladder for every batch | 52 µs for two points. Two packed ladders with one shared inversion take 29-31 µs, so up to three points use those. |
| CIRCL's Ed25519 as the fallback | No faster than the standard library. |
| edwards25519 for fallback public keys | About 3 µs faster than CIRCL, 5% of an encryption. The fallback stays one library call. |
| safegcd inversion | Its 590 division steps alone measure 1.9 µs, against 4.5-5.8 µs for the whole exponentiation. That is at most 10% of a small commit, for more constant-time code to review. Not built. |
| Signed 5-bit windows in the table | By calculation 52 additions instead of 64, 0.3 µs for each key. Not built. |
| Batch verification | It accepts different signatures than single verification unless both use the cofactor, and a node and a device that disagree would split a group. Not built. |
| Tables for frequently used verification keys | By calculation 12 µs instead of 27, which is 0.13 core-seconds of a cluster in a revocation of 3,000 groups. Not built. |

## Second version of the AVX2 kernels

The first kernels split each 51-bit limb before a product, joined it afterwards and carried every sum.
The second keeps ten halves in memory and carries only products: by count, 2,050 vector operations for a
ladder step instead of 2,520. Microseconds with AVX2 on the loaded Zen 4. Other work caused differences of up
to 2x between runs, so these are the minima of 5 or 15 alternating runs.

| Version | Encrypt to 64 | Derive 8 key pairs | Verify |
|---|---|---|---|
| First kernels | 2,277 | 65 | |
| One scalar inversion for a whole batch, and the HMAC of [hpke.md](hpke.md) | 1,859 | 54 | 68 |
| Ten halves in memory; verification on packed points | 2,029 | 57 | 52 |
| Also: vectors aligned to cache lines | 1,605 | 47 | 48 |

The new kernels were at first slower than the old ones. They read operands directly from Go's
stack, which is aligned to 8 bytes, where the old ones had copied them to an aligned frame. The shared
inversion had been rejected because one zero would corrupt the batch; a constant-time selection solves that. With IFMA
it and the HMAC took 64 encryptions from 795 to 700 µs.

Over the headline's group sizes with AVX2, three alternating runs, creating a commit took 995-1,095 µs
before and 813-887 after, and processing one 361-399 before and 298-322 after.

A whole refresh of one such group (load from a snapshot, commit, GroupInfo, state and delta) takes
0.53 ms with IFMA and 1.02 ms with AVX2, one run each, and uploads a commit of 3.0 KB. Curve
arithmetic is 67% and 84% of those profiles. For 3,000 groups on four cores that is 0.4 s and 0.8 s, against 1.4 s
of upload at 50 Mbit/s. Batching across groups would only fill the last vector of each commit, by estimate
under 10% of the CPU time, and was not built.
