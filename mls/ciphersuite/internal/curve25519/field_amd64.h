// Arithmetic modulo p = 2^255 - 19 with AVX-512 IFMA, one field element per lane.
//
// An element has five limbs of weight 2^(51*i). A limb is "carried" when it is
// below 2^51 + 2^18. MULTIPLY and SQUARE require carried limbs, because IFMA reads
// 52 bits of each factor, and return limbs below 2^59. Sums and differences of up
// to four such results fit in 64 bits and need one CARRY before the next product.
//
// The including file defines the registers, and so the vector width:
//   A, B, C, D, E   banks of five limbs; A(L2) is limb 2 of bank A
//   T0, T1, T2      temporaries
//   LIMB_MASK, NINETEEN, BIAS0, BIAS   constants set by LOAD_CONSTANTS
// The result is the first argument of every macro.

#define L0(a, b, c, d, e) a
#define L1(a, b, c, d, e) b
#define L2(a, b, c, d, e) c
#define L3(a, b, c, d, e) d
#define L4(a, b, c, d, e) e

// The size of the Go type vector, and the ladder constant of RFC 7748.
#define VECTOR_SIZE 320
#define A24 121665

#define BROADCAST(r, value) MOVQ value, AX; VPBROADCASTQ AX, r
#define SET_MASK(k, value) MOVL value, AX; KMOVB AX, k
#define CLEAR(r) VPXORQ r, r, r

// BIAS0 and BIAS are limb 0 and the other limbs of 2^10 * p, which keeps differences positive.
#define LOAD_CONSTANTS \
	BROADCAST(LIMB_MASK, $0x7ffffffffffff); \
	BROADCAST(NINETEEN, $19); \
	BROADCAST(BIAS0, $(0x7ffffffffffed<<10)); \
	BROADCAST(BIAS, $(0x7ffffffffffff<<10))

#define LOAD(R, base, index) \
	VMOVDQU64 (index*VECTOR_SIZE+0)(base), R(L0); \
	VMOVDQU64 (index*VECTOR_SIZE+64)(base), R(L1); \
	VMOVDQU64 (index*VECTOR_SIZE+128)(base), R(L2); \
	VMOVDQU64 (index*VECTOR_SIZE+192)(base), R(L3); \
	VMOVDQU64 (index*VECTOR_SIZE+256)(base), R(L4)

#define STORE(base, index, X) \
	VMOVDQU64 X(L0), (index*VECTOR_SIZE+0)(base); \
	VMOVDQU64 X(L1), (index*VECTOR_SIZE+64)(base); \
	VMOVDQU64 X(L2), (index*VECTOR_SIZE+128)(base); \
	VMOVDQU64 X(L3), (index*VECTOR_SIZE+192)(base); \
	VMOVDQU64 X(L4), (index*VECTOR_SIZE+256)(base)

// R = X op Y.
#define APPLY(R, X, op, Y) \
	op Y(L0), X(L0), R(L0); \
	op Y(L1), X(L1), R(L1); \
	op Y(L2), X(L2), R(L2); \
	op Y(L3), X(L3), R(L3); \
	op Y(L4), X(L4), R(L4)

// R = X op Y under the opmask k.
#define APPLY_MASKED(R, X, op, Y, k) \
	op Y(L0), X(L0), k, R(L0); \
	op Y(L1), X(L1), k, R(L1); \
	op Y(L2), X(L2), k, R(L2); \
	op Y(L3), X(L3), k, R(L3); \
	op Y(L4), X(L4), k, R(L4)

#define BIASES(limb) limb(BIAS0, BIAS, BIAS, BIAS, BIAS)
#define ADD(R, X, Y) APPLY(R, X, VPADDQ, Y)

// R = X - Y. R must not be X.
#define SUBTRACT(R, X, Y) APPLY(R, BIASES, VPSUBQ, Y); ADD(R, R, X)

// R = Y in the lanes of k, and X in the others.
#define BLEND(R, X, Y, k) APPLY_MASKED(R, X, VPBLENDMQ, Y, k)

#define SPLIT_LIMB(carry, limb) VPSRLQ $51, limb, carry; VPANDQ LIMB_MASK, limb, limb

// All five carries are taken from the input, so they do not depend on each other.
#define CARRY(R) \
	SPLIT_LIMB(T2, R(L4)); \
	SPLIT_LIMB(T0, R(L3)); VPADDQ T0, R(L4), R(L4); \
	SPLIT_LIMB(T0, R(L2)); VPADDQ T0, R(L3), R(L3); \
	SPLIT_LIMB(T0, R(L1)); VPADDQ T0, R(L2), R(L2); \
	SPLIT_LIMB(T0, R(L0)); VPADDQ T0, R(L1), R(L1); \
	VPMADD52LUQ NINETEEN, T2, R(L0)

// LOW and HIGH add bits 0-51 and 52-103 of x*y to r. The high part has twice the
// weight of the next limb, because limbs are 51 bits apart.
#define LOW(r, x, y) VPMADD52LUQ x, y, r
#define HIGH(r, x, y) VPMADD52HUQ x, y, r
#define DOUBLE(r) VPADDQ r, r, r

