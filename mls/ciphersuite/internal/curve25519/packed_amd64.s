//go:build !purego

// Kernels on 256-bit registers, whose four lanes hold the coordinates of one
// computation. They minimise latency where there is no batch. No branch or
// address depends on a lane's contents.

#define A(limb) limb(Y0, Y1, Y2, Y3, Y4)
#define B(limb) limb(Y5, Y6, Y7, Y8, Y9)
#define C(limb) limb(Y10, Y11, Y12, Y13, Y14)
#define D(limb) limb(Y15, Y16, Y17, Y18, Y19)
#define E(limb) limb(Y20, Y21, Y22, Y23, Y24)
#define T0 Y25
#define T1 Y26
#define T2 Y27
#define LIMB_MASK Y28
#define NINETEEN Y29
#define BIAS0 Y30
#define BIAS Y31

#include "textflag.h"
#include "field_amd64.h"

#define SHUFFLE(R, X, op, control) \
	op control, X(L0), R(L0); op control, X(L1), R(L1); op control, X(L2), R(L2); \
	op control, X(L3), R(L3); op control, X(L4), R(L4)

// R = (X[a], X[b], X[c], X[d]).
#define PERMUTE(R, X, a, b, c, d) SHUFFLE(R, X, VPERMQ, $(a+4*b+16*c+64*d))

// R = (X[1], X[0], X[3], X[2]), with a lower latency than PERMUTE.
#define SWAP_PAIRS(R, X) SHUFFLE(R, X, VPSHUFD, $0x4e)

#define PERMUTE_BY_INDEX(R, X, indexes) \
	VPERMQ X(L0), indexes, R(L0); VPERMQ X(L1), indexes, R(L1); VPERMQ X(L2), indexes, R(L2); \
	VPERMQ X(L3), indexes, R(L3); VPERMQ X(L4), indexes, R(L4)

// Replaces (a, b, c, d) with the carried (a+b, a-b, c+d, c-d) in the lanes of
// changed, whose odd lanes are changedOdd. S receives (b, a, d, c).
#define BUTTERFLY(R, S, changed, changedOdd) \
	SWAP_PAIRS(S, R); \
	APPLY_MASKED(R, BIASES, VPSUBQ, R, changedOdd); \
	APPLY_MASKED(R, R, VPADDQ, S, changed); \
	CARRY(R)

// The comments use the names of RFC 7748 section 5.
//
// func runPackedLadder(state, factors *vector, swaps *[4]uint64)
TEXT ·runPackedLadder(SB), NOSPLIT, $0-24
	MOVQ state+0(FP), DI
	MOVQ factors+8(FP), DX
	MOVQ swaps+16(FP), SI
	LOAD_CONSTANTS
	SET_MASK(K1, $0b1111)
	SET_MASK(K2, $0b1010)
	SET_MASK(K3, $0b1110)
	SET_MASK(K4, $0b0010)
	LOAD(A, DI, 0) // (x2, z2, x3, z3)
	LOAD(E, DX, 0) // (1, unused, 1, x1)
	MOVQ $A24, R8
	MOVQ $254, CX

loop:
	BUTTERFLY(A, B, K1, K2) // (A, B, C, D)

	// The factors are lanes (0, 1, 2, 3) and (0, 1, 1, 0). A swap adds 2 to the
	// first two indexes of each, so that the other point is doubled.
	MOVQ      CX, DX
	SHRQ      $6, DX
	MOVQ      (SI)(DX*8), AX
	SHRQ      CX, AX
	ANDL      $1, AX
	IMUL3L    $0x0202, AX, AX
	LEAL      0x03020100(AX), BX
	LEAL      0x00010100(AX), DX
	VMOVD     BX, X25
	VMOVD     DX, X26
	VPMOVZXBQ X25, T0
	VPMOVZXBQ X26, T1
	PERMUTE_BY_INDEX(B, A, T0)
	PERMUTE_BY_INDEX(C, A, T1)
	MULTIPLY(A, B, C) // (AA, BB, CB, DA)

	BUTTERFLY(A, B, K3, K2) // (AA, E, CB + DA, CB - DA)
	CARRY(B)                // (BB, AA, DA, CB)
	BLEND(D, B, A, K3)
	APPLY_MASKED(D, D, VPXORQ, D, K4)
	VPBROADCASTQ R8, K4, D(L0) // (BB, a24, CB + DA, CB - DA)
	MULTIPLY(C, A, D)          // (x2, a24 * E, x3, (CB - DA)^2)

	APPLY_MASKED(C, C, VPADDQ, B, K4)
	CARRY(C)
	BLEND(E, E, A, K4) // (1, E, 1, x1)
	MULTIPLY(A, C, E)

	DECQ CX
	JGE  loop
	CARRY(A)
	STORE(DI, 0, A)
	VZEROUPPER
	RET

