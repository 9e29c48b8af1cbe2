//go:build !purego

// Field kernels for processors with AVX2 but not IFMA. VPMULUDQ multiplies 32-bit
// factors, so a vector has four lanes of ten halves, alternately of 26 and 25 bits;
// half i has weight 2^ceil(25.5*i). No branch or address depends on a lane's contents.
//
// A half has magnitude m if it is below m * (2^bits + 2^18); "carried" is magnitude 1.
// A product returns magnitude 1. Its second factor may have magnitude 3, so that 19
// times a half fits in 32 bits, and its first factor magnitude 4.

#include "textflag.h"

// Y0-Y9 accumulate the ten columns of a product, each below 2^63.
// F1, F2 and F4 hold one half of a factor times 1, 2 and 4.
#define F1 Y10
#define F2 Y11
#define F4 Y12
#define T0 Y13
#define T1 Y14
#define T2 Y15

#define EVEN_MASK constants<>+0(SB)
#define ODD_MASK constants<>+8(SB)
#define NINETEEN constants<>+16(SB)
#define A24 constants<>+24(SB)
#define FIRST_BIAS constants<>+32(SB)
#define EVEN_BIAS constants<>+40(SB)
#define ODD_BIAS constants<>+48(SB)

// The biases are the halves of 2 * p, which keeps differences positive.
DATA EVEN_MASK/8, $0x3ffffff
DATA ODD_MASK/8, $0x1ffffff
DATA NINETEEN/8, $19
DATA A24/8, $121665
DATA FIRST_BIAS/8, $0x7ffffda
DATA EVEN_BIAS/8, $0x7fffffe
DATA ODD_BIAS/8, $0x3fffffe
GLOBL constants<>(SB), RODATA|NOPTR, $56

// Applies op to the index and column of each half and to one of the other arguments.
#define EACH_HALF(op, first, even, odd) \
	op(0, Y0, first); op(1, Y1, odd); op(2, Y2, even); op(3, Y3, odd); op(4, Y4, even); \
	op(5, Y5, odd); op(6, Y6, even); op(7, Y7, odd); op(8, Y8, even); op(9, Y9, odd)

#define CARRY_EVEN(column, next) VPSRLQ $26, column, T0; VPAND T1, column, column; VPADDQ T0, next, next
#define CARRY_ODD(column, next) VPSRLQ $25, column, T0; VPAND T2, column, column; VPADDQ T0, next, next
#define STORE_HALF(i, column, base) VMOVDQU column, (32*i)(base)

// Carries the columns in two interleaved chains and stores them at DI. The carry
// out of the last column counts 19 times, because 2^255 = 19.
#define STORE_CARRIED \
	VPBROADCASTQ EVEN_MASK, T1; VPBROADCASTQ ODD_MASK, T2; \
	CARRY_EVEN(Y4, Y5); CARRY_EVEN(Y0, Y1); CARRY_ODD(Y5, Y6); CARRY_ODD(Y1, Y2); \
	CARRY_EVEN(Y6, Y7); CARRY_EVEN(Y2, Y3); CARRY_ODD(Y7, Y8); CARRY_ODD(Y3, Y4); \
	CARRY_EVEN(Y8, Y9); CARRY_EVEN(Y4, Y5); CARRY_ODD(Y9, Y0); \
	VPSLLQ $4, T0, F1; VPADDQ T0, T0, T0; VPADDQ F1, T0, T0; VPADDQ T0, Y0, Y0; CARRY_EVEN(Y0, Y1); \
	EACH_HALF(STORE_HALF, DI, DI, DI)

// HALF(j) is half j of the second factor. WRAPPED(j), in an aligned part of the
// stack frame, is 19 times that.
#define HALF(j) (32*j)(DX)
#define WRAPPED(j) (32*j)(BX)
#define WRAP(j) VPMULUDQ HALF(j), T1, T0; VMOVDQA T0, WRAPPED(j)
#define WRAP_UPPER_HALVES \
	LEAQ 31(SP), BX; ANDQ $-32, BX; VPBROADCASTQ NINETEEN, T1; \
	WRAP(9); WRAP(8); WRAP(7); WRAP(6); WRAP(5)

#define SET_TERM(j, column, factor) VPMULUDQ HALF(j), factor, column
#define ADD_TERM(column, factor, operand) VPMULUDQ operand, factor, T0; VPADDQ T0, column, column

