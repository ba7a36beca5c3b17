// These are written by hand, since the generator of the x86 kernels has no arm64 back end.
// They use only the instructions that every ARMv8 processor has.

#include "textflag.h"

// Go's assembler lacks these instructions. The arguments are numbers of V registers, with the
// destination first, and the lanes are four float32 values unless the comment says otherwise.
#define OP(code, d, n, m) WORD $(code | (m)<<16 | (n)<<5 | (d))
#define FADD4(d, n, m) OP(0x4e20d400, d, n, m)
#define FSUB4(d, n, m) OP(0x4ea0d400, d, n, m)
#define FMUL4(d, n, m) OP(0x6e20dc00, d, n, m)
#define FABS4(d, n) OP(0x4ea0f800, d, n, 0)
#define FMAX4(d, n, m) OP(0x4e20f400, d, n, m)
#define FMAXV(d, n) OP(0x6e30f800, d, n, 0) // across the lanes
#define FMINNM4(d, n, m) OP(0x4ea0c400, d, n, m) // which passes over a NaN
#define FMINNMV(d, n) OP(0x6eb0c800, d, n, 0)
#define FCVTNS4(d, n) OP(0x4e21a800, d, n, 0)
#define SQXTNH(d, n) OP(0x0e614800, d, n, 0) // words to the low 4 halfwords
#define SQXTN2H(d, n) OP(0x4e614800, d, n, 0)
#define SQXTNB(d, n) OP(0x0e214800, d, n, 0) // halfwords to the low 8 bytes
#define FADDP4(d, n, m) OP(0x6e20d400, d, n, m)
#define FCMGT4(d, n, m) OP(0x6ea0e400, d, n, m)
#define SCVTF4(d, n) OP(0x4e21d800, d, n, 0)
#define SXTLB(d, n) OP(0x0f08a400, d, n, 0) // the low 8 bytes to halfwords
#define SXTL2B(d, n) OP(0x4f08a400, d, n, 0)
#define SXTLH(d, n) OP(0x0f10a400, d, n, 0) // the low 4 halfwords to words
#define SXTL2H(d, n) OP(0x4f10a400, d, n, 0)
#define SMULLB(d, n, m) OP(0x0e20c000, d, n, m) // products of the low 8 bytes
#define SMULL2B(d, n, m) OP(0x4e20c000, d, n, m)
#define SADALPH(d, n) OP(0x4e606800, d, n, 0) // adds pairs of halfwords to words

#define CLEAR_SUMS \
	VMOVI $0, V0.B16; \
	VMOVI $0, V1.B16; \
	VMOVI $0, V2.B16; \
	VMOVI $0, V3.B16

// TOTAL adds up the floats of V0 to V3 in F0.
#define TOTAL \
	FADD4(0, 0, 1); \
	FADD4(2, 2, 3); \
	FADD4(0, 0, 2); \
	FADDP4(0, 0, 0); \
	FADDP4(0, 0, 0)

// LOAD_A and LOAD_B load 16 floats, and LOAD_CODE turns 16 bytes into floats in place of B.
#define LOAD_A(from) VLD1.P 64(from), [V4.S4, V5.S4, V6.S4, V7.S4]
#define LOAD_B(from) VLD1.P 64(from), [V8.S4, V9.S4, V10.S4, V11.S4]
#define LOAD_CODE(from) \
	VLD1.P 16(from), [V12.B16]; \
	SXTLB(13, 12); \
	SXTL2B(14, 12); \
	SXTLH(8, 13); \
	SXTL2H(9, 13); \
	SXTLH(10, 14); \
	SXTL2H(11, 14); \
	SCVTF4(8, 8); \
	SCVTF4(9, 9); \
	SCVTF4(10, 10); \
	SCVTF4(11, 11)

#define A_LESS_B \
	FSUB4(4, 4, 8); \
	FSUB4(5, 5, 9); \
	FSUB4(6, 6, 10); \
	FSUB4(7, 7, 11)

