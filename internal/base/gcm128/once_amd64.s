//go:build !purego

#include "textflag.h"

// NEXT_KEY turns the round key in X0 into the next, and stores that. Each word becomes the sum of
// itself, the words before it, and the last word after rotation, substitution and the round constant.
#define NEXT_KEY(constant, round) \
	AESKEYGENASSIST $constant, X0, X1; \
	PSHUFD          $0xff, X1, X1;     \
	MOVO            X0, X2;            \
	PSLLO           $4, X2;            \
	PXOR            X2, X0;            \
	MOVO            X0, X2;            \
	PSLLO           $8, X2;            \
	PXOR            X2, X0;            \
	PXOR            X1, X0;            \
	MOVOU           X0, (16*round)(AX)

// func expandKey(rounds *roundKeys, key *bareKey)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ  rounds+0(FP), AX
	MOVQ  key+8(FP), BX
	MOVOU (BX), X0
	MOVOU X0, (AX)
	NEXT_KEY(0x01, 1)
	NEXT_KEY(0x02, 2)
	NEXT_KEY(0x04, 3)
	NEXT_KEY(0x08, 4)
	NEXT_KEY(0x10, 5)
	NEXT_KEY(0x20, 6)
	NEXT_KEY(0x40, 7)
	NEXT_KEY(0x80, 8)
	NEXT_KEY(0x1b, 9)
	NEXT_KEY(0x36, 10)
	RET

// ROUND applies one round to the blocks in X0 to X3.
#define ROUND(instruction, round) \
	MOVOU       (16*round)(AX), X4; \
	instruction X4, X0;             \
	instruction X4, X1;             \
	instruction X4, X2;             \
	instruction X4, X3

// func encryptBlocks(rounds *roundKeys, blocks []byte)
TEXT ·encryptBlocks(SB), NOSPLIT, $0-32
	MOVQ rounds+0(FP), AX
	MOVQ blocks_base+8(FP), SI
	MOVQ blocks_len+16(FP), CX

group:
	SUBQ  $64, CX
	JLT   done
	MOVOU (SI), X0
	MOVOU 16(SI), X1
	MOVOU 32(SI), X2
	MOVOU 48(SI), X3
	ROUND(PXOR, 0)
	ROUND(AESENC, 1)
	ROUND(AESENC, 2)
	ROUND(AESENC, 3)
	ROUND(AESENC, 4)
	ROUND(AESENC, 5)
	ROUND(AESENC, 6)
	ROUND(AESENC, 7)
	ROUND(AESENC, 8)
	ROUND(AESENC, 9)
	ROUND(AESENCLAST, 10)
	MOVOU X0, (SI)
	MOVOU X1, 16(SI)
	MOVOU X2, 32(SI)
	MOVOU X3, 48(SI)
	ADDQ  $64, SI
	JMP   group

done:
	RET

// FOLD divides the low half of a product, in X0, by x^64 modulo x^128 + x^127 + x^126 + x^121 + 1.
#define FOLD \
	PSHUFD    $0x4e, X0, X2; \
	PCLMULQDQ $0x00, X6, X0; \
	PXOR      X2, X0

// func hashBlocks(sum, key *element, blocks []byte)
TEXT ·hashBlocks(SB), NOSPLIT, $0-40
	MOVQ  sum+0(FP), AX
	MOVQ  key+8(FP), BX
	MOVQ  blocks_base+16(FP), SI
	MOVQ  blocks_len+24(FP), CX
	MOVOU (AX), X0
	MOVOU (BX), X5
	MOVQ  $0xc200000000000000, DX
	MOVQ  DX, X6

	// X7 is the shuffle that reverses a block.
	MOVQ       $0x08090a0b0c0d0e0f, DX
	MOVQ       DX, X7
	MOVQ       $0x0001020304050607, DX
	MOVQ       DX, X1
	PUNPCKLQDQ X1, X7

block:
	SUBQ   $16, CX
	JLT    done
	MOVOU  (SI), X1
	PSHUFB X7, X1
	PXOR   X1, X0

	// The product's low half goes to X0, and its high half to X1.
	MOVO      X0, X1
	MOVO      X0, X2
	MOVO      X0, X3
	PCLMULQDQ $0x00, X5, X0
	PCLMULQDQ $0x01, X5, X2
	PCLMULQDQ $0x10, X5, X3
	PCLMULQDQ $0x11, X5, X1
	PXOR      X3, X2
	MOVO      X2, X3
	PSLLO     $8, X2
	PSRLO     $8, X3
	PXOR      X2, X0
	PXOR      X3, X1
	FOLD
	FOLD
	PXOR      X1, X0
	ADDQ      $16, SI
	JMP       block

done:
	MOVOU X0, (AX)
	RET
