//go:build !purego

// Kernels on 512-bit registers, in which each lane is an independent computation.
// No branch or address depends on a lane's contents.

#define A(limb) limb(Z0, Z1, Z2, Z3, Z4)
#define B(limb) limb(Z5, Z6, Z7, Z8, Z9)
#define C(limb) limb(Z10, Z11, Z12, Z13, Z14)
#define D(limb) limb(Z15, Z16, Z17, Z18, Z19)
#define E(limb) limb(Z20, Z21, Z22, Z23, Z24)
#define T0 Z25
#define T1 Z26
#define T2 Z27
#define LIMB_MASK Z28
#define NINETEEN Z29
#define BIAS0 Z30
#define BIAS Z31

#include "textflag.h"
#include "field_amd64.h"

#define STORE_CARRIED(base, index, X) CARRY(X); STORE(base, index, X)

// func multiplyVectorsIFMA(product, x, y *vector)
TEXT ·multiplyVectorsIFMA(SB), NOSPLIT, $0-24
	MOVQ product+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DX
	LOAD_CONSTANTS
	LOAD(A, SI, 0)
	LOAD(B, DX, 0)
	MULTIPLY(C, A, B)
	STORE_CARRIED(DI, 0, C)
	VZEROUPPER
	RET

// func addAndSubtractVectorsIFMA(sum, difference, x, y *vector)
TEXT ·addAndSubtractVectorsIFMA(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), DI
	MOVQ difference+8(FP), BX
	MOVQ x+16(FP), SI
	MOVQ y+24(FP), DX
	LOAD_CONSTANTS
	LOAD(A, SI, 0)
	LOAD(B, DX, 0)
	ADD(C, A, B)
	SUBTRACT(D, A, B)
	STORE_CARRIED(DI, 0, C)
	STORE_CARRIED(BX, 0, D)
	VZEROUPPER
	RET

// Fields of ladderState. The comments use the names of RFC 7748 section 5.
#define LADDER_X1 0
#define LADDER_X2 1
#define LADDER_Z2 2
#define LADDER_X3 3
#define LADDER_Z3 4

// func runLaddersIFMA(state *ladderState, swaps *[4][8]uint64)
TEXT ·runLaddersIFMA(SB), NOSPLIT, $0-16
	MOVQ state+0(FP), DI
	MOVQ swaps+8(FP), SI
	LOAD_CONSTANTS
	MOVQ $254, CX

loop:
	// K1 = bit CX of swaps. Word CX/64 starts at byte offset CX &^ 63.
	XORQ         AX, AX
	BTSQ         CX, AX
	VPBROADCASTQ AX, T0
	MOVQ         CX, DX
	ANDQ         $-64, DX
	VPTESTMQ     (SI)(DX*1), T0, K1

	LOAD(A, DI, LADDER_X3)
	LOAD(D, DI, LADDER_Z3)
	ADD(C, A, D); CARRY(C)      // C
	SUBTRACT(D, A, D); CARRY(D) // D
	LOAD(A, DI, LADDER_X2)
	LOAD(B, DI, LADDER_Z2)
	ADD(E, A, B); CARRY(E)      // A
	SUBTRACT(B, A, B); CARRY(B) // B

	// The differential addition is symmetric, so the conditional swap only has
	// to select the point that is doubled.
	MULTIPLY(A, D, E) // DA
	STORE(DI, LADDER_Z3, A)
	BLEND(E, E, C, K1)
	BLEND(D, B, D, K1)
	MULTIPLY(A, C, B) // CB
	LOAD(B, DI, LADDER_Z3)
	ADD(C, B, A); CARRY(C)
	SUBTRACT(A, B, A); CARRY(A)
	SQUARE(B, C)
	STORE(DI, LADDER_X3, B)
	SQUARE(C, A); CARRY(C) // (DA - CB)^2
	SQUARE(A, E); CARRY(A) // AA
	SQUARE(B, D); CARRY(B) // BB
	LOAD(D, DI, LADDER_X1)
	MULTIPLY(E, C, D)
	STORE(DI, LADDER_Z3, E)
	SUBTRACT(E, A, B); CARRY(E) // E
	MULTIPLY(C, A, B)
	STORE(DI, LADDER_X2, C)

	// AA + a24 * E
	BROADCAST(T1, $A24)
	LOW(A(L0), E(L0), T1); CLEAR(T0); HIGH(T0, E(L4), T1); DOUBLE(T0); LOW(A(L0), T0, NINETEEN)
	LOW(A(L1), E(L1), T1); HIGH(A(L1), E(L0), T1); HIGH(A(L1), E(L0), T1)
	LOW(A(L2), E(L2), T1); HIGH(A(L2), E(L1), T1); HIGH(A(L2), E(L1), T1)
	LOW(A(L3), E(L3), T1); HIGH(A(L3), E(L2), T1); HIGH(A(L3), E(L2), T1)
	LOW(A(L4), E(L4), T1); HIGH(A(L4), E(L3), T1); HIGH(A(L4), E(L3), T1)
	CARRY(A)
	MULTIPLY(C, A, E)
	STORE(DI, LADDER_Z2, C)

	DECQ CX
	JGE  loop
	STORE_CARRIED(DI, LADDER_Z2, C)
	LOAD(A, DI, LADDER_X2)
	STORE_CARRIED(DI, LADDER_X2, A)
	VZEROUPPER
	RET

