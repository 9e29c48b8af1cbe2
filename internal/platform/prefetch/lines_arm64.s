#include "textflag.h"

// func loadLines(address, lineCount uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD lineCount+8(FP), R1

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	SUBS $1, R1
	BGT  loop
	RET
