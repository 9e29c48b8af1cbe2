//go:build !purego

// Field kernels for processors with AVX2 but not IFMA. They compute lanes 0-3 of a
// vector. VPMULUDQ multiplies 32-bit factors, so a product splits each limb into
// halves of 26 and 25 bits; half i has weight 2^ceil(25.5*i). No branch or address
// depends on a lane's contents.

#include "textflag.h"

// Y0-Y9 accumulate the ten columns of a product, each below 2^61.
// F1, F2 and F4 hold one half of a factor times 1, 2 and 4.
#define F1 Y10
#define F2 Y11
#define F4 Y12
#define T0 Y13
#define T1 Y14
#define CONSTANT Y15

#define LOW_HALF_MASK constants<>+0(SB)
#define LIMB_MASK constants<>+8(SB)
#define NINETEEN constants<>+16(SB)
#define A24 constants<>+24(SB)
#define BIAS0 constants<>+32(SB)
#define BIAS constants<>+40(SB)

// BIAS0 and BIAS are limb 0 and the other limbs of 2 * p.
DATA LOW_HALF_MASK/8, $0x3ffffff
DATA LIMB_MASK/8, $0x7ffffffffffff
DATA NINETEEN/8, $19
DATA A24/8, $121665
DATA BIAS0/8, $0xfffffffffffda
DATA BIAS/8, $0xffffffffffffe
GLOBL constants<>(SB), RODATA|NOPTR, $48

// HALF(j) is half j of the second factor. HALF(j-10) is 19 times that, because 2^255 = 19.
#define HALF(j) (32*((j)+10))(BX)
#define STORE_HALF(j, r) VMOVDQA r, HALF(j); VPMULUDQ F1, r, r; VMOVDQA r, HALF(j-10)
#define SPLIT_LIMB(k) \
	VMOVDQU (64*k)(DX), T0; VPSRLQ $26, T0, T1; VPAND CONSTANT, T0, T0; \
	STORE_HALF(2*k, T0); STORE_HALF(2*k+1, T1)

#define CLEAR(r) VPXOR r, r, r

// Splits the vector at DX into an aligned part of the stack frame and clears the columns.
#define BEGIN_PRODUCT \
	LEAQ 31(SP), BX; ANDQ $-32, BX; \
	VPBROADCASTQ LOW_HALF_MASK, CONSTANT; VPBROADCASTQ NINETEEN, F1; \
	SPLIT_LIMB(0); SPLIT_LIMB(1); SPLIT_LIMB(2); SPLIT_LIMB(3); SPLIT_LIMB(4); \
	CLEAR(Y0); CLEAR(Y1); CLEAR(Y2); CLEAR(Y3); CLEAR(Y4); CLEAR(Y5); CLEAR(Y6); CLEAR(Y7); CLEAR(Y8); CLEAR(Y9)

#define TERM(column, factor, j) VPMULUDQ HALF(j), factor, T0; VPADDQ T0, column, column

// Adds half i of the first factor times the second factor. The product of two
// odd halves has twice the weight of its column, which is even.
#define ROW(i, even, odd) \
	TERM(Y0, even, 0-(i)); TERM(Y1, odd, 1-(i)); TERM(Y2, even, 2-(i)); TERM(Y3, odd, 3-(i)); TERM(Y4, even, 4-(i)); \
	TERM(Y5, odd, 5-(i)); TERM(Y6, even, 6-(i)); TERM(Y7, odd, 7-(i)); TERM(Y8, even, 8-(i)); TERM(Y9, odd, 9-(i))

#define LIMB_ROWS(k) \
	VMOVDQU (64*k)(SI), T1; VPAND CONSTANT, T1, F1; ROW(2*k, F1, F1); \
	VPSRLQ $26, T1, F1; VPADDQ F1, F1, F2; ROW(2*k+1, F2, F1)