// The Edwards kernels use the names of RFC 8032 section 5.1.4.
//
// func doublePackedPointIFMA(point *vector, count int)
TEXT ·doublePackedPointIFMA(SB), NOSPLIT, $0-16
	MOVQ point+0(FP), DI
	MOVQ count+8(FP), CX
	LOAD_CONSTANTS
	SET_MASK(K1, $0b1000)
	SET_MASK(K2, $0b0110)
	SET_MASK(K3, $0b0100)
	SET_MASK(K4, $0b1100)
	LOAD(A, DI, 0)

loop:
	PERMUTE(B, A, 1, 1, 1, 1)
	PERMUTE(A, A, 0, 1, 2, 0)
	APPLY_MASKED(A, A, VPADDQ, B, K1)
	CARRY(A)
	SQUARE(C, A) // (A, B, Z^2, (X + Y)^2)

	PERMUTE(B, C, 1, 1, 1, 1)
	PERMUTE(A, C, 0, 0, 0, 0)
	APPLY_MASKED(C, C, VPADDQ, C, K3)
	APPLY_MASKED(C, BIASES, VPSUBQ, C, K1)
	APPLY_MASKED(B, BIASES, VPSUBQ, B, K2)
	APPLY_MASKED(A, A, VPADDQ, C, K4)
	ADD(A, A, B)
	CARRY(A) // (H, G, F, E)
	PERMUTE(B, A, 3, 1, 2, 3)
	PERMUTE(C, A, 2, 0, 1, 0)
	MULTIPLY(A, B, C)

	DECQ CX
	JNZ  loop
	CARRY(A)
	STORE(DI, 0, A)
	VZEROUPPER
	RET

// C = (X + Y, X - Y, Z, T) of the point at DI, times the vector at SI.
#define MULTIPLY_POINT_TERMS \
	LOAD_CONSTANTS; \
	SET_MASK(K1, $0b0011); \
	SET_MASK(K2, $0b0010); \
	LOAD(A, DI, 0); \
	BUTTERFLY(A, B, K1, K2); \
	LOAD(B, SI, 0); \
	MULTIPLY(C, A, B)

// func preparePackedAddendIFMA(addend, point, factors *vector)
TEXT ·preparePackedAddendIFMA(SB), NOSPLIT, $0-24
	MOVQ addend+0(FP), DX
	MOVQ point+8(FP), DI
	MOVQ factors+16(FP), SI
	MULTIPLY_POINT_TERMS
	CARRY(C)
	STORE(DX, 0, C)
	VZEROUPPER
	RET

// func addPackedPointIFMA(point, addend *vector)
TEXT ·addPackedPointIFMA(SB), NOSPLIT, $0-16
	MOVQ point+0(FP), DI
	MOVQ addend+8(FP), SI
	MULTIPLY_POINT_TERMS // (B, A, D, C)
	SET_MASK(K1, $0b1111)
	SET_MASK(K2, $0b1010)
	BUTTERFLY(C, B, K1, K2) // (H, E, G, F)
	PERMUTE(A, C, 1, 2, 3, 1)
	PERMUTE(B, C, 3, 0, 2, 0)
	MULTIPLY(C, A, B)
	CARRY(C)
	STORE(DI, 0, C)
	VZEROUPPER
	RET