// Adds one half of the first factor times the operands a-j to the columns. The
// product of two odd halves has twice the weight of its column, which is even.
#define ROW(even, a, b, c, d, e, f, g, h, i, j) \
	ADD_TERM(Y0, even, a); ADD_TERM(Y1, F1, b); ADD_TERM(Y2, even, c); ADD_TERM(Y3, F1, d); ADD_TERM(Y4, even, e); \
	ADD_TERM(Y5, F1, f); ADD_TERM(Y6, even, g); ADD_TERM(Y7, F1, h); ADD_TERM(Y8, even, i); ADD_TERM(Y9, F1, j)

#define LOAD_1(i, base) VMOVDQU (32*i)(base), F1
#define LOAD_2(i, base) LOAD_1(i, base); VPADDQ F1, F1, F2
#define LOAD_4(i, base) LOAD_2(i, base); VPADDQ F2, F2, F4

// func multiplyVectorsAVX2(product, x, y *vector)
TEXT ·multiplyVectorsAVX2(SB), NOSPLIT, $352-24
	MOVQ product+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DX
	WRAP_UPPER_HALVES; WRAP(4); WRAP(3); WRAP(2); WRAP(1)
	LOAD_1(0, SI); EACH_HALF(SET_TERM, F1, F1, F1)
	LOAD_2(1, SI); ROW(F2, WRAPPED(9), HALF(0), HALF(1), HALF(2), HALF(3), HALF(4), HALF(5), HALF(6), HALF(7), HALF(8))
	LOAD_1(2, SI); ROW(F1, WRAPPED(8), WRAPPED(9), HALF(0), HALF(1), HALF(2), HALF(3), HALF(4), HALF(5), HALF(6), HALF(7))
	LOAD_2(3, SI); ROW(F2, WRAPPED(7), WRAPPED(8), WRAPPED(9), HALF(0), HALF(1), HALF(2), HALF(3), HALF(4), HALF(5), HALF(6))
	LOAD_1(4, SI); ROW(F1, WRAPPED(6), WRAPPED(7), WRAPPED(8), WRAPPED(9), HALF(0), HALF(1), HALF(2), HALF(3), HALF(4), HALF(5))
	LOAD_2(5, SI); ROW(F2, WRAPPED(5), WRAPPED(6), WRAPPED(7), WRAPPED(8), WRAPPED(9), HALF(0), HALF(1), HALF(2), HALF(3), HALF(4))
	LOAD_1(6, SI); ROW(F1, WRAPPED(4), WRAPPED(5), WRAPPED(6), WRAPPED(7), WRAPPED(8), WRAPPED(9), HALF(0), HALF(1), HALF(2), HALF(3))
	LOAD_2(7, SI); ROW(F2, WRAPPED(3), WRAPPED(4), WRAPPED(5), WRAPPED(6), WRAPPED(7), WRAPPED(8), WRAPPED(9), HALF(0), HALF(1), HALF(2))
	LOAD_1(8, SI); ROW(F1, WRAPPED(2), WRAPPED(3), WRAPPED(4), WRAPPED(5), WRAPPED(6), WRAPPED(7), WRAPPED(8), WRAPPED(9), HALF(0), HALF(1))
	LOAD_2(9, SI); ROW(F2, WRAPPED(1), WRAPPED(2), WRAPPED(3), WRAPPED(4), WRAPPED(5), WRAPPED(6), WRAPPED(7), WRAPPED(8), WRAPPED(9), HALF(0))
	STORE_CARRIED
	VZEROUPPER
	RET