#define ADD_19_TIMES(r, t) VPADDQ t, r, r; VPADDQ t, t, t; VPADDQ t, r, r; VPSLLQ $3, t, t; VPADDQ t, r, r
#define CARRY_LIMB(next, limb) VPSRLQ $51, limb, T0; VPAND CONSTANT, limb, limb; VPADDQ T0, next, next

#define STORE_CARRIED(base, l0, l1, l2, l3, l4) \
	VPBROADCASTQ LIMB_MASK, CONSTANT; \
	VPSRLQ $51, l4, T1; VPAND CONSTANT, l4, l4; \
	CARRY_LIMB(l4, l3); CARRY_LIMB(l3, l2); CARRY_LIMB(l2, l1); CARRY_LIMB(l1, l0); \
	ADD_19_TIMES(l0, T1); \
	VMOVDQU l0, (base); VMOVDQU l1, 64(base); VMOVDQU l2, 128(base); VMOVDQU l3, 192(base); VMOVDQU l4, 256(base)

// Moves the low 25 bits of an odd column into its limb, and leaves the rest for the next limb.
#define JOIN_COLUMNS(even, odd) VPSLLQ $39, odd, T0; VPSRLQ $13, T0, T0; VPADDQ T0, even, even; VPSRLQ $25, odd, odd

#define END_PRODUCT \
	JOIN_COLUMNS(Y8, Y9); JOIN_COLUMNS(Y0, Y1); JOIN_COLUMNS(Y2, Y3); JOIN_COLUMNS(Y4, Y5); JOIN_COLUMNS(Y6, Y7); \
	ADD_19_TIMES(Y0, Y9); VPADDQ Y1, Y2, Y2; VPADDQ Y3, Y4, Y4; VPADDQ Y5, Y6, Y6; VPADDQ Y7, Y8, Y8; \
	STORE_CARRIED(DI, Y0, Y2, Y4, Y6, Y8)

// func multiplyVectorsAVX2(product, x, y *vector)
TEXT ·multiplyVectorsAVX2(SB), $672-24
	MOVQ product+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DX
	BEGIN_PRODUCT
	LIMB_ROWS(0); LIMB_ROWS(1); LIMB_ROWS(2); LIMB_ROWS(3); LIMB_ROWS(4)
	END_PRODUCT
	VZEROUPPER
	RET

// func addA24MultipleAVX2(sum, x *vector)
TEXT ·addA24MultipleAVX2(SB), $672-16
	MOVQ         sum+0(FP), DI
	MOVQ         x+8(FP), DX
	BEGIN_PRODUCT
	VMOVDQU      (DI), Y0; VMOVDQU 64(DI), Y2; VMOVDQU 128(DI), Y4; VMOVDQU 192(DI), Y6; VMOVDQU 256(DI), Y8
	VPBROADCASTQ A24, F1
	ROW(0, F1, F1)
	END_PRODUCT
	VZEROUPPER
	RET

#define LOAD_MULTIPLES(i) VMOVDQA HALF(i), F1; VPADDQ F1, F1, F2; VPADDQ F2, F2, F4

// Row i has only the terms with j >= i, and doubles those with j > i.
//
// func squareVectorAVX2(power, x *vector, count int)
TEXT ·squareVectorAVX2(SB), $672-24
	MOVQ power+0(FP), DI
	MOVQ x+8(FP), DX
	MOVQ count+16(FP), CX