// r += 19 * t, because 2^255 = 19.
#define FOLD(r, t) VPMULLQ NINETEEN, t, t; VPADDQ t, r, r

// Applies part to X[i] * Y[yi] with accumulator ri, for i = 0..4.
#define PRODUCTS(part, X, Y, r0, y0, r1, y1, r2, y2, r3, y3, r4, y4) \
	part(r0, X(L0), Y(y0)); part(r1, X(L1), Y(y1)); part(r2, X(L2), Y(y2)); \
	part(r3, X(L3), Y(y3)); part(r4, X(L4), Y(y4))

// Limb k of a product is column k plus 19 times column k+5. Their low parts
// accumulate in r and T0, and their high parts in T1 and T2.
#define BEGIN_LIMB(r) CLEAR(r); CLEAR(T0); CLEAR(T1); CLEAR(T2)
#define END_LIMB(r) DOUBLE(T1); DOUBLE(T2); VPADDQ T1, r, r; VPADDQ T2, T0, T0; FOLD(r, T0)

// R = X * Y. R must be neither X nor Y.
#define MULTIPLY(R, X, Y) \
	BEGIN_LIMB(R(L0)); \
	PRODUCTS(HIGH, X, Y, T2, L4, T2, L3, T2, L2, T2, L1, T2, L0); \
	PRODUCTS(LOW, X, Y, R(L0), L0, T0, L4, T0, L3, T0, L2, T0, L1); \
	END_LIMB(R(L0)); \
	BEGIN_LIMB(R(L4)); \
	PRODUCTS(HIGH, X, Y, T1, L3, T1, L2, T1, L1, T1, L0, T2, L4); \
	PRODUCTS(LOW, X, Y, R(L4), L4, R(L4), L3, R(L4), L2, R(L4), L1, R(L4), L0); \
	END_LIMB(R(L4)); \
	BEGIN_LIMB(R(L1)); \
	PRODUCTS(HIGH, X, Y, T1, L0, T2, L4, T2, L3, T2, L2, T2, L1); \
	PRODUCTS(LOW, X, Y, R(L1), L1, R(L1), L0, T0, L4, T0, L3, T0, L2); \
	END_LIMB(R(L1)); \
	BEGIN_LIMB(R(L3)); \
	PRODUCTS(HIGH, X, Y, T1, L2, T1, L1, T1, L0, T2, L4, T2, L3); \
	PRODUCTS(LOW, X, Y, R(L3), L3, R(L3), L2, R(L3), L1, R(L3), L0, T0, L4); \
	END_LIMB(R(L3)); \
	BEGIN_LIMB(R(L2)); \
	PRODUCTS(HIGH, X, Y, T1, L1, T1, L0, T2, L4, T2, L3, T2, L2); \
	PRODUCTS(LOW, X, Y, R(L2), L2, R(L2), L1, R(L2), L0, T0, L4, T0, L3); \
	END_LIMB(R(L2))

// R = X * X. R must not be X. Each line is one column; a cross term passes
// through one more DOUBLE than a square, and a high part one more than a low part.
#define SQUARE(R, X) SQUARE_LIMBS(R(L0), R(L1), R(L2), R(L3), R(L4), X(L0), X(L1), X(L2), X(L3), X(L4))
#define SQUARE_LIMBS(r0, r1, r2, r3, r4, x0, x1, x2, x3, x4) \
	CLEAR(T0); HIGH(T0, x0, x4); HIGH(T0, x1, x3); DOUBLE(T0); HIGH(T0, x2, x2); LOW(T0, x1, x4); LOW(T0, x2, x3); DOUBLE(T0); \
	CLEAR(r0); LOW(r0, x0, x0); FOLD(r0, T0); \
	CLEAR(r4); HIGH(r4, x0, x3); HIGH(r4, x1, x2); DOUBLE(r4); LOW(r4, x0, x4); LOW(r4, x1, x3); DOUBLE(r4); LOW(r4, x2, x2); \
	CLEAR(T0); HIGH(T0, x4, x4); DOUBLE(T0); FOLD(r4, T0); \
	CLEAR(T0); HIGH(T0, x1, x4); HIGH(T0, x2, x3); DOUBLE(T0); LOW(T0, x2, x4); DOUBLE(T0); LOW(T0, x3, x3); \
	CLEAR(r1); HIGH(r1, x0, x0); LOW(r1, x0, x1); DOUBLE(r1); FOLD(r1, T0); \
	CLEAR(r3); HIGH(r3, x0, x2); DOUBLE(r3); HIGH(r3, x1, x1); LOW(r3, x0, x3); LOW(r3, x1, x2); DOUBLE(r3); \
	CLEAR(T0); HIGH(T0, x3, x4); VPSLLQ $2, T0, T0; LOW(T0, x4, x4); FOLD(r3, T0); \
	CLEAR(T0); HIGH(T0, x2, x4); DOUBLE(T0); HIGH(T0, x3, x3); LOW(T0, x3, x4); DOUBLE(T0); \
	CLEAR(r2); HIGH(r2, x0, x1); DOUBLE(r2); LOW(r2, x0, x2); DOUBLE(r2); LOW(r2, x1, x1); FOLD(r2, T0)
