// Package kernel holds the inner loops of search, each in plain Go, in AVX2 and,
// for most, in AVX-512. Those of the scan, routing and reranks are in NEON too. It chooses among them
// when the program starts. To test the NEON versions on another processor, run
//
//	GOARCH=arm64 go test -exec qemu-aarch64 ./internal/data/vector/...
//
// Invariant: every version of a routine reads and writes the same layout, and
// gives the same answer up to float32 rounding. The plain Go is the reference.
// The wrappers check lengths, since the assembly does not.
package kernel

//go:generate go run -C ../../../../tools/kernelgen . -pkg kernel -out ../../internal/data/vector/kernel/generated_amd64.s -stubs ../../internal/data/vector/kernel/generated_amd64.go

// Lanes is the number of float32 values in the widest register. Routines that
// take "whole lanes" need slices whose length is a multiple of it.
const Lanes = 16

type instructionSet uint8

const (
	plain  instructionSet = iota
	neon                  // on arm64; the routines that lack it run in plain Go
	avx2                  // with FMA and BMI2
	avx512                // with VNNI and VBMI: Ice Lake, Zen 4 and later
)

// isa is the set in use. Only tests change it.
var isa = detect()

// WholeLanes rounds n up to a multiple of Lanes.
func WholeLanes(n int) int { return (n + Lanes - 1) / Lanes * Lanes }