// SCALED_B adds V15 times B to A, or subtracts it.
#define SCALED_B(op) \
	op V15.S4, V8.S4, V4.S4; \
	op V15.S4, V9.S4, V5.S4; \
	op V15.S4, V10.S4, V6.S4; \
	op V15.S4, V11.S4, V7.S4

#define ADD_PRODUCTS \
	VFMLA V8.S4, V4.S4, V0.S4; \
	VFMLA V9.S4, V5.S4, V1.S4; \
	VFMLA V10.S4, V6.S4, V2.S4; \
	VFMLA V11.S4, V7.S4, V3.S4

#define ADD_SQUARES \
	VFMLA V4.S4, V4.S4, V0.S4; \
	VFMLA V5.S4, V5.S4, V1.S4; \
	VFMLA V6.S4, V6.S4, V2.S4; \
	VFMLA V7.S4, V7.S4, V3.S4

// A_BELOW_LIMIT sets each lane of A to -1 if it is less than V15, and otherwise to 0.
#define A_BELOW_LIMIT \
	FCMGT4(4, 15, 4); \
	FCMGT4(5, 15, 5); \
	FCMGT4(6, 15, 6); \
	FCMGT4(7, 15, 7)

TEXT ·dotNEON(SB), NOSPLIT, $0-52
	MOVD a_base+0(FP), R0
	MOVD a_len+8(FP), R2
	MOVD b_base+24(FP), R1
	CLEAR_SUMS
	CBZ  R2, done

loop:
	LOAD_A(R0)
	LOAD_B(R1)
	ADD_PRODUCTS
	SUBS $16, R2
	BGT  loop

done:
	TOTAL
	FMOVS F0, ret+48(FP)
	RET

TEXT ·squaredL2NEON(SB), NOSPLIT, $0-52
	MOVD a_base+0(FP), R0
	MOVD a_len+8(FP), R2
	MOVD b_base+24(FP), R1
	CLEAR_SUMS
	CBZ  R2, done

loop:
	LOAD_A(R0)
	LOAD_B(R1)
	A_LESS_B
	ADD_SQUARES
	SUBS $16, R2
	BGT  loop

done:
	TOTAL
	FMOVS F0, ret+48(FP)
	RET

TEXT ·addScaledNEON(SB), NOSPLIT, $0-76
	MOVD  dst_base+0(FP), R3
	MOVD  a_base+24(FP), R0
	MOVD  a_len+32(FP), R2
	MOVD  b_base+48(FP), R1
	FMOVS scale+72(FP), F15
	VDUP  V15.S[0], V15.S4
	CBZ   R2, done

loop:
	LOAD_A(R0)
	LOAD_B(R1)
	SCALED_B(VFMLA)
	VST1.P [V4.S4, V5.S4, V6.S4, V7.S4], 64(R3)
	SUBS   $16, R2
	BGT    loop

done:
	RET

TEXT ·codeDotNEON(SB), NOSPLIT, $0-52
	MOVD v_base+0(FP), R0
	MOVD code_base+24(FP), R1
	MOVD code_len+32(FP), R2
	CLEAR_SUMS
	CBZ  R2, done

loop:
	LOAD_A(R0)
	LOAD_CODE(R1)
	ADD_PRODUCTS
	SUBS $16, R2
	BGT  loop

done:
	TOTAL
	FMOVS F0, ret+48(FP)
	RET

TEXT ·codeL2NEON(SB), NOSPLIT, $0-84
	MOVD  v_base+0(FP), R0
	MOVD  centroid_base+24(FP), R3
	MOVD  code_base+48(FP), R1
	MOVD  code_len+56(FP), R2
	FMOVS step+72(FP), F15
	VDUP  V15.S[0], V15.S4
	CLEAR_SUMS
	CBZ   R2, done

loop:
	LOAD_A(R0)
	LOAD_B(R3)
	A_LESS_B
	LOAD_CODE(R1)
	SCALED_B(VFMLS)
	ADD_SQUARES
	SUBS $16, R2
	BGT  loop

done:
	TOTAL
	FMOVS F0, ret+80(FP)
	RET