// Row i has only the terms with j >= i, and doubles those with j > i.
//
// func squareVectorAVX2(square, x *vector)
TEXT ·squareVectorAVX2(SB), NOSPLIT, $352-16
	MOVQ square+0(FP), DI
	MOVQ x+8(FP), DX
	WRAP_UPPER_HALVES
	LOAD_2(0, DX); EACH_HALF(SET_TERM, F1, F2, F2)
	LOAD_4(1, DX); ADD_TERM(Y2, F2, HALF(1)); ADD_TERM(Y3, F2, HALF(2)); ADD_TERM(Y4, F4, HALF(3)); ADD_TERM(Y5, F2, HALF(4))
	ADD_TERM(Y6, F4, HALF(5)); ADD_TERM(Y7, F2, HALF(6)); ADD_TERM(Y8, F4, HALF(7)); ADD_TERM(Y9, F2, HALF(8)); ADD_TERM(Y0, F4, WRAPPED(9))
	LOAD_2(2, DX); ADD_TERM(Y4, F1, HALF(2)); ADD_TERM(Y5, F2, HALF(3)); ADD_TERM(Y6, F2, HALF(4)); ADD_TERM(Y7, F2, HALF(5))
	ADD_TERM(Y8, F2, HALF(6)); ADD_TERM(Y9, F2, HALF(7)); ADD_TERM(Y0, F2, WRAPPED(8)); ADD_TERM(Y1, F2, WRAPPED(9))
	LOAD_4(3, DX); ADD_TERM(Y6, F2, HALF(3)); ADD_TERM(Y7, F2, HALF(4)); ADD_TERM(Y8, F4, HALF(5)); ADD_TERM(Y9, F2, HALF(6))
	ADD_TERM(Y0, F4, WRAPPED(7)); ADD_TERM(Y1, F2, WRAPPED(8)); ADD_TERM(Y2, F4, WRAPPED(9))
	LOAD_2(4, DX); ADD_TERM(Y8, F1, HALF(4)); ADD_TERM(Y9, F2, HALF(5)); ADD_TERM(Y0, F2, WRAPPED(6)); ADD_TERM(Y1, F2, WRAPPED(7))
	ADD_TERM(Y2, F2, WRAPPED(8)); ADD_TERM(Y3, F2, WRAPPED(9))
	LOAD_4(5, DX); ADD_TERM(Y0, F2, WRAPPED(5)); ADD_TERM(Y1, F2, WRAPPED(6)); ADD_TERM(Y2, F4, WRAPPED(7)); ADD_TERM(Y3, F2, WRAPPED(8))
	ADD_TERM(Y4, F4, WRAPPED(9))
	LOAD_2(6, DX); ADD_TERM(Y2, F1, WRAPPED(6)); ADD_TERM(Y3, F2, WRAPPED(7)); ADD_TERM(Y4, F2, WRAPPED(8)); ADD_TERM(Y5, F2, WRAPPED(9))
	LOAD_4(7, DX); ADD_TERM(Y4, F2, WRAPPED(7)); ADD_TERM(Y5, F2, WRAPPED(8)); ADD_TERM(Y6, F4, WRAPPED(9))
	LOAD_2(8, DX); ADD_TERM(Y6, F1, WRAPPED(8)); ADD_TERM(Y7, F2, WRAPPED(9))
	LOAD_2(9, DX); ADD_TERM(Y8, F2, WRAPPED(9))
	STORE_CARRIED
	VZEROUPPER
	RET

#define ADD_HALF(i, column, base) VPADDQ (32*i)(base), column, column

// func addA24MultipleAVX2(sum, x *vector)
TEXT ·addA24MultipleAVX2(SB), NOSPLIT, $0-16
	MOVQ         sum+0(FP), DI
	MOVQ         x+8(FP), DX
	VPBROADCASTQ A24, F1
	EACH_HALF(SET_TERM, F1, F1, F1)
	EACH_HALF(ADD_HALF, DI, DI, DI)
	STORE_CARRIED
	VZEROUPPER
	RET

#define LOAD_BIASES VPBROADCASTQ FIRST_BIAS, F1; VPBROADCASTQ EVEN_BIAS, F2; VPBROADCASTQ ODD_BIAS, F4
#define ADD_AND_SUBTRACT(i, r, bias) \
	VMOVDQU (32*i)(SI), T0; VMOVDQU (32*i)(DX), T1; \
	VPADDQ T1, T0, r; VPSUBQ T1, bias, T1; VPADDQ T1, T0, T0; \
	VMOVDQU r, (32*i)(DI); VMOVDQU T0, (32*i)(BX)

// func addAndSubtractVectorsAVX2(sum, difference, x, y *vector)
TEXT ·addAndSubtractVectorsAVX2(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), DI
	MOVQ difference+8(FP), BX
	MOVQ x+16(FP), SI
	MOVQ y+24(FP), DX
	LOAD_BIASES
	EACH_HALF(ADD_AND_SUBTRACT, F1, F2, F4)
	VZEROUPPER
	RET

