package schema

import "encoding/binary"

// RowNames has a name for each of some imported rows that have no keys of their own. It is a string so that a guard stays comparable.
type RowNames string

const rowNameBytes = 8

// PackRowNames returns some names in that form.
func PackRowNames(names []uint64) RowNames {
	packed := make([]byte, 0, rowNameBytes*len(names))
	for _, name := range names {
		packed = binary.LittleEndian.AppendUint64(packed, name)
	}
	return RowNames(packed)
}

// Len returns the number of names.
func (n RowNames) Len() int { return len(n) / rowNameBytes }

// At returns one of them.
func (n RowNames) At(i int) uint64 {
	return binary.LittleEndian.Uint64([]byte(n[i*rowNameBytes : (i+1)*rowNameBytes]))
}