TEXT ·countBelowNEON(SB), NOSPLIT, $0-40
	MOVD  v_base+0(FP), R0
	MOVD  v_len+8(FP), R2
	FMOVS limit+24(FP), F15
	VDUP  V15.S[0], V15.S4
	VMOVI $0, V0.B16
	CBZ   R2, done

loop:
	LOAD_A(R0)
	A_BELOW_LIMIT
	VADD V5.S4, V4.S4, V4.S4
	VADD V7.S4, V6.S4, V6.S4
	VADD V6.S4, V4.S4, V4.S4
	VSUB V4.S4, V0.S4, V0.S4
	SUBS $16, R2
	BGT  loop

done:
	VADDV V0.S4, V0
	VMOV  V0.S[0], R0
	MOVD  R0, ret+32(FP)
	RET

// belowNEON passes over 16 values at once if none is below the limit, as is usual.
TEXT ·belowNEON(SB), NOSPLIT, $0-64
	MOVD  dst_base+0(FP), R1
	MOVD  v_base+24(FP), R0
	MOVD  v_len+32(FP), R2
	FMOVS limit+48(FP), F15
	VDUP  V15.S[0], V15.S4
	MOVD  R0, R7
	MOVD  ZR, R3 // how many are listed
	MOVD  ZR, R4 // the position

loop:
	CMP   R2, R4
	BGE   done
	LOAD_A(R0)
	A_BELOW_LIMIT
	VADD  V5.S4, V4.S4, V4.S4
	VADD  V7.S4, V6.S4, V6.S4
	VADD  V6.S4, V4.S4, V4.S4
	VADDV V4.S4, V4
	VMOV  V4.S[0], R6
	MOVD  R4, R5
	ADD   $16, R4
	CBZW  R6, loop

one:
	FMOVS (R7)(R5<<2), F0
	MOVW  R5, (R1)(R3<<2)
	FCMPS F15, F0
	CINC  MI, R3, R3
	ADD   $1, R5
	CMP   R4, R5
	BLT   one
	B     loop

done:
	MOVD R3, ret+56(FP)
	RET

// LOOK_UP turns a byte of each vector into the sum of its two nibbles' table entries.
#define LOOK_UP(codes, low, high) \
	VUSHR $4, codes.B16, V16.B16; \
	VAND  V27.B16, codes.B16, codes.B16; \
	VTBL  V16.B16, [high.B16], V16.B16; \
	VTBL  codes.B16, [low.B16], codes.B16; \
	VADD  V16.B16, codes.B16, codes.B16

#define ADD_ENTRIES(entries) \
	VUADDW  entries.B8, V17.H8, V17.H8; \
	VUADDW2 entries.B16, V18.H8, V18.H8

// SCORE stores the scores of the next four vectors, given the sums of their entries in Vn.
#define SCORE(n, sums) \
	VLD1.P 16(R8), [V4.S4]; \
	VSHL   $16, V4.S4, V5.S4; \
	SCVTF4(n, n); \
	VMOV   V31.B16, V6.B16; \
	VMOV   V28.B16, V7.B16; \
	VFMLA  V30.S4, sums.S4, V6.S4; \
	VFMLA  V29.S4, V4.S4, V7.S4; \
	VFMLA  V5.S4, V6.S4, V7.S4; \
	VST1.P [V7.S4], 16(R0)

TEXT ·scanBlocksNEON(SB), NOSPLIT, $0-112
	MOVD  out_base+0(FP), R0
	MOVD  blocks_base+24(FP), R1
	MOVD  blocks_len+32(FP), R2
	MOVD  ahead_base+48(FP), R3
	MOVD  $base+96(FP), R4
	VLD4R (R4), [V28.S4, V29.S4, V30.S4, V31.S4]
	VMOVI $15, V27.B16
	CBZ   R2, done

block:
	MOVD   tables_base+72(FP), R4
	MOVD   tables_len+80(FP), R5
	MOVD.P 8(R1), R8
	MOVD.P 8(R3), R7
	PRFM   (R7), PLDL2KEEP
	ADD    $64, R8, R6
	CLEAR_SUMS

