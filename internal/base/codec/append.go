package codec

import "slices"

// appendStep is how many elements Append copies between two chances of preemption.
const appendStep = 16 << 10

// Append is the built-in append for bulk data, such as all the vectors of a file.
//
// Go cannot preempt a goroutine while it copies memory. A loop that copies into new pages spends
// nearly all its time there, in page faults, so preemption signals keep missing it. Until the loop
// ends the runtime can neither stop the world nor finish a collection, and other goroutines wait
// for both. A seal stalled its log for up to 150 ms in this way (journal/log/log-stalls.md).
// Append copies in short steps, and can be preempted before each one.
func Append[T byte | float32](dst, src []T) []T {
	if len(src) > cap(dst)-len(dst) {
		grown := make([]T, 0, max(len(dst)+len(src), cap(dst)+cap(dst)/4))
		dst = Append(grown, dst)
	}
	for len(src) > 0 {
		n := min(len(src), appendStep)
		dst, src = appendPreemptibly(dst, src[:n]), src[n:]
	}
	return dst
}

// Grow is slices.Grow for a buffer that may be large. Like Append, it can be preempted while it copies.
func Grow(b []byte, n int) []byte {
	if n <= cap(b)-len(b) || len(b)+n <= 16*appendStep {
		return slices.Grow(b, n)
	}
	return Append(make([]byte, 0, max(len(b)+n, cap(b)+cap(b)/4)), b)
}

// appendPreemptibly must remain a real call, because its stack check is the preemption point.
//
//go:noinline
func appendPreemptibly[T any](dst, src []T) []T { return append(dst, src...) }
