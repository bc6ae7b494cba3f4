#include "textflag.h"

// func prefetch(p unsafe.Pointer, size uintptr)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ p+0(FP), AX
	MOVQ size+8(FP), BX
	MOVQ stride+16(FP), CX
	ADDQ AX, BX
	ANDQ $-64, AX
line:
	PREFETCHT0 (AX)
	ADDQ CX, AX
	CMPQ AX, BX
	JCS  line
	RET