line:
	ADD     $64, R7
	PRFM    (R7), PLDL2KEEP
	VLD1.P  64(R6), [V4.B16, V5.B16, V6.B16, V7.B16]
	VLD1.P  64(R4), [V8.B16, V9.B16, V10.B16, V11.B16]
	VLD1.P  64(R4), [V12.B16, V13.B16, V14.B16, V15.B16]
	LOOK_UP(V4, V8, V12)
	LOOK_UP(V5, V9, V13)
	LOOK_UP(V6, V10, V14)
	LOOK_UP(V7, V11, V15)
	VUXTL   V4.B8, V17.H8
	VUXTL2  V4.B16, V18.H8
	ADD_ENTRIES(V5)
	ADD_ENTRIES(V6)
	ADD_ENTRIES(V7)
	VUADDW  V17.H4, V0.S4, V0.S4
	VUADDW2 V17.H8, V1.S4, V1.S4
	VUADDW  V18.H4, V2.S4, V2.S4
	VUADDW2 V18.H8, V3.S4, V3.S4
	SUBS    $128, R5
	BGT     line

	SCORE(0, V0)
	SCORE(1, V1)
	SCORE(2, V2)
	SCORE(3, V3)
	SUBS $1, R2
	BGT  block

done:
	RET

// ADD_COLUMN adds the products of the query in V8 with four coordinates of four vectors. Each vector has two lanes of the sums.
#define ADD_COLUMN(n, codes, low, high) \
	VEOR V15.B16, codes.B16, codes.B16; \
	SMULLB(9, n, 8); \
	SMULL2B(10, n, 8); \
	SADALPH(low, 9); \
	SADALPH(high, 10)

TEXT ·int8DotsNEON(SB), NOSPLIT, $0-56
	MOVD  dots+0(FP), R3
	MOVD  columns_base+8(FP), R0
	MOVD  query_base+32(FP), R1
	MOVD  query_len+40(FP), R2
	VMOVI $128, V15.B16
	CLEAR_SUMS
	VMOVI $0, V16.B16
	VMOVI $0, V17.B16
	VMOVI $0, V18.B16
	VMOVI $0, V19.B16

loop:
	LOAD_A(R0)
	VLD1R.P 4(R1), [V8.S4]
	ADD_COLUMN(4, V4, 0, 16)
	ADD_COLUMN(5, V5, 1, 17)
	ADD_COLUMN(6, V6, 2, 18)
	ADD_COLUMN(7, V7, 3, 19)
	SUBS    $4, R2
	BGT     loop

	VADDP V16.S4, V0.S4, V0.S4
	VADDP V17.S4, V1.S4, V1.S4
	VADDP V18.S4, V2.S4, V2.S4
	VADDP V19.S4, V3.S4, V3.S4
	VST1  [V0.S4, V1.S4, V2.S4, V3.S4], (R3)
	RET

// PREFETCH asks for R1 bytes at R0.
#define PREFETCH(level) \
	ADD  R0, R1; \
	AND  $-64, R0; \
line: \
	PRFM (R0), level; \
	ADD  $64, R0; \
	CMP  R1, R0; \
	BLO  line; \
	RET

TEXT ·prefetch(SB), NOSPLIT, $0-16
	MOVD p+0(FP), R0
	MOVD n+8(FP), R1
	PREFETCH(PLDL1KEEP)

TEXT ·prefetchEarly(SB), NOSPLIT, $0-16
	MOVD p+0(FP), R0
	MOVD n+8(FP), R1
	PREFETCH(PLDL2KEEP)

TEXT ·prefetchEach(SB), NOSPLIT, $0-32
	MOVD list_base+0(FP), R0
	MOVD list_len+8(FP), R1
	MOVD offset+24(FP), R2
	CBZ  R1, done

each:
	MOVD.P 8(R0), R3
	ADD    R2, R3
	PRFM   (R3), PLDL2KEEP
	SUB    $1, R1
	CBNZ   R1, each

done:
	RET

