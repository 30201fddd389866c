#include "textflag.h"

// func fetch(a, b, c unsafe.Pointer)
TEXT ·fetch(SB), NOSPLIT, $0-24
	MOVQ       a+0(FP), AX
	MOVQ       b+8(FP), BX
	MOVQ       c+16(FP), CX
	PREFETCHT0 (AX)
	PREFETCHT0 (BX)
	PREFETCHT0 (CX)
	RET

// func fetchLine(p unsafe.Pointer)
TEXT ·fetchLine(SB), NOSPLIT, $0-8
	MOVQ       p+0(FP), AX
	PREFETCHT0 (AX)
	RET

// The assembler lacks PREFETCHW.
#define PREFETCHW_AX BYTE $0x0F; BYTE $0x0D; BYTE $0x08

// func claim(a, b, c unsafe.Pointer)
TEXT ·claim(SB), NOSPLIT, $0-24
	MOVQ a+0(FP), AX
	PREFETCHW_AX
	MOVQ b+8(FP), AX
	PREFETCHW_AX
	MOVQ c+16(FP), AX
	PREFETCHW_AX
	RET
