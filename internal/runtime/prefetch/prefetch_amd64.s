#include "textflag.h"

// func LoadBytes(address unsafe.Pointer, byteCount uintptr)
TEXT ·LoadBytes(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        next
	RET

// func loadLine(address unsafe.Pointer, offsetBytes uintptr)
TEXT ·loadLine(SB), NOSPLIT, $0-16
	MOVQ       address+0(FP), AX
	ADDQ       offsetBytes+8(FP), AX
	PREFETCHT0 (AX)
	RET