#define SET_TWICE(i, column, bias) VPADDQ bias, bias, column
#define ADD_LANE_TERM(i, column, factors) VPBROADCASTQ (32*i)(SI), T0; VPMULDQ factors, T0, T0; VPADDQ T0, column, column
#define ADD_LANE(lane) VMOVDQU (32*lane)(DX), F1; EACH_HALF(ADD_LANE_TERM, F1, F1, F1); ADDQ $8, SI

// func combineLanesAVX2(result, x *vector, coefficients *laneMatrix)
TEXT ·combineLanesAVX2(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ coefficients+16(FP), DX
	LOAD_BIASES
	EACH_HALF(SET_TWICE, F1, F2, F4)
	ADD_LANE(0); ADD_LANE(1); ADD_LANE(2); ADD_LANE(3)
	STORE_CARRIED
	VZEROUPPER
	RET

#define ARRANGE_HALF(i, r, base) \
	VMOVDQU (32*i)(base), r; VPERMQ $0b01111001, r, T0; VPERMQ $0b00100011, r, r; \
	VMOVDQU T0, (32*i)(base); VMOVDQU r, (32*i)(DI)

// func arrangeFactorsAVX2(first, second *vector)
TEXT ·arrangeFactorsAVX2(SB), NOSPLIT, $0-16
	MOVQ first+0(FP), SI
	MOVQ second+8(FP), DI
	EACH_HALF(ARRANGE_HALF, SI, SI, SI)
	VZEROUPPER
	RET

#define BLEND_HALF(i, r, mask) VMOVDQU (32*i)(DI), r; VBLENDVPD mask, (32*i)(SI), r, r; VMOVDQU r, (32*i)(DI)

// func copyLanesAVX2(destination, source *vector, conditions *[8]uint64, bit int)
TEXT ·copyLanesAVX2(SB), NOSPLIT, $0-32
	MOVQ    destination+0(FP), DI
	MOVQ    source+8(FP), SI
	MOVQ    conditions+16(FP), DX
	MOVQ    $63, CX
	SUBQ    bit+24(FP), CX
	VMOVQ   CX, X0
	VMOVDQU (DX), T1
	VPSLLQ  X0, T1, T1
	EACH_HALF(BLEND_HALF, T1, T1, T1)
	VZEROUPPER
	RET

#define SELECT_QUARTER(quarter, mask) VPERMD (32*quarter)(SI), Y4, T1; VBLENDVPD mask, T1, T0, T0

// func selectEntriesAVX2(addend *addendVector, window *tableWindow, digits uint32)
TEXT ·selectEntriesAVX2(SB), NOSPLIT, $0-20
	MOVQ addend+0(FP), DI
	MOVQ window+8(FP), SI
	MOVL digits+16(FP), AX

	// Y4 holds the doubleword indexes 2*digit and 2*digit + 1, which VPERMD reduces
	// modulo 8. Y0-Y3 mark the lanes whose digit is in each quarter of the window.
	VMOVD     AX, X5
	VPMOVZXBQ X5, Y5
	VPCMPEQQ  Y6, Y6, Y6 // -1
	VPADDQ    Y5, Y5, Y4
	VPSUBQ    Y6, Y4, T0
	VPSLLQ    $32, T0, T0
	VPOR      T0, Y4, Y4
	VPSRLQ    $2, Y5, Y5
	VPADDQ    Y6, Y5, Y5; VPCMPEQQ Y6, Y5, Y0
	VPADDQ    Y6, Y5, Y5; VPCMPEQQ Y6, Y5, Y1
	VPADDQ    Y6, Y5, Y5; VPCMPEQQ Y6, Y5, Y2
	VPADDQ    Y6, Y5, Y5; VPCMPEQQ Y6, Y5, Y3
	MOVQ      $15, CX // limbs in an addend

loop:
	VMOVDQU (DI), T0
	SELECT_QUARTER(0, Y0); SELECT_QUARTER(1, Y1); SELECT_QUARTER(2, Y2); SELECT_QUARTER(3, Y3)
	VMOVDQU T0, (DI)
	VPSRLQ  $32, T0, T0
	VMOVDQU T0, 32(DI)
	ADDQ    $128, SI
	ADDQ    $64, DI
	DECQ    CX
	JNZ     loop
	VZEROUPPER
	RET
