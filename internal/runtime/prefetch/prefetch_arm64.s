#include "textflag.h"

// func LoadBytes(address unsafe.Pointer, byteCount uintptr)
TEXT ·LoadBytes(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD byteCount+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET

// func loadLine(address unsafe.Pointer, offsetBytes uintptr)
TEXT ·loadLine(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD offsetBytes+8(FP), R1
	ADD  R1, R0
	PRFM (R0), PLDL1KEEP
	RET