// The complete addition of Hisil, Wong, Carter and Dawson, with the names of
// RFC 8032 section 5.1.4.
//
// func addPointsIFMA(sum *pointVector, addend *addendVector)
TEXT ·addPointsIFMA(SB), NOSPLIT, $0-16
	MOVQ sum+0(FP), DI
	MOVQ addend+8(FP), SI
	LOAD_CONSTANTS
	LOAD(A, DI, 0)
	LOAD(B, DI, 1)
	ADD(C, B, A); CARRY(C)
	SUBTRACT(D, B, A); CARRY(D)
	LOAD(E, SI, 0)
	MULTIPLY(B, C, E) // B
	LOAD(E, SI, 1)
	MULTIPLY(A, D, E) // A
	LOAD(D, DI, 3)
	LOAD(E, SI, 2)
	MULTIPLY(C, D, E) // C
	SUBTRACT(E, B, A); CARRY(E) // E
	ADD(B, B, A); CARRY(B)      // H
	LOAD(D, DI, 2)
	ADD(D, D, D)                // D
	SUBTRACT(A, D, C); CARRY(A) // F
	ADD(D, D, C); CARRY(D)      // G
	MULTIPLY(C, E, B); STORE_CARRIED(DI, 3, C)
	MULTIPLY(C, E, A); STORE_CARRIED(DI, 0, C)
	MULTIPLY(C, D, B); STORE_CARRIED(DI, 1, C)
	MULTIPLY(C, A, D); STORE_CARRIED(DI, 2, C)
	VZEROUPPER
	RET

// Reads all 16 entries of one limb, so the secret digits in T1 select within registers.
#define SELECT_LIMB(r) VMOVDQU64 (SI), T0; VPERMT2Q 64(SI), T1, T0; VMOVDQA64 T0, K1, r; ADDQ $128, SI
#define SELECT(R) SELECT_LIMB(R(L0)); SELECT_LIMB(R(L1)); SELECT_LIMB(R(L2)); SELECT_LIMB(R(L3)); SELECT_LIMB(R(L4))

// func selectAddendsIFMA(addend *addendVector, windows []tableWindow, digits []byte, lanesPerWindow int)
TEXT ·selectAddendsIFMA(SB), NOSPLIT, $0-64
	MOVQ      addend+0(FP), DI
	MOVQ      windows_base+8(FP), SI
	MOVQ      digits_base+32(FP), DX
	MOVQ      lanesPerWindow+56(FP), CX
	VPMOVZXBQ (DX), T1
	MOVL      $0xff, AX

	// Each window overwrites all lanes but those of the earlier windows.
loop:
	KMOVB AX, K1
	SELECT(A)
	SELECT(B)
	SELECT(C)
	SHLL  CX, AX
	TESTB AX, AX
	JNZ   loop
	STORE(DI, 0, A)
	STORE(DI, 1, B)
	STORE(DI, 2, C)
	VZEROUPPER
	RET