// HADAMARD transforms the four floats of a register. V16 and V17 hold the signs of the two stages.
#define HADAMARD(x) \
	VREV64 x.S4, V12.S4; \
	VFMLA  V16.S4, x.S4, V12.S4; \
	VEXT   $8, V12.B16, V12.B16, x.B16; \
	VFMLA  V17.S4, V12.S4, x.S4

TEXT ·mixNEON(SB), NOSPLIT, $0-72
	MOVD  dst_base+0(FP), R3
	MOVD  src_base+24(FP), R0
	MOVD  src_len+32(FP), R2
	MOVD  weights_base+48(FP), R1
	ADD   R2<<1, R0, R4 // the upper halves
	ADD   R2<<1, R1, R5
	VMOVQ $0xbf8000003f800000, $0xbf8000003f800000, V16 // 1, -1, 1, -1
	VMOVQ $0x3f8000003f800000, $0xbf800000bf800000, V17 // 1, 1, -1, -1
	CBZ   R2, done

loop:
	VLD1.P 32(R0), [V4.S4, V5.S4]
	VLD1.P 32(R4), [V6.S4, V7.S4]
	VLD1.P 32(R1), [V8.S4, V9.S4]
	VLD1.P 32(R5), [V10.S4, V11.S4]
	FMUL4(4, 4, 8)
	FMUL4(5, 5, 9)
	FMUL4(6, 6, 10)
	FMUL4(7, 7, 11)
	HADAMARD(V4)
	HADAMARD(V5)
	HADAMARD(V6)
	HADAMARD(V7)
	FADD4(8, 4, 5)
	FSUB4(9, 4, 5)
	FADD4(10, 6, 7)
	FSUB4(11, 6, 7)
	FADD4(4, 8, 10)
	FADD4(5, 9, 11)
	FSUB4(6, 8, 10)
	FSUB4(7, 9, 11)
	VST1.P [V4.S4, V5.S4, V6.S4, V7.S4], 64(R3)
	SUBS   $16, R2
	BGT    loop

done:
	RET

TEXT ·minimumNEON(SB), NOSPLIT, $0-28
	MOVD v_base+0(FP), R0
	MOVD v_len+8(FP), R2
	MOVD $0x7f800000, R1 // +Inf
	VDUP R1, V0.S4
	CBZ  R2, done

loop:
	LOAD_A(R0)
	FMINNM4(4, 4, 5)
	FMINNM4(6, 6, 7)
	FMINNM4(4, 4, 6)
	FMINNM4(0, 0, 4)
	SUBS $16, R2
	BGT  loop

done:
	FMINNMV(0, 0)
	FMOVS F0, ret+24(FP)
	RET

TEXT ·largestNEON(SB), NOSPLIT, $0-28
	MOVD  v_base+0(FP), R0
	MOVD  v_len+8(FP), R2
	VMOVI $0, V0.B16
	CBZ   R2, done

loop:
	LOAD_A(R0)
	FABS4(4, 4)
	FABS4(5, 5)
	FABS4(6, 6)
	FABS4(7, 7)
	FMAX4(4, 4, 5)
	FMAX4(6, 6, 7)
	FMAX4(4, 4, 6)
	FMAX4(0, 0, 4)
	SUBS $16, R2
	BGT  loop

done:
	FMAXV(0, 0)
	FMOVS F0, ret+24(FP)
	RET

TEXT ·quantizeNEON(SB), NOSPLIT, $0-64
	MOVD  dst_base+0(FP), R3
	MOVD  v_base+24(FP), R0
	MOVD  v_len+32(FP), R2
	FMOVS scale+48(FP), F15
	VDUP  V15.S[0], V15.S4
	CLEAR_SUMS
	CBZ   R2, done

loop:
	VLD1.P 32(R0), [V4.S4, V5.S4]
	FMUL4(4, 4, 15)
	FMUL4(5, 5, 15)
	FCVTNS4(4, 4)
	FCVTNS4(5, 5)
	SQXTNH(6, 4)
	SQXTN2H(6, 5)
	SQXTNB(6, 6)
	VST1.P [V6.B8], 8(R3)
	SCVTF4(4, 4)
	SCVTF4(5, 5)
	FADD4(0, 0, 4)
	FADD4(1, 1, 5)
	VFMLA  V4.S4, V4.S4, V2.S4
	VFMLA  V5.S4, V5.S4, V3.S4
	SUBS   $8, R2
	BGT    loop

