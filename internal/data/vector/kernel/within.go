package kernel

// Within sets a bit of set for each of marks that is from low to high, which must
// not be less. It may set any bits of the last word beyond those, and is
// quickest if marks has the capacity for them.
func Within(set []uint32, marks []uint16, low, high uint16) {
	set, width := set[:(len(marks)+31)/32], high-low
	if isa < avx2 {
		for i, mark := range marks {
			set[i/32] |= (uint32(mark-low) - uint32(width) - 1) >> 31 << (i % 32)
		}
		return
	}
	const twice = 0x10001
	if cap(marks) >= 32*len(set) {
		marks = marks[:32*len(set)]
	}
	whole := len(marks) / 32
	withinAVX2(set, marks[:32*whole], twice*uint32(low), twice*uint32(width))
	if whole < len(set) {
		var rest [32]uint16
		copy(rest[:], marks[32*whole:])
		withinAVX2(set[whole:], rest[:], twice*uint32(low), twice*uint32(width))
	}
}
