#include "textflag.h"

// func fetch(spans []uint64)
TEXT ·fetch(SB), NOSPLIT, $0-24
	MOVQ spans_base+0(FP), SI
	MOVQ spans_len+8(FP), CX
span:
	DECQ    CX
	JLT     done
	MOVQ    (SI), AX
	ADDQ    $8, SI
	MOVBQZX AX, BX
	SHRQ    $8, AX
	SHLQ    $6, AX
line:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	DECQ BX
	JGT  line
	JMP  span
done:
	RET