done:
	FADD4(0, 0, 1)
	FADD4(2, 2, 3)
	FADDP4(0, 0, 2)
	FADDP4(0, 0, 0)
	VDUP  V0.S[1], V1.S4
	FMOVS F0, sum+56(FP)
	FMOVS F1, squares+60(FP)
	RET

// ADD_BYTE_PRODUCTS adds the products of the 16 bytes of V4 and V8 to the words of V0 and V1.
#define ADD_BYTE_PRODUCTS \
	SMULLB(12, 4, 8); \
	SMULL2B(13, 4, 8); \
	SADALPH(0, 12); \
	SADALPH(1, 13)

// INTEGER_TOTAL adds up the words of V0 and V1, as a float in F0.
#define INTEGER_TOTAL \
	VADD  V1.S4, V0.S4, V0.S4; \
	VADDV V0.S4, V0; \
	SCVTF4(0, 0)

TEXT ·int8DotNEON(SB), NOSPLIT, $0-52
	MOVD a_base+0(FP), R0
	MOVD a_len+8(FP), R2
	MOVD b_base+24(FP), R1
	CLEAR_SUMS
	CBZ  R2, done

loop:
	VLD1.P 16(R0), [V4.B16]
	VLD1.P 16(R1), [V8.B16]
	ADD_BYTE_PRODUCTS
	SUBS   $16, R2
	BGT    loop

done:
	INTEGER_TOTAL
	FMOVS F0, ret+48(FP)
	RET

// SPREAD_BITS sets each byte of a register to 0 or -1, by the bits of the two bytes of V5 that an index picks.
#define SPREAD_BITS(index, to) \
	VTBL   index.B16, [V5.B16], to.B16; \
	VCMTST V22.B16, to.B16, to.B16

// ADD_PLANES adds the products of the next 16 bytes of the query with the code whose three planes those indexes pick.
#define ADD_PLANES(high, low, sign) \
	SPREAD_BITS(high, V8); \
	SPREAD_BITS(low, V9); \
	SPREAD_BITS(sign, V10); \
	VAND   V25.B16, V8.B16, V8.B16; \
	VAND   V24.B16, V9.B16, V9.B16; \
	VORR   V9.B16, V8.B16, V8.B16; \
	VEOR   V10.B16, V8.B16, V8.B16; \
	VORR   V23.B16, V8.B16, V8.B16; \
	VLD1.P 16(R0), [V4.B16]; \
	ADD_BYTE_PRODUCTS

TEXT ·planesDotNEON(SB), NOSPLIT, $0-52
	MOVD  query_base+0(FP), R0
	MOVD  query_len+8(FP), R2
	MOVD  planes_base+24(FP), R1
	ADD   R2>>2, R1, R3 // the signs
	VMOVQ $0x8040201008040201, $0x8040201008040201, V22
	VMOVI $1, V23.B16
	VMOVI $2, V24.B16
	VMOVI $4, V25.B16
	VMOVQ $0, $0x0101010101010101, V16 // V16 to V21 pick the six pairs of bytes.
	VADD  V24.B16, V16.B16, V17.B16
	VADD  V24.B16, V17.B16, V18.B16
	VADD  V24.B16, V18.B16, V19.B16
	VADD  V24.B16, V19.B16, V20.B16
	VADD  V24.B16, V20.B16, V21.B16
	CLEAR_SUMS
	CBZ   R2, done

loop:
	VLD1.P 8(R1), [V5.B8]
	VLD1.P 4(R3), V5.S[2]
	ADD_PLANES(V16, V18, V20)
	ADD_PLANES(V17, V19, V21)
	SUBS   $32, R2
	BGT    loop

done:
	INTEGER_TOTAL
	FMOVS F0, ret+48(FP)
	RET