loop:
	BEGIN_PRODUCT
	LOAD_MULTIPLES(0); TERM(Y0, F1, 0); TERM(Y1, F2, 1); TERM(Y2, F2, 2); TERM(Y3, F2, 3); TERM(Y4, F2, 4)
	TERM(Y5, F2, 5); TERM(Y6, F2, 6); TERM(Y7, F2, 7); TERM(Y8, F2, 8); TERM(Y9, F2, 9)
	LOAD_MULTIPLES(1); TERM(Y2, F2, 1); TERM(Y3, F2, 2); TERM(Y4, F4, 3); TERM(Y5, F2, 4); TERM(Y6, F4, 5)
	TERM(Y7, F2, 6); TERM(Y8, F4, 7); TERM(Y9, F2, 8); TERM(Y0, F4, -1)
	LOAD_MULTIPLES(2); TERM(Y4, F1, 2); TERM(Y5, F2, 3); TERM(Y6, F2, 4); TERM(Y7, F2, 5); TERM(Y8, F2, 6)
	TERM(Y9, F2, 7); TERM(Y0, F2, -2); TERM(Y1, F2, -1)
	LOAD_MULTIPLES(3); TERM(Y6, F2, 3); TERM(Y7, F2, 4); TERM(Y8, F4, 5); TERM(Y9, F2, 6); TERM(Y0, F4, -3)
	TERM(Y1, F2, -2); TERM(Y2, F4, -1)
	LOAD_MULTIPLES(4); TERM(Y8, F1, 4); TERM(Y9, F2, 5); TERM(Y0, F2, -4); TERM(Y1, F2, -3); TERM(Y2, F2, -2)
	TERM(Y3, F2, -1)
	LOAD_MULTIPLES(5); TERM(Y0, F2, -5); TERM(Y1, F2, -4); TERM(Y2, F4, -3); TERM(Y3, F2, -2); TERM(Y4, F4, -1)
	LOAD_MULTIPLES(6); TERM(Y2, F1, -4); TERM(Y3, F2, -3); TERM(Y4, F2, -2); TERM(Y5, F2, -1)
	LOAD_MULTIPLES(7); TERM(Y4, F2, -3); TERM(Y5, F2, -2); TERM(Y6, F4, -1)
	LOAD_MULTIPLES(8); TERM(Y6, F1, -2); TERM(Y7, F2, -1)
	LOAD_MULTIPLES(9); TERM(Y8, F2, -1)
	END_PRODUCT
	MOVQ DI, DX
	DECQ CX
	JNZ  loop
	VZEROUPPER
	RET

#define ADD_AND_SUBTRACT(k, sum, difference, bias) \
	VMOVDQU (64*k)(SI), T0; VMOVDQU (64*k)(DX), T1; \
	VPADDQ T1, T0, sum; VPADDQ bias, T0, T0; VPSUBQ T1, T0, difference

// func addAndSubtractVectorsAVX2(sum, difference, x, y *vector)
TEXT ·addAndSubtractVectorsAVX2(SB), NOSPLIT, $0-32
	MOVQ         sum+0(FP), DI
	MOVQ         difference+8(FP), BX
	MOVQ         x+16(FP), SI
	MOVQ         y+24(FP), DX
	VPBROADCASTQ BIAS0, F1
	VPBROADCASTQ BIAS, F2
	ADD_AND_SUBTRACT(0, Y0, Y5, F1)
	ADD_AND_SUBTRACT(1, Y1, Y6, F2)
	ADD_AND_SUBTRACT(2, Y2, Y7, F2)
	ADD_AND_SUBTRACT(3, Y3, Y8, F2)
	ADD_AND_SUBTRACT(4, Y4, Y9, F2)
	STORE_CARRIED(DI, Y0, Y1, Y2, Y3, Y4)
	STORE_CARRIED(BX, Y5, Y6, Y7, Y8, Y9)
	VZEROUPPER
	RET

#define BLEND_LIMB(k) VMOVDQU (64*k)(DI), T0; VBLENDVPD T1, (64*k)(SI), T0, T0; VMOVDQU T0, (64*k)(DI)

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
	BLEND_LIMB(0); BLEND_LIMB(1); BLEND_LIMB(2); BLEND_LIMB(3); BLEND_LIMB(4)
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
	ADDQ    $128, SI
	ADDQ    $64, DI
	DECQ    CX
	JNZ     loop
	VZEROUPPER
	RET
